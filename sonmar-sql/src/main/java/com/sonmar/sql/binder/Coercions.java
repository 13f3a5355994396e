package com.sonmar.sql.binder;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.ExponentLimit;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.resolve.ResolvedFunction;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.sql.syntax.SqlException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies the function module's typing rules, and infers the types of parameters on the way. */
final class Coercions {
    static final Expression UNTYPED_NULL = new Constant(Value.ofNull(DataType.UNKNOWN));

    /** The functions that accept any type and use its text. */
    private static final Pattern TEXT_OUTPUT_FUNCTION = Pattern.compile("concat|concat_ws|format|.*json.*");

    private final ParameterTable parameters;

    private final SqlFunctions sqlFunctions;
    private final NamedRelations relations;
    private final ExponentLimit exponents = new ExponentLimit();

    /** The zone of {@code timestamptz} literals, or null if it is that of the execution. */
    private @Nullable String literalTimeZone;

    Coercions(ParameterTable parameters, SqlFunctions sqlFunctions, NamedRelations relations) {
        this.relations = relations;
        this.sqlFunctions = sqlFunctions;
        this.parameters = parameters;
    }

    /** Sets {@link #literalTimeZone}, and returns its previous value. */
    @Nullable
    String replaceLiteralTimeZone(@Nullable String timeZone) {
        String previous = literalTimeZone;
        literalTimeZone = timeZone;
        return previous;
    }

    static List<DataType> getTypes(List<Expression> expressions) {
        return expressions.stream().map(Expression::type).toList();
    }

    Expression coerce(Expression operand, DataType target, CastContext context) {
        return TypeCoercion.coerce(prepareOperand(operand, target), target, context);
    }

    /** Converts an argument to the type that a resolver chose for it. */
    Expression convert(Expression argument, DataType target) {
        return Expressions.cast(prepareOperand(argument, target), target);
    }

    List<Expression> convertAll(List<Expression> arguments, List<DataType> targets) {
        return IntStream.range(0, arguments.size())
                .mapToObj(index -> convert(arguments.get(index), targets.get(index)))
                .toList();
    }

    Expression createCall(String name, List<Expression> arguments) {
        if (getTypes(arguments).equals(List.of(TypeOids.REGPROC, DataType.INTEGER))
                && (name.equals("=") || name.equals("<>"))) {
            // Clients compare it with 0, which is "-". No other function OID is known.
            return createCall(
                    name, List.of(arguments.getFirst(), sqlFunctions.inlineCall("regproc", arguments.subList(1, 2))));
        }
        ResolvedFunction function = FunctionResolver.resolve(name, getTypes(arguments));
        if (arguments.stream().anyMatch(argument -> argument.type().kind().isOidAlias())
                && TEXT_OUTPUT_FUNCTION.matcher(name).matches()) {
            return createCall(
                    name, arguments.stream().map(this::resolveOidAlias).toList());
        }
        return createCall(function, arguments);
    }

    Expression createCall(ResolvedFunction function, List<Expression> arguments) {
        return function.createCall(convertAll(arguments, function.argumentTypes()));
    }

    /** Makes an untyped literal or parameter text. */
    Expression resolveUnknown(Expression expression) {
        return expression.type().kind() == TypeKind.UNKNOWN ? convert(expression, DataType.TEXT) : expression;
    }

