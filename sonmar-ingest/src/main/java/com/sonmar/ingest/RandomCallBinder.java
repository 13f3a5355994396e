package com.sonmar.ingest;

import com.google.common.collect.Iterables;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.RandomCalls;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.OuterReferences;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.PredicatePushdown;
import com.sonmar.execution.plan.WindowCall;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.ingest.mutation.ReplayPlanner;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes a replay repeat a write's values of {@code random()}. The executor's row identities differ between a scan and a replay, so
 * each call that depends on the target hashes explicit columns instead: the target's key, and a tag of each row that is joined to it.
 */
public final class RandomCallBinder {
    private int referenceCount;

    /** {@code plan} outputs a node's columns, and then the other columns of {@code identity}, which is unique for one outer row. */
    private record Rows(PlanNode plan, List<Expression> identity) {
        static Rows projectColumns(PlanNode input, List<Expression> columns, List<Expression> identity) {
            List<Expression> outputs = new ArrayList<>(columns);
            identity.stream().filter(column -> !columns.contains(column)).forEach(outputs::add);
            PlanNode plan = outputs.equals(Plans.getColumns(input)) ? input : new PlanNode.Project(input, outputs);
            return new Rows(
                    plan,
                    Plans.rewriteAll(
                            identity,
                            column -> new Expression.ColumnReference(outputs.indexOf(column), column.type())));
        }

        int getColumnCount() {
            return plan.getOutputTypes().size();
        }
    }

    /**
     * @param hasTarget whether the node's first leaf is the target
     * @param bindings those of the enclosing subqueries
     * @param outerIdentity the outer references that identify the row of the enclosing query
     */
    private record Scope(boolean hasTarget, List<PlanNode.Binding> bindings, List<Expression> outerIdentity) {
        Scope withoutTarget() {
            return new Scope(false, bindings, outerIdentity);
        }

        Expression bindCalls(Expression expression, List<Expression> identity) {
            return RandomCalls.bindIdentity(expression, concatenateLists(outerIdentity, identity));
        }
    }

    private RandomCallBinder() {}

    /** Binds the calls of an UPDATE's or DELETE's plan. One output row applies for each key, which is in {@code keyIndexes}. */
    public static PlanNode bindChanges(PlanNode plan, List<Integer> keyIndexes) {
        return containsCall(plan) ? bindProjections(plan, getColumns(plan, keyIndexes)) : plan;
    }

    /** Binds the calls of an upsert's source, unless they keep it at the cut, which a volatile key or condition does. */
    public static PlanNode bindProposedRows(PlanNode plan, List<Integer> keyIndexes) {
        List<Expression> key = getColumns(plan, keyIndexes);
        PlanNode selection = plan;
        while (selection instanceof PlanNode.Project project) {
            key = inlineColumns(key, project);
            selection = project.input();
        }
        return containsCall(selection) || key.stream().anyMatch(FunctionResolver::isVolatile)
                ? plan
                : bindProjections(plan, getColumns(plan, keyIndexes));
    }

    private static PlanNode bindProjections(PlanNode plan, List<Expression> key) {
        if (plan instanceof PlanNode.Project project) {
            List<Expression> inputKey = inlineColumns(key, project);
            return Plans.rewriteNode(
                    plan,
                    input -> bindProjections(input, inputKey),
                    expression -> RandomCalls.bindIdentity(expression, inputKey));
        }
        // Predicates move first, because none passes the projection of a tag.
        return containsCall(plan)
                ? new RandomCallBinder()
                        .bindNode(PredicatePushdown.pushPredicates(plan), new Scope(true, List.of(), List.of()), false)
                        .plan()
                : plan;
    }

    /** Without {@code needsIdentity}, the result has only the columns of {@code node}. */
    private Rows bindNode(PlanNode node, Scope scope, boolean needsIdentity) {
        if (!needsIdentity && !containsCall(node)) {
            return new Rows(node, List.of());
        }
        if (!scope.hasTarget() && !OuterReferences.readsAny(node, scope.bindings())) {
            // These rows stay at the cut, and keep the executor's identities.
            return Rows.projectColumns(
                    node, Plans.getColumns(node), needsIdentity ? List.of(RandomCalls.createRowTag()) : List.of());
        }
        return switch (node) {
            case PlanNode.Scan scan ->
                new Rows(
                        scan,
                        getColumns(
                                scan,
                                scan.table().primaryKey().stream()
                                        .map(scan.columns()::indexOf)
                                        .toList()));
            case PlanNode.Join join -> bindJoin(join, scope, needsIdentity);
            case PlanNode.Apply apply -> bindApply(apply, scope, needsIdentity);
            // The executor runs it separately for each outer row, and passes a hash of the outer identity to its calls.
            case PlanNode.Recursion _ -> numberRows(node, needsIdentity);
            case PlanNode.UnionAll _, PlanNode.Values _, PlanNode.TableFunction _ ->
                numberRows(
                        Plans.rewriteNode(
                                node,
                                input -> bindNode(input, scope, false).plan(),
                                expression -> scope.bindCalls(expression, List.of())),
                        needsIdentity);
            default -> bindUnaryNode(node, scope, needsIdentity);
        };
    }

