package com.sonmar.execution.plan;

import com.google.common.collect.Iterables;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.Lists;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Replaces each {@link Expression.Volatile} by a hash of its call site and of the columns that identify its row. The result is a
 * deterministic expression, so it may be moved, copied and evaluated again. See journal/volatile-calls.md.
 */
public final class VolatileCallBinder {
    /** The function that hashes any values to a bigint. */
    public static final String HASH_FUNCTION = "hash values";

    /** The recursive queries around the current node. */
    private final List<PlanNode.Recursion> recursions = new ArrayList<>();

    /** {@code plan} outputs a node's columns, and then the other columns of {@code identity}, which differs between any two rows. */
    private record Rows(PlanNode plan, List<Expression> identity) {
        static Rows projectColumns(PlanNode input, List<Expression> columns, List<Expression> identity) {
            List<Expression> outputs = new ArrayList<>(columns);
            List<Expression> references = Plans.rewriteAll(
                    identity, term -> new Expression.ColumnReference(Lists.addIfAbsent(outputs, term), term.type()));
            return new Rows(
                    outputs.equals(Plans.getColumns(input)) ? input : new PlanNode.Project(input, outputs), references);
        }

        static Rows identifyByLastColumn(PlanNode plan) {
            return new Rows(plan, List.of(Plans.getColumns(plan).getLast()));
        }

        int getColumnCount() {
            return plan.getOutputTypes().size();
        }
    }

    private VolatileCallBinder() {}

    /** {@code plan} must not be optimized yet, so that all copies of a subplan identify their rows by the same columns. */
    public static PlanNode bindPlan(PlanNode plan) {
        return new VolatileCallBinder().bindNode(plan, false).plan();
    }

