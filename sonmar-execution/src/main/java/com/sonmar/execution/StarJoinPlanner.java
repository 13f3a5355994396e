package com.sonmar.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.TopRows;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.join.BroadcastJoin;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Arranges the input of one aggregation as a {@link StarJoin}. */
final class StarJoinPlanner {
    /** A larger table has a view only if it is filtered. */
    private static final long MAX_UNFILTERED_ROW_COUNT = 2_000_000;

    private final PlanNode.Aggregate node;
    private final JoinGraph graph;
    private final PipelineRunner runner;
    private final InputSizes sizes;
    private final List<JoinGraph.Input> remainingInputs;
    private final List<Expression> remainingConjuncts;

    /** The graph's index of each column that is available so far, starting with the driver's. */
    private final List<Integer> columns = new ArrayList<>();

    private final List<DerivedPlan.Step> steps = new ArrayList<>();
    private final List<StarJoin.Side> mirroredSides = new ArrayList<>();
    private final List<PlanNode> constantSides = new ArrayList<>();

    private StarJoinPlanner(PlanNode.Aggregate node, PipelineRunner runner) {
        this.node = node;
        this.runner = runner;
        sizes = new InputSizes(runner);
        graph = new JoinGraph(node.input());
        remainingInputs = new ArrayList<>(graph.getInputs());
        remainingConjuncts = new ArrayList<>(graph.getConjuncts());
    }

    /** Returns null if the input has another form, or if one view of a table serves the whole aggregation. */
    static @Nullable StarJoin planJoin(PlanNode.Aggregate node, PipelineRunner runner) {
        return ValueOrder.isTableRows(node.input()) && Plans.listScans(node).size() == 1
                ? null
                : new StarJoinPlanner(node, runner).createJoin();
    }

    private @Nullable StarJoin createJoin() {
        List<JoinGraph.Input> large = remainingInputs.stream()
                .filter(input -> !sizes.isSmall(input.plan()))
                .toList();
        if (large.isEmpty()
                || (large.size() == 1 && ValueOrder.isTableRows(large.getFirst().plan()))
                || !large.stream().allMatch(input -> sizes.hasOneLargeScan(input.plan()))
                || Plans.containsNode(
                        node,
                        part -> Plans.getExpressions(part).stream().anyMatch(FunctionResolver::dependsOnStatement))) {
            return null;
        }
        JoinGraph.Input driverInput = large.stream()
                .filter(input -> input.joinType() == JoinType.INNER)
                .max(Comparator.comparing((JoinGraph.Input input) ->
                                sizes.findLargestTable(input.plan()).timeColumn() != null)
                        .thenComparing(
                                input -> !sizes.findLargestTable(input.plan()).isKeyed())
                        .thenComparingLong(input -> runner.estimateTableRowCount(sizes.findLargestTable(input.plan()))))
                .orElse(null);
        // A SeparatedAggregation divides only aggregates of one value.
        if (driverInput == null
                || (ValueOrder.isTableRows(driverInput.plan()) && Iterables.any(node.aggregates(), TopRows::isCall))) {
            return null;
        }
        remainingInputs.remove(driverInput);
        columns.addAll(driverInput.listColumns());
        PlanNode driver = ValueOrder.isTableRows(driverInput.plan())
                ? joinSmallInputs(driverInput.plan(), large)
                : driverInput.plan();
        int driverColumnCount = columns.size();
        if (!(ViewLeaf.findPartitioned(driver) instanceof ViewLeaf driverLeaf)) {
            return null;
        }
        addFilter();
        while (!remainingInputs.isEmpty()) {
            JoinGraph.Input next = Iterables.find(remainingInputs, input -> findCondition(input) != null, null);
            if (next == null || !addJoin(next, large.contains(next), driver, driverColumnCount)) {
                return null;
            }
            addFilter();
        }
        UnaryOperator<Expression> binder = expression -> mapColumns(graph.bindExpression(expression));
        return new StarJoin(
                driver,
                driverLeaf,
                steps,
                mirroredSides,
                constantSides,
                new FragmentOutput.PartialAggregate(
                        Plans.rewriteAll(node.groupKeys(), binder),
                        Plans.rewriteCalls(node.aggregates(), binder),
                        null));
    }

    /** An input that an aggregate reads stays outside the driver's view, because it may be a table of rates that change. */
    private PlanNode joinSmallInputs(PlanNode rows, List<JoinGraph.Input> large) {
        Expression arguments = Expressions.and(node.aggregates().stream()
                .flatMap(call -> call.arguments().stream())
                .map(graph::bindExpression)
                .toList());
        PlanNode joined = rows;
        for (JoinGraph.Input input : List.copyOf(remainingInputs)) {
            if (!large.contains(input)
                    && !input.isReadBy(arguments)
                    && findCondition(input) instanceof Expression condition) {
                joined = new PlanNode.Join(input.joinType(), joined, input.plan(), takeInput(input, condition));
                if (!input.joinType().outputsPairs()) {
                    columns.removeAll(input.listColumns());
                }
            }
        }
        Expression predicate = takeConjuncts();
        return predicate.equals(Expressions.TRUE) ? joined : new PlanNode.Filter(joined, predicate);
    }

