package com.sonmar.execution.plan;

import com.google.common.collect.Iterables;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Value;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Traversals and rewrites of plans. */
public final class Plans {
    private static final int MAX_EXPRESSION_NODE_COUNT = 1_000_000;

    private Plans() {}

    /** Returns {@code inlined}, or throws SQLSTATE 54001 if inlining, which can double a size at each level, made it too large. */
    public static Expression checkExpressionSize(Expression inlined) {
        Cancellation.checkInterrupted();
        AtomicInteger nodeCount = new AtomicInteger();
        if (Expressions.anyMatch(inlined, _ -> nodeCount.incrementAndGet() > MAX_EXPRESSION_NODE_COUNT)) {
            throw new SonmarException(
                    SqlState.STATEMENT_TOO_COMPLEX,
                    "an expression has more than " + MAX_EXPRESSION_NODE_COUNT
                            + " nodes once subquery columns are inlined");
        }
        return inlined;
    }

    public static List<PlanNode> getInputs(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Scan _,
                    PlanNode.Values _,
                    PlanNode.TableFunction _,
                    PlanNode.WorkingTable _,
                    PlanNode.Evaluated _ -> List.of();
            case PlanNode.Apply node -> List.of(node.input(), node.subquery());
            case PlanNode.Window node -> List.of(node.input());
            case PlanNode.Explain node -> List.of(node.input());
            case PlanNode.Numbering node -> List.of(node.input());
            case PlanNode.Expansion node -> List.of(node.input());
            case PlanNode.Recursion node -> List.of(node.seed(), node.step());
            case PlanNode.Filter node -> List.of(node.input());
            case PlanNode.Project node -> List.of(node.input());
            case PlanNode.Aggregate node -> List.of(node.input());
            case PlanNode.Join node -> List.of(node.left(), node.right());
            case PlanNode.Sort node -> List.of(node.input());
            case PlanNode.Limit node -> List.of(node.input());
            case PlanNode.Barrier node -> List.of(node.input());
            case PlanNode.UnionAll node -> node.inputs();
        };
    }

    /** Returns whether any node of {@code plan} satisfies {@code predicate}. */
    public static boolean containsNode(PlanNode plan, Predicate<PlanNode> predicate) {
        return predicate.test(plan) || Iterables.any(getInputs(plan), input -> containsNode(input, predicate));
    }

    /** Returns whether {@code plan} reads rows that its user may not see, so that its row counts are secret too. */
    public static boolean hidesRows(PlanNode plan) {
        return containsNode(plan, PlanNode.Barrier.class::isInstance);
    }

    /** Returns the table of each scan in {@code plan}, with those of a node's first input first. */
    public static List<TableDefinition> listScannedTables(PlanNode plan) {
        return listScans(plan).stream().map(PlanNode.Scan::table).toList();
    }

    /** Returns the scans in {@code plan}, with those of a node's first input first. */
    public static List<PlanNode.Scan> listScans(PlanNode plan) {
        return plan instanceof PlanNode.Scan scan
                ? List.of(scan)
                : getInputs(plan).stream()
                        .flatMap(input -> listScans(input).stream())
                        .toList();
    }

    /** Replaces each {@link Expression.Parameter} by the value at its index. */
    public static PlanNode bindParameters(PlanNode plan, List<Value> values) {
        return rewriteExpressions(plan, expression -> Expressions.bindParameters(expression, values));
    }

    /** Applies {@code rewriter} to each top-level expression of each node. */
    public static PlanNode rewriteExpressions(PlanNode plan, UnaryOperator<Expression> rewriter) {
        return rewriteNode(plan, input -> rewriteExpressions(input, rewriter), rewriter);
    }

    /** Returns a reference to each output column of {@code plan}. */
    public static List<Expression> getColumns(PlanNode plan) {
        return ColumnMapping.createReferences(plan.getOutputTypes(), 0);
    }

    /** Returns the top-level expressions of one node. */
    public static List<Expression> getExpressions(PlanNode plan) {
        List<Expression> expressions = new ArrayList<>();
        rewriteNode(plan, input -> input, expression -> {
            expressions.add(expression);
            return expression;
        });
        return expressions;
    }

    public static PlanNode rewriteInputs(PlanNode plan, UnaryOperator<PlanNode> rewriter) {
        return rewriteNode(plan, rewriter, expression -> expression);
    }

    /** Replaces the object {@code node} within {@code plan}. */
    @SuppressWarnings("ReferenceEquality")
    public static PlanNode replaceNode(PlanNode plan, PlanNode node, PlanNode replacement) {
        return plan == node ? replacement : rewriteInputs(plan, input -> replaceNode(input, node, replacement));
    }

    /** Rebuilds one node from its rewritten inputs and its rewritten expressions. */
    public static PlanNode rewriteNode(
            PlanNode plan, UnaryOperator<PlanNode> inputRewriter, UnaryOperator<Expression> rewriter) {
        return switch (plan) {
            case PlanNode.Scan _, PlanNode.WorkingTable _, PlanNode.Evaluated _ -> plan;
            case PlanNode.Apply node ->
                new PlanNode.Apply(
                        node.joinType(),
                        inputRewriter.apply(node.input()),
                        inputRewriter.apply(node.subquery()),
                        Transforms.mapList(
                                node.bindings(),
                                binding -> new PlanNode.Binding(binding.parameter(), rewriter.apply(binding.value()))),
                        rewriter.apply(node.guard()),
                        rewriter.apply(node.condition()));
            case PlanNode.Window node ->
                new PlanNode.Window(
                        inputRewriter.apply(node.input()),
                        node.partitionColumns(),
                        node.order(),
                        Transforms.mapList(node.calls(), call -> call.rewriteExpressions(rewriter)));
            case PlanNode.Expansion node ->
                new PlanNode.Expansion(
                        inputRewriter.apply(node.input()), Transforms.mapList(node.functions(), function ->
                                (PlanNode.TableFunction) rewriteNode(function, inputRewriter, rewriter)));
            case PlanNode.Recursion node ->
                new PlanNode.Recursion(
                        node.id(),
                        inputRewriter.apply(node.seed()),
                        inputRewriter.apply(node.step()),
                        rewriteAll(node.distinctKeys(), rewriter));
            case PlanNode.Values node ->
                new PlanNode.Values(node.types(), Transforms.mapList(node.rows(), row -> rewriteAll(row, rewriter)));
            case PlanNode.TableFunction node ->
                new PlanNode.TableFunction(node.function(), rewriteAll(node.arguments(), rewriter), node.types());
            case PlanNode.Filter node ->
                new PlanNode.Filter(inputRewriter.apply(node.input()), rewriter.apply(node.predicate()));
            case PlanNode.Project node ->
                new PlanNode.Project(inputRewriter.apply(node.input()), rewriteAll(node.expressions(), rewriter));
            case PlanNode.Aggregate node ->
                new PlanNode.Aggregate(
                        inputRewriter.apply(node.input()),
                        rewriteAll(node.groupKeys(), rewriter),
                        rewriteCalls(node.aggregates(), rewriter));
            case PlanNode.Join node ->
                new PlanNode.Join(
                        node.joinType(),
                        inputRewriter.apply(node.left()),
                        inputRewriter.apply(node.right()),
                        rewriter.apply(node.condition()));
            case PlanNode.Explain node -> new PlanNode.Explain(inputRewriter.apply(node.input()), node.analyzes());
            case PlanNode.Numbering node -> new PlanNode.Numbering(inputRewriter.apply(node.input()));
            case PlanNode.Sort node -> new PlanNode.Sort(inputRewriter.apply(node.input()), node.keys());
            case PlanNode.Limit node ->
                new PlanNode.Limit(
                        inputRewriter.apply(node.input()), rewriter.apply(node.count()), rewriter.apply(node.offset()));
            case PlanNode.Barrier node ->
                new PlanNode.Barrier(inputRewriter.apply(node.input()), rewriteAll(node.identity(), rewriter));
            case PlanNode.UnionAll node -> new PlanNode.UnionAll(Transforms.mapList(node.inputs(), inputRewriter));
        };
    }

    /** Applies {@code rewriter} to the arguments and the filter of each call. */
    public static List<AggregateCall> rewriteCalls(List<AggregateCall> calls, UnaryOperator<Expression> rewriter) {
        List<AggregateCall> rewritten = new ArrayList<>(calls.size());
        for (AggregateCall call : calls) {
            Expression filter = call.filter();
            rewritten.add(new AggregateCall(
                    call.function(),
                    rewriteAll(call.arguments(), rewriter),
                    call.distinct(),
                    filter == null ? null : rewriter.apply(filter),
                    call.type(),
                    call.order()));
        }
        return rewritten;
    }

    public static List<Expression> rewriteAll(List<Expression> expressions, UnaryOperator<Expression> rewriter) {
        return Transforms.mapList(expressions, rewriter);
    }
}
