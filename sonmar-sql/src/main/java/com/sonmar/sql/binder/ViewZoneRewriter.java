package com.sonmar.sql.binder;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Call;
import com.sonmar.functions.expression.Expression.Cast;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import com.sonmar.functions.scalar.ZonedCalls;
import com.sonmar.functions.time.DateField;
import com.sonmar.functions.time.SqlTimeZone;
import com.sonmar.sql.algebra.DeniedColumns;
import com.sonmar.sql.algebra.Relation;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the rows of a materialized view those of {@code timeZone} for every reader. It prefers AT TIME ZONE, which summaries and pruning understand. */
record ViewZoneRewriter(String timeZone) {
    private static final Set<String> LOCAL_TIME_FUNCTIONS = Set.of("current_date", "localtimestamp", "localtime");
    private static final Set<TypeKind> LOCAL_KINDS = Set.of(TypeKind.DATE, TypeKind.TIME, TypeKind.TIMESTAMP);
    private static final Set<DateField> OFFSET_FIELDS =
            Set.of(DateField.TIMEZONE, DateField.TIMEZONE_HOUR, DateField.TIMEZONE_MINUTE);
    private static final Pattern OFFSET_TEMPLATE = Pattern.compile("TZ|OF", Pattern.CASE_INSENSITIVE);

    Relation rewriteRelation(Relation rows) {
        return rows.rewriteExpressions(expression -> Expressions.rewrite(
                        Expressions.rewrite(expression, ViewTimeRewriter::expandAge), this::rewriteNode))
                .rewritePlan(this::rewriteOperators);
    }

    /** Window frames and series add intervals outside any expression. */
    private PlanNode rewriteOperators(PlanNode plan) {
        PlanNode rewritten = Plans.rewriteInputs(plan, this::rewriteOperators);
        return switch (rewritten) {
            case PlanNode.Window window ->
                new PlanNode.Window(
                        window.input(),
                        window.partitionColumns(),
                        window.order(),
                        window.calls().stream()
                                .map(call -> call.withTimeZone(timeZone))
                                .toList());
            case PlanNode.Expansion expansion ->
                new PlanNode.Expansion(
                        expansion.input(),
                        expansion.functions().stream().map(this::rewriteSeries).toList());
            case PlanNode.TableFunction function -> rewriteSeries(function);
            default -> rewritten;
        };
    }

    private PlanNode.TableFunction rewriteSeries(PlanNode.TableFunction function) {
        if (!function.function().equals("generate_series")
                || !isInstant(function.types().getFirst())) {
            return function;
        }
        Stream<Expression> zone = Stream.of(new Constant(Value.ofText(timeZone)));
        return new PlanNode.TableFunction(
                function.function(),
                Stream.concat(function.arguments().stream(), zone).toList(),
                function.types());
    }

    private Expression rewriteNode(Expression node) {
        return switch (node) {
            case Cast cast -> rewriteCast(cast);
            case Call call
            when LOCAL_TIME_FUNCTIONS.contains(call.function()) ->
                Expressions.cast(convertZone(FunctionResolver.createCall("now", List.of())), call.type());
            case Call call
            when hasInstant(call)
                    && !DeniedColumns.isMarker(call)
                    && FunctionResolver.getFunction(call).traits().contains(Trait.USES_TIME_ZONE) -> rewriteCall(call);
            default -> node;
        };
    }

    private Expression rewriteCast(Cast cast) {
        TypeKind source = cast.operand().type().kind();
        TypeKind target = cast.type().kind();
        if (source == TypeKind.TIMESTAMPTZ && LOCAL_KINDS.contains(target)) {
            return Expressions.cast(convertZone(cast.operand()), cast.type());
        }
        if (target == TypeKind.TIMESTAMPTZ && LOCAL_KINDS.contains(source)) {
            return convertZone(Expressions.cast(cast.operand(), DataType.TIMESTAMP));
        }
        boolean usesCut = Environment.dependsOnCut(cast);
        return hasInstant(cast) || (usesCut && cast.operand() instanceof Constant)
                ? ZonedCalls.createCall(cast, timeZone, usesCut)
                : cast;
    }

    private Expression rewriteCall(Call call) {
        Expression first = call.arguments().getFirst();
        Expression last = call.arguments().getLast();
        DateField field = findExtractedField(call);
        if (field == DateField.EPOCH
                || (findConstant(last) instanceof Interval shift
                        && shift.months() == 0
                        && shift.days() == 0
                        && Set.of("+", "-").contains(call.function()))) {
            return call;
        }
        if (call.function().equals("date_trunc")) {
            return FunctionResolver.createCall("date_trunc", List.of(first, last, createZoneName()));
        }
        if ((field != null && !OFFSET_FIELDS.contains(field))
                || (call.function().equals("to_char")
                        && findConstant(last) instanceof Object template
                        && !OFFSET_TEMPLATE.matcher(template.toString()).find())) {
            return FunctionResolver.createCall(
                    call.function(),
                    call.arguments().stream()
                            .map(argument -> isInstant(argument.type()) ? convertZone(argument) : argument)
                            .toList());
        }
        return ZonedCalls.createCall(call, timeZone, false);
    }

    private @Nullable DateField findExtractedField(Call call) {
        if (call.function().equals("date_part")) {
            return findConstant(call.arguments().getFirst()) instanceof Object name
                    ? DateField.find(name.toString())
                    : null;
        }
        return Stream.of(DateField.values())
                .filter(field -> field.getExtractFunction().equals(call.function()))
                .findAny()
                .orElse(null);
    }

    /** Returns the value of a literal, which may have a cast. */
    private @Nullable Object findConstant(Expression expression) {
        return (expression instanceof Cast cast ? cast.operand() : expression) instanceof Constant
                        && !Environment.dependsOnCut(expression)
                ? ConstantFolder.evaluate(expression, EvaluationContext.withoutCut(timeZone))
                        .object()
                : null;
    }

    private Expression convertZone(Expression time) {
        return FunctionResolver.createCall("timezone", List.of(createZoneName(), time));
    }

    private Expression createZoneName() {
        return new Constant(Value.ofText(SqlTimeZone.of(timeZone).getExpressionName()));
    }

    private static boolean hasInstant(Expression node) {
        return isInstant(node.type())
                || Expressions.getChildren(node).stream().anyMatch(child -> isInstant(child.type()));
    }

    private static boolean isInstant(DataType type) {
        return Objects.requireNonNullElse(type.elementType(), type).kind() == TypeKind.TIMESTAMPTZ;
    }
}