    /** Converts an argument of {@code construct}, such as WHERE or LIMIT, to the type that it requires. */
    Expression coerceArgument(String construct, Expression argument, DataType target, int offset) {
        if (!TypeCoercion.canCast(argument.type(), target, CastContext.ASSIGNMENT)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    offset,
                    "argument of %s must be type %s, not type %s",
                    construct,
                    target,
                    argument.type());
        }
        return coerce(argument, target, CastContext.ASSIGNMENT);
    }

    Expression coerceToColumn(Expression value, Column column, int offset) {
        if (!TypeCoercion.canCast(value.type(), column.type(), CastContext.ASSIGNMENT)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    offset,
                    "column \"%s\" is of type %s but expression is of type %s",
                    column.name(),
                    column.type(),
                    value.type());
        }
        return coerce(value, column.type(), CastContext.ASSIGNMENT);
    }

    /** Converts the inputs of {@code construct} to their common type. A NULL does not widen a numeric type. */
    List<Expression> unify(String construct, List<Expression> inputs) {
        List<DataType> types = inputs.stream()
                .filter(input -> !input.equals(UNTYPED_NULL))
                .map(Expression::type)
                .distinct()
                .toList();
        DataType common = TypeCoercion.getCommonType(construct, types);
        // A conversion to name truncates, as only an explicit one to varchar does.
        return inputs.stream()
                .map(input -> common.equals(TypeOids.NAME)
                        ? coerce(input, common, CastContext.EXPLICIT)
                        : convert(input, common))
                .toList();
    }

    /** Converts each column of {@code rows}, which have equal lengths, to its common type. */
    List<List<Expression>> unifyColumns(String construct, List<List<Expression>> rows) {
        List<List<Expression>> columns = IntStream.range(0, rows.getFirst().size())
                .mapToObj(column -> unify(
                        construct, rows.stream().map(row -> row.get(column)).toList()))
                .toList();
        return IntStream.range(0, rows.size())
                .mapToObj(row -> columns.stream().map(column -> column.get(row)).toList())
                .toList();
    }

    /** Converts a value of a type such as regclass to the object's name. */
    Expression resolveOidAlias(Expression expression) {
        return expression.type().kind().isOidAlias()
                ? convert(expression, DataType.ofCatalogString(TypeOids.getOid(expression.type()), 0))
                : expression;
    }

    /** Infers the type of a parameter, and adds the catalog lookup between an object's name and its OID. */
    private Expression prepareOperand(Expression operand, DataType target) {
        DataType source = operand.type();
        if (Objects.requireNonNullElse(target.elementType(), target).kind() == TypeKind.NUMERIC
                && operand instanceof Constant(Value constant)
                && constant.object() instanceof ByteString text) {
            exponents.addText(text.toString());
        }
        if (target.kind().isOidAlias() && isString(source)) {
            Expression name = target.kind() == TypeKind.REGCLASS
                            && source.kind() == TypeKind.UNKNOWN
                            && operand instanceof Constant(Value literal)
                    ? new Constant(relations.qualifyLiteral(literal))
                    : operand;
            return sqlFunctions.inlineCall(target + "in", List.of(name));
        }
        if (source.kind().isOidAlias() && isString(target)) {
            return sqlFunctions.inlineCall(source + "out", List.of(operand));
        }
        return parameters.inferType(convertZonedLiteral(operand, target), target);
    }

    private Expression convertZonedLiteral(Expression operand, DataType target) {
        if (literalTimeZone == null
                || Objects.requireNonNullElse(target.elementType(), target).kind() != TypeKind.TIMESTAMPTZ
                || operand.type().kind() != TypeKind.UNKNOWN
                || !(operand instanceof Constant(Value literal))
                || literal.object() == null) {
            return operand;
        }
        try {
            String text = literal.object().toString();
            TextFormat format = new TextFormat(literalTimeZone);
            Value value = format.parse(target, text);
            relations.recordUse(uses -> {
                if (!new TextFormat("UTC")
                        .parse(target, text)
                        .equals(new TextFormat("Asia/Tokyo").parse(target, text))) {
                    uses.zonedLiterals().put(literal, Objects.requireNonNull(format.format(value)));
                }
            });
            return new Constant(value);
        } catch (SonmarException e) {
            // The execution resolves a word such as "now", and reports an invalid literal.
            return operand;
        }
    }

    private static boolean isString(DataType type) {
        return TypeCoercion.canCast(type, DataType.TEXT, CastContext.IMPLICIT);
    }
}