    /** Returns false if the input is large and has no equality with the driver. */
    private boolean addJoin(JoinGraph.Input input, boolean isLarge, PlanNode driver, int driverColumnCount) {
        int firstColumn = columns.size();
        Expression condition = takeInput(input, requireNonNull(findCondition(input)));
        List<DataType> types = input.plan().getOutputTypes();
        if (!isLarge) {
            steps.add(new DerivedPlan.Step(
                    condition, input.joinType(), new DerivedPlan.ConstantSide(constantSides.size(), types)));
            return constantSides.add(input.plan());
        }
        MovingTimes times = new MovingTimes(runner.getContext().nowMicros(), -1);
        List<Comparison> keys = BroadcastJoin.findKeys(condition, firstColumn).stream()
                .filter(key -> ColumnMapping.readsOnly(key.left(), 0, driverColumnCount)
                        && !times.isMoving(key.left())
                        && !times.isMoving(key.right())
                        && ViewLeaf.find(driver, List.of(key.left())) != null
                        && ViewLeaf.find(input.plan(), List.of(key.right())) != null)
                .toList();
        if (keys.isEmpty() || isTooLarge(input, driver)) {
            return false;
        }
        ViewLeaf leaf = requireNonNull(ViewLeaf.find(input.plan(), Transforms.mapList(keys, Comparison::right)));
        if (ValueOrder.isTableRows(input.plan())) {
            leaf = new ViewLeaf.Rows(
                    input.plan(), leaf.keys(), !input.joinType().outputsPairs());
        }
        mirroredSides.add(new StarJoin.Side(input.plan(), leaf));
        List<Expression> driverKeys = requireNonNull(ViewLeaf.find(driver, Transforms.mapList(keys, Comparison::left)))
                .keys();
        return steps.add(new DerivedPlan.Step(
                condition,
                input.joinType(),
                new DerivedPlan.MirroredSide(mirroredSides.size(), types, driverKeys, leaf.keys())));
    }

    /** A view of the side's rows would have a group for about each row of a large table, or of events that a dimension is joined to. */
    private boolean isTooLarge(JoinGraph.Input side, PlanNode driver) {
        if (!ValueOrder.isTableRows(side.plan())) {
            return false;
        }
        TableDefinition table = sizes.findLargestTable(side.plan());
        boolean joinsEventsToDimension = side.joinType().outputsPairs()
                && table.timeColumn() != null
                && ValueOrder.isTableRows(driver)
                && sizes.findLargestTable(driver).timeColumn() == null;
        return joinsEventsToDimension
                || (runner.estimateTableRowCount(table) > MAX_UNFILTERED_ROW_COUNT
                        && !Plans.containsNode(side.plan(), PlanNode.Filter.class::isInstance));
    }

    /** Returns the condition that joins {@code input} to the available columns, or null if it has none or needs others. */
    private @Nullable Expression findCondition(JoinGraph.Input input) {
        List<Integer> available = Lists.concatenate(columns, input.listColumns());
        if (input.joinType() != JoinType.INNER) {
            return readsOnly(input.condition(), available) ? input.condition() : null;
        }
        List<Expression> conjuncts = remainingConjuncts.stream()
                .filter(conjunct -> input.isReadBy(conjunct) && readsOnly(conjunct, available))
                .toList();
        return conjuncts.isEmpty() ? null : Expressions.and(conjuncts);
    }

    /** Makes the columns of {@code input} available, and returns {@code condition} over the available columns. */
    private Expression takeInput(JoinGraph.Input input, Expression condition) {
        remainingInputs.remove(input);
        columns.addAll(input.listColumns());
        if (input.joinType() == JoinType.INNER) {
            remainingConjuncts.removeAll(Expressions.splitConjuncts(condition));
        }
        return mapColumns(condition);
    }

    private void addFilter() {
        Expression predicate = takeConjuncts();
        if (!predicate.equals(Expressions.TRUE)) {
            steps.add(DerivedPlan.Step.createFilter(predicate));
        }
    }

    private Expression takeConjuncts() {
        List<Expression> conjuncts = remainingConjuncts.stream()
                .filter(conjunct -> readsOnly(conjunct, columns))
                .toList();
        remainingConjuncts.removeAll(conjuncts);
        return mapColumns(Expressions.and(conjuncts));
    }

    private Expression mapColumns(Expression expression) {
        return Expressions.remapColumns(expression, columns::indexOf);
    }

    private static boolean readsOnly(Expression expression, List<Integer> columns) {
        return Expressions.getReferencedColumns(expression).stream().allMatch(columns::contains);
    }
}
