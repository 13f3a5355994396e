package com.sonmar.execution;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.OuterReferences;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.WindowCall;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Gives {@code random()}, which hashes its arguments with the cut, a call site and a row identity to hash. */
public final class RandomCalls {
    private static final String FUNCTION = "random";

    /** The last argument of a call that has its whole row identity. */
    private static final Expression SEAL = new Expression.Constant(Value.ofBigint(Long.MAX_VALUE));

    private long callCount;

    /** Gives each call in {@code expression} that has no call site yet the next number as its call site. */
    Expression numberCallSites(Expression expression) {
        return Expressions.rewrite(expression, node -> {
            if (node instanceof Expression.Call call && call.function().equals(FUNCTION)) {
                callCount++;
                if (call.arguments().isEmpty()) {
                    return appendArguments(call, List.of(new Expression.Constant(Value.ofBigint(-callCount))));
                }
            }
            return node;
        });
    }

    /** Returns the first of {@code candidates} that differs from {@code expression} only in its call sites, or else {@code expression}. */
    public static Expression findCopy(Collection<Expression> candidates, Expression expression) {
        if (!containsCall(expression) || candidates.contains(expression)) {
            return expression;
        }
        Expression erased = eraseCallSites(expression);
        return candidates.stream()
                .filter(candidate -> eraseCallSites(candidate).equals(erased))
                .findFirst()
                .orElse(expression);
    }