    private Rows bindUnaryNode(PlanNode node, Scope scope, boolean needsIdentity) {
        Rows input = bindNode(
                Plans.getInputs(node).getFirst(),
                scope,
                hasCall(node) || (needsIdentity && !(node instanceof PlanNode.Aggregate)));
        PlanNode bound = Plans.rewriteNode(
                node,
                _ -> input.plan(),
                expression -> scope.bindCalls(expression, readsRow(node, expression) ? input.identity() : List.of()));
        List<Expression> columns = Plans.getColumns(bound);
        List<Expression> identity = !needsIdentity
                ? List.of()
                : switch (node) {
                    case PlanNode.Aggregate aggregate ->
                        columns.subList(0, aggregate.groupKeys().size());
                    case PlanNode.Expansion _ -> concatenateLists(input.identity(), List.of(columns.getLast()));
                    default -> input.identity();
                };
        return switch (bound) {
            case PlanNode.Project project -> Rows.projectColumns(input.plan(), project.expressions(), identity);
            case PlanNode.Aggregate _ -> new Rows(bound, identity);
            default -> restoreColumns(node, bound, input, identity);
        };
    }

    private Rows bindJoin(PlanNode.Join join, Scope scope, boolean needsIdentity) {
        boolean outputsRightIdentity = needsIdentity && ReplayPlanner.repeatsRows(join.joinType());
        Rows left = bindNode(join.left(), scope, needsIdentity || hasCall(join));
        Rows right = bindNode(join.right(), scope.withoutTarget(), outputsRightIdentity || hasCall(join));
        List<Expression> pairIdentity = getPairIdentity(left, right);
        PlanNode bound = new PlanNode.Join(
                join.joinType(),
                left.plan(),
                right.plan(),
                scope.bindCalls(skipIdentityColumns(join.condition(), join, left), pairIdentity));
        return restoreColumns(
                join, bound, left, outputsRightIdentity ? pairIdentity : needsIdentity ? left.identity() : List.of());
    }

    /** A correlated subquery with calls gets the identity of the input row as further outer references. */
    private Rows bindApply(PlanNode.Apply apply, Scope scope, boolean needsIdentity) {
        boolean outputsRightIdentity = needsIdentity && ReplayPlanner.repeatsRows(apply.joinType());
        boolean passesIdentity = containsCall(apply.subquery())
                && OuterReferences.readsAny(apply.subquery(), concatenateLists(scope.bindings(), apply.bindings()));
        Rows left = bindNode(apply.input(), scope, needsIdentity || passesIdentity || hasCall(apply));
        List<PlanNode.Binding> bindings = new ArrayList<>();
        for (PlanNode.Binding binding : apply.bindings()) {
            bindings.add(new PlanNode.Binding(binding.parameter(), scope.bindCalls(binding.value(), left.identity())));
        }
        List<Expression> outerIdentity = new ArrayList<>();
        if (passesIdentity) {
            for (Expression value : concatenateLists(scope.outerIdentity(), left.identity())) {
                outerIdentity.add(OuterReferences.createIdentity(referenceCount++, value.type()));
                bindings.add(new PlanNode.Binding(outerIdentity.getLast(), value));
            }
        }
        Rows right = bindNode(
                apply.subquery(),
                new Scope(false, concatenateLists(scope.bindings(), bindings), outerIdentity),
                outputsRightIdentity || RandomCalls.containsCall(apply.condition()));
        List<Expression> pairIdentity = getPairIdentity(left, right);
        PlanNode bound = new PlanNode.Apply(
                apply.joinType(),
                left.plan(),
                right.plan(),
                bindings,
                scope.bindCalls(apply.guard(), left.identity()),
                scope.bindCalls(skipIdentityColumns(apply.condition(), apply, left), pairIdentity));
        return restoreColumns(
                apply, bound, left, outputsRightIdentity ? pairIdentity : needsIdentity ? left.identity() : List.of());
    }

    /** Identifies the rows of a correlated {@code node} by their numbers, which start again for each outer row. */
    private static Rows numberRows(PlanNode node, boolean needsIdentity) {
        if (!needsIdentity) {
            return new Rows(node, List.of());
        }
        WindowCall rowNumber = WindowCall.of(new AggregateCall("row_number", List.of(), false, null, DataType.BIGINT));
        PlanNode numbered = new PlanNode.Window(node, List.of(), List.of(), List.of(rowNumber));
        return new Rows(numbered, List.of(Plans.getColumns(numbered).getLast()));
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

    private static List<Expression> getPairIdentity(Rows left, Rows right) {
        return concatenateLists(
                left.identity(),
                Plans.rewriteAll(
                        right.identity(), column -> ColumnMapping.shiftColumns(column, left.getColumnCount())));
    }

    /** Returns false for a row count or a frame's offset, which is evaluated once. */
    private static boolean readsRow(PlanNode node, Expression expression) {
        return node instanceof PlanNode.Window window
                ? window.calls().stream()
                        .flatMap(call -> Stream.of(call.start(), call.end()))
                        .noneMatch(bound -> expression.equals(bound.offset()))
                : !(node instanceof PlanNode.Limit);
    }

    private static boolean containsCall(PlanNode plan) {
        return Plans.containsNode(plan, RandomCallBinder::hasCall);
    }

    private static boolean hasCall(PlanNode node) {
        return Iterables.any(Plans.getExpressions(node), RandomCalls::containsCall);
    }

    private static List<Expression> getColumns(PlanNode plan, List<Integer> indexes) {
        return indexes.stream().map(Plans.getColumns(plan)::get).toList();
    }

    private static List<Expression> inlineColumns(List<Expression> expressions, PlanNode.Project project) {
        return Plans.rewriteAll(
                expressions,
                expression ->
                        Plans.checkExpressionSize(Expressions.substituteColumns(expression, project.expressions())));
    }

    private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