    /** Binds the calls in an expression that is evaluated once for each value of {@code identity}. */
    public static Expression bindExpression(Expression expression, List<Expression> identity) {
        return Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Volatile call
                        ? new Expression.Call(
                                call.function(),
                                Stream.of(List.of(toBigint(call.callSite())), call.outerRows(), identity)
                                        .flatMap(List::stream)
                                        .toList(),
                                call.type())
                        : node);
    }

    /** Returns whether an expression of this one node has an unbound call. */
    public static boolean hasCall(PlanNode node) {
        return Iterables.any(Plans.getExpressions(node), Expressions::containsVolatile);
    }

    /** Without {@code needsIdentity}, the result has only the columns of {@code node}. */
    private Rows bindNode(PlanNode node, boolean needsIdentity) {
        if (!needsIdentity && !Plans.containsNode(node, VolatileCallBinder::hasCall)) {
            return new Rows(node, List.of());
        }
        return switch (node) {
            case PlanNode.Scan scan -> identifyScannedRows(scan);
            case PlanNode.Values _, PlanNode.TableFunction _, PlanNode.WorkingTable _ ->
                numberRows(
                        Plans.rewriteExpressions(node, expression -> bindExpression(expression, List.of())),
                        needsIdentity);
            case PlanNode.Recursion recursion -> {
                recursions.add(recursion);
                PlanNode bound = Plans.rewriteInputs(
                        node, input -> bindNode(input, false).plan());
                recursions.removeLast();
                yield numberRows(bound, needsIdentity);
            }
            case PlanNode.UnionAll union -> bindUnion(union, needsIdentity);
            case PlanNode.Join join -> bindJoin(node, join.joinType(), join.condition(), needsIdentity);
            case PlanNode.Apply apply -> bindJoin(node, apply.joinType(), apply.condition(), needsIdentity);
            default -> bindUnaryNode(node, needsIdentity);
        };
    }

    /** Unlike the hidden identity, a primary key is the same in every version of a row, which a write reads after a conflict. */
    private static Rows identifyScannedRows(PlanNode.Scan scan) {
        TableDefinition table = scan.table();
        List<Integer> columns = new ArrayList<>(scan.columns());
        List<Expression> identity = new ArrayList<>();
        for (int column : table.isKeyed() ? table.primaryKey() : List.of(HiddenColumn.ROW_IDENTITY.getIndex())) {
            identity.add(
                    new Expression.ColumnReference(Lists.addIfAbsent(columns, column), table.getColumnType(column)));
        }
        return new Rows(new PlanNode.Scan(table, columns), identity);
    }

    private static Rows numberRows(PlanNode node, boolean needsIdentity) {
        if (!needsIdentity) {
            return new Rows(node, List.of());
        }
        if (!(node instanceof PlanNode.Values(List<DataType> types, List<List<Expression>> rows))) {
            return Rows.identifyByLastColumn(new PlanNode.Numbering(node));
        }
        if (rows.size() <= 1) {
            return new Rows(node, List.of(toBigint(0)));
        }
        List<List<Expression>> numbered = new ArrayList<>();
        rows.forEach(row -> numbered.add(Lists.concatenate(row, List.of(toBigint(numbered.size())))));
        return Rows.identifyByLastColumn(
                new PlanNode.Values(Lists.concatenate(types, List.of(DataType.BIGINT)), numbered));
    }

    /** The identity is the input's index, and then that input's identity, as bigints and padded to the longest one. */
    private Rows bindUnion(PlanNode.UnionAll union, boolean needsIdentity) {
        List<Rows> inputs = union.inputs().stream()
                .map(input -> bindNode(input, needsIdentity))
                .toList();
        if (!needsIdentity) {
            return new Rows(
                    new PlanNode.UnionAll(inputs.stream().map(Rows::plan).toList()), List.of());
        }
        List<Expression> columns = Plans.getColumns(union);
        int width =
                inputs.stream().mapToInt(input -> input.identity().size()).max().orElseThrow();
        List<PlanNode> branches = new ArrayList<>();
        for (Rows input : inputs) {
            List<Expression> outputs = new ArrayList<>(columns);
            outputs.add(toBigint(branches.size()));
            for (int index = 0; index < width; index++) {
                outputs.add(
                        index < input.identity().size()
                                ? new Expression.Call(
                                        HASH_FUNCTION, List.of(input.identity().get(index)), DataType.BIGINT)
                                : toBigint(0));
            }
            branches.add(new PlanNode.Project(input.plan(), outputs));
        }
        PlanNode bound = new PlanNode.UnionAll(branches);
        return new Rows(bound, Plans.getColumns(bound).subList(columns.size(), columns.size() + 1 + width));
    }

    private Rows bindUnaryNode(PlanNode node, boolean needsIdentity) {
        Rows input = bindNode(
                Plans.getInputs(node).getFirst(),
                hasCall(node) || (needsIdentity && !(node instanceof PlanNode.Aggregate)));
        PlanNode bound = Plans.rewriteNode(
                node,
                _ -> input.plan(),
                expression -> bindCalls(node, expression, readsRow(node, expression) ? input.identity() : List.of()));
        List<Expression> columns = Plans.getColumns(bound);
        List<Expression> identity = !needsIdentity
                ? List.of()
                : switch (node) {
                    case PlanNode.Aggregate aggregate ->
                        columns.subList(0, aggregate.groupKeys().size());
                    case PlanNode.Expansion _ -> Lists.concatenate(input.identity(), List.of(columns.getLast()));
                    default -> input.identity();
                };
        return switch (bound) {
            case PlanNode.Project project -> Rows.projectColumns(input.plan(), project.expressions(), identity);
            case PlanNode.Aggregate _ -> new Rows(bound, identity);
            default -> restoreColumns(node, bound, input, identity);
        };
    }

    /** {@code node} is a join or a subquery. One that outputs each left row at most once keeps the left identity. */
    private Rows bindJoin(PlanNode node, JoinType joinType, Expression condition, boolean needsIdentity) {
        boolean outputsPairIdentity = needsIdentity && joinType.outputsPairs() && joinType != JoinType.SINGLE;
        Rows left = bindNode(Plans.getInputs(node).getFirst(), needsIdentity || hasCall(node));
        if (needsIdentity && joinType == JoinType.FULL) {
            // The marker tells an unmatched left row whose identity is NULL from such a right row.
            left = Rows.projectColumns(
                    left.plan(),
                    Plans.getColumns(left.plan()),
                    Lists.concatenate(left.identity(), List.of(Expressions.TRUE)));
        }
        Rows right = bindNode(
                Plans.getInputs(node).getLast(), outputsPairIdentity || Expressions.containsVolatile(condition));
        int rightStart = left.getColumnCount();
        List<Expression> leftIdentity = left.identity();
        List<Expression> pairIdentity = Lists.concatenate(
                leftIdentity,
                Plans.rewriteAll(right.identity(), column -> ColumnMapping.shiftColumns(column, rightStart)));
        Expression boundCondition = bindCalls(node, skipIdentityColumns(condition, node, left), pairIdentity);
        PlanNode bound = node instanceof PlanNode.Apply apply
                ? new PlanNode.Apply(
                        joinType,
                        left.plan(),
                        right.plan(),
                        apply.bindings().stream()
                                .map(binding -> new PlanNode.Binding(
                                        binding.parameter(), bindCalls(node, binding.value(), leftIdentity)))
                                .toList(),
                        bindCalls(node, apply.guard(), leftIdentity),
                        boundCondition)
                : new PlanNode.Join(joinType, left.plan(), right.plan(), boundCondition);
        return restoreColumns(
                node, bound, left, outputsPairIdentity ? pairIdentity : needsIdentity ? leftIdentity : List.of());
    }

    /** An operator that reads a working table also hashes the number of the iteration. */
    private Expression bindCalls(PlanNode node, Expression expression, List<Expression> identity) {
        if (!Expressions.containsVolatile(expression)) {
            return expression;
        }
        Stream<Expression> iterations = recursions.stream()
                .filter(recursion -> Plans.containsNode(node, recursion::isWorkingTable))
                .map(PlanNode.Recursion::getIterationParameter);
        return bindExpression(
                expression, Stream.concat(iterations, identity.stream()).toList());
    }

    /** Returns the columns of {@code original} from {@code bound}, whose first input is {@code input}. */
    private static Rows restoreColumns(PlanNode original, PlanNode bound, Rows input, List<Expression> identity) {
        return Rows.projectColumns(
                bound,
                Plans.rewriteAll(Plans.getColumns(original), column -> skipIdentityColumns(column, original, input)),
                identity);
    }

    /** Shifts the references beyond the first input of {@code original} by the columns that {@code input} appends to it. */
    private static Expression skipIdentityColumns(Expression expression, PlanNode original, Rows input) {
        int columnCount = Plans.getInputs(original).getFirst().getOutputTypes().size();
        int distance = input.getColumnCount() - columnCount;
        return Expressions.remapColumns(expression, column -> column < columnCount ? column : column + distance);
    }

    /** Returns false for a row count or a frame's offset, which is evaluated once. */
    private static boolean readsRow(PlanNode node, Expression expression) {
        return node instanceof PlanNode.Window window
                ? window.calls().stream()
                        .flatMap(call -> Stream.of(call.start(), call.end()))
                        .noneMatch(bound -> expression.equals(bound.offset()))
                : !(node instanceof PlanNode.Limit);
    }

    private static Expression toBigint(long value) {
        return new Expression.Constant(Value.ofBigint(value));
    }
}