    private static Expression eraseCallSites(Expression expression) {
        return Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Call call && call.function().equals(FUNCTION)
                        ? new Expression.Call(FUNCTION, List.of(), call.type())
                        : node);
    }

    /** Passes further arguments to each unsealed call in {@code expression}. It calls {@code arguments} only if there is one. */
    public static Expression bindArguments(Expression expression, Supplier<List<Expression>> arguments) {
        return Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Call call && isUnsealed(call)
                        ? appendArguments(call, arguments.get())
                        : node);
    }

    /** Makes the unsealed calls in {@code expression} hash {@code identity} in place of the executor's row identity. */
    public static Expression bindIdentity(Expression expression, List<Expression> identity) {
        return sealCalls(bindArguments(expression, () -> identity));
    }

    /** Returns a hash of the executor's row identity. */
    public static Expression createRowTag() {
        return new Expression.Call(
                FUNCTION, List.of(new Expression.Constant(Value.ofBigint(Long.MIN_VALUE))), DataType.DOUBLE);
    }

    public static boolean containsCall(Expression expression) {
        return Expressions.anyMatch(
                expression,
                node -> node instanceof Expression.Call call && call.function().equals(FUNCTION));
    }

    /**
     * Moves the calls in the arguments of {@code window} into a projection below it, which knows the row identities.
     * Returns null if there are none.
     */
    static @Nullable PlanNode projectCalls(PlanNode.Window window) {
        List<Expression> columns = new ArrayList<>(Plans.getColumns(window.input()));
        List<WindowCall> calls = window.calls().stream()
                .map(call -> new WindowCall(
                        Plans.rewriteCalls(List.of(call.function()), expression -> extractCalls(expression, columns))
                                .getFirst(),
                        call.unit(),
                        call.start(),
                        call.end(),
                        call.exclusion()))
                .toList();
        return insertProjection(
                window.input(),
                columns,
                input -> new PlanNode.Window(input, window.partitionColumns(), window.order(), calls));
    }

    /** Is like {@link #projectCalls(PlanNode.Window)}, for the arguments of set-returning functions. */
    static @Nullable PlanNode projectCalls(PlanNode.Expansion expansion) {
        List<Expression> columns = new ArrayList<>(Plans.getColumns(expansion.input()));
        PlanNode rewritten =
                Plans.rewriteNode(expansion, input -> input, expression -> extractCalls(expression, columns));
        return insertProjection(expansion.input(), columns, input -> Plans.rewriteInputs(rewritten, _ -> input));
    }

    /** Appends the calls in {@code expression} to {@code columns}, and replaces them by references. */
    private static Expression extractCalls(Expression expression, List<Expression> columns) {
        return Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Call call && call.function().equals(FUNCTION)
                        ? new Expression.ColumnReference(Lists.addIfAbsent(columns, call), call.type())
                        : node);
    }

    /** Applies {@code operator}, which appends columns, to {@code columns} of {@code input}, and drops the extracted ones. */
    private static @Nullable PlanNode insertProjection(
            PlanNode input, List<Expression> columns, UnaryOperator<PlanNode> operator) {
        int inputCount = input.getOutputTypes().size();
        if (columns.size() == inputCount) {
            return null;
        }
        PlanNode result = operator.apply(new PlanNode.Project(input, columns));
        List<Expression> outputs = new ArrayList<>(Plans.getColumns(result));
        outputs.subList(inputCount, columns.size()).clear();
        return new PlanNode.Project(result, outputs);
    }

    /** Makes {@link #bindExpression} leave the calls in {@code expression} with the arguments that they have. */
    static Expression sealCalls(Expression expression) {
        return bindArguments(expression, () -> List.of(SEAL));
    }

    boolean hasCalls() {
        return callCount > 0;
    }

    /** Replaces the column references in {@code expression}, and passes the bigint keys of {@code order} to each call. */
    static Expression bindExpression(Expression expression, List<Expression> columns, List<OrderKey> order) {
        return Expressions.rewrite(expression, node -> switch (node) {
            case Expression.ColumnReference column -> columns.get(column.index());
            case Expression.Call call when isUnsealed(call) -> appendArguments(call, getIdentity(order));
            default -> node;
        });
    }

    /**
     * Prepares one of several runs of {@code plan}, whose rows have the same identities each time. Passes {@code runIndex} to the calls in
     * the nodes that satisfy {@code isRepeated}, and in their correlated subqueries and recursive steps. Other nodes, such as a WITH query, keep their values.
     */
    static PlanNode bindRunIndex(PlanNode plan, Predicate<PlanNode> isRepeated, long runIndex) {
        Predicate<PlanNode> isInputRepeated = switch (plan) {
            case PlanNode.Apply apply ->
                input -> isRepeated.test(OuterReferences.readsAny(input, apply.bindings()) ? apply : input);
            case PlanNode.Recursion recursion ->
                input -> isRepeated.test(
                        Plans.containsNode(
                                        input,
                                        node -> node instanceof PlanNode.WorkingTable table
                                                && table.id() == recursion.id())
                                ? recursion
                                : input);
            default -> isRepeated;
        };
        return Plans.rewriteNode(
                plan,
                input -> bindRunIndex(input, isInputRepeated, runIndex),
                expression -> Expressions.rewrite(
                        expression,
                        node -> node instanceof Expression.Call call && isUnsealed(call) && isRepeated.test(plan)
                                ? appendArguments(call, List.of(new Expression.Constant(Value.ofBigint(runIndex))))
                                : node));
    }

    /** Returns the first unsealed call. */
    static Optional<Expression> findCall(PlanNode plan) {
        List<Expression> calls = new ArrayList<>();
        Plans.rewriteExpressions(
                plan,
                expression -> Expressions.rewrite(expression, node -> {
                    if (node instanceof Expression.Call call && isUnsealed(call)) {
                        calls.add(call);
                    }
                    return node;
                }));
        return calls.stream().findFirst();
    }

    private static boolean isUnsealed(Expression.Call call) {
        return call.function().equals(FUNCTION) && !call.arguments().contains(SEAL);
    }

    private static List<Expression> getIdentity(List<OrderKey> order) {
        Expression absent = new Expression.Constant(Value.ofBigint(Long.MIN_VALUE));
        return order.stream()
                .map(OrderKey::value)
                .filter(value -> value.type().equals(DataType.BIGINT))
                .<Expression>map(value -> new Expression.Coalesce(List.of(value, absent)))
                .toList();
    }

    private static Expression appendArguments(Expression.Call call, List<Expression> arguments) {
        return new Expression.Call(FUNCTION, Lists.concatenate(call.arguments(), arguments), call.type());
    }
}
