package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.Value;
import com.sonmar.execution.key.GroupIndex;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.scalar.ComparisonOperator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a tree of three or more inner joins in the order that statistics suggest: it repeatedly joins the two parts whose
 * result is estimated to be smallest. The rows keep the order of the joins as they were written, so estimates never change
 * a result. See journal/join-order.md.
 */
final class JoinOrderer {
    /** An input with at most this many source rows is evaluated first, which gives its exact size and key counts. */
    static final long MAX_SAMPLED_ROW_COUNT = 200_000;

    /** If the text that no condition reads is estimated to be larger, the sample omits it and serves only as statistics. */
    private static final long MAX_SAMPLED_TEXT_BYTES = 8 << 20;

    private static final int ASSUMED_TEXT_BYTES = 32;

    /** The assumed fraction of rows that pass a filter or a condition about which nothing is known. */
    private static final double DEFAULT_SELECTIVITY = 0.25;

    /** Between two table scans, the estimates choose the build side if one is this many times smaller. */
    private static final double BUILD_SIDE_RATIO = 2;

    /** A smaller part is sorted, so that repeating a query gives equal fragments. */
    private static final double MAX_SORTED_ROW_COUNT = 20_000;

    private final SubplanRunner plans;
    private final PipelineRunner runner;
    private final JoinExecutor joins;
    private final EvaluationContext context;
    /** Columns are numbered across all inputs, in the written order; the inputs' order keys follow them. */
    private final List<PlanNode> inputs = new ArrayList<>();

    private final List<Integer> inputsByColumn = new ArrayList<>();
    private final List<Expression> conjuncts = new ArrayList<>();
    private final List<Expression> outputs;

    /** {@code sample} holds all rows that pass the input's filters, if it is small. */
    private record Input(
            PipelineRelation relation,
            long sourceRowCount,
            @Nullable Batch sample) {}

    /** The join of {@code inputs}, whose outputs are {@code columns}. */
    private record Part(PipelineRelation relation, BitSet inputs, List<Integer> columns, double rowCount) {
        Part {
            // The order keys are among the outputs, so a large build side needs no sort.
            relation = rowCount > MAX_SORTED_ROW_COUNT ? relation.withoutOrder() : relation;
        }
    }

    /** The conjuncts that read exactly {@code inputs}. */
    private record Edge(BitSet inputs, double selectivity, boolean hasEquality) {}

    /** A join with a lower {@code rank} is preferred whatever its size: equality, other condition, product. */
    private record Candidate(Part left, Part right, int rank, double rowCount) {}

    JoinOrderer(
            SubplanRunner plans,
            PipelineRunner runner,
            JoinExecutor joins,
            EvaluationContext context,
            PlanNode.Join root) {
        this.plans = plans;
        this.runner = runner;
        this.joins = joins;
        this.context = context;
        outputs = flatten(root);
    }

    static boolean hasChoice(PlanNode.Join join) {
        return join.joinType() == JoinType.INNER && (isInnerJoin(join.left()) || isInnerJoin(join.right()));
    }

    PipelineRelation execute() {
        List<Input> evaluated = evaluateInputs();
        List<Edge> edges = createEdges(evaluated);
        List<OrderKey> order = new ArrayList<>();
        List<Part> parts = new ArrayList<>();
        List<Double> rowCounts = estimateRowCounts(evaluated);
        for (Input input : evaluated) {
            parts.add(createPart(parts.size(), input, rowCounts.get(parts.size()), order));
        }
        while (parts.size() > 1) {
            Cancellation.checkInterrupted();
            Candidate best = findBestJoin(parts, edges);
            parts.removeIf(part -> part == best.left() || part == best.right());
            parts.add(joinParts(best));
        }
        Part result = parts.getFirst();
        return result.relation().mapBranches(branch -> {
            UnaryOperator<Expression> bind = expression ->
                    branch.bindExpression(Expressions.remapColumns(expression, result.columns()::indexOf), context);
            return branch.withOutputs(Plans.rewriteAll(outputs, bind))
                    .withOrder(order.stream()
                            .map(key -> key.withValue(bind.apply(key.value())))
                            .toList());
        });
    }

    static boolean isInnerJoin(PlanNode plan) {
        return plan instanceof PlanNode.Project project
                ? isInnerJoin(project.input())
                : plan instanceof PlanNode.Join join && join.joinType() == JoinType.INNER;
    }

    /** Collects the inputs and the conjuncts of {@code plan}, and returns its outputs. */
    private List<Expression> flatten(PlanNode plan) {
        if (!isInnerJoin(plan)) {
            List<Expression> columns = ColumnMapping.createReferences(plan.getOutputTypes(), inputsByColumn.size());
            inputsByColumn.addAll(Collections.nCopies(columns.size(), inputs.size()));
            inputs.add(plan);
            return columns;
        }
        List<Expression> columns = Plans.getInputs(plan).stream()
                .map(this::flatten)
                .flatMap(List::stream)
                .toList();
        List<Expression> expressions = Plans.rewriteAll(
                Plans.getExpressions(plan),
                expression -> Plans.checkExpressionSize(Expressions.substituteColumns(expression, columns)));
        if (plan instanceof PlanNode.Project) {
            return expressions;
        }
        conjuncts.addAll(Expressions.splitConjuncts(expressions.getFirst()));
        return columns;
    }

    /** The largest input stays unevaluated, so that its workers join and aggregate it. */
    private List<Input> evaluateInputs() {
        List<PipelineRelation> relations = plans.executeJoinSides(inputs);
        List<Long> rowCounts = relations.stream().map(runner::estimateRowCount).toList();
        int largest = IntStream.range(0, relations.size())
                .boxed()
                .max(Comparator.<Integer, Boolean>comparing(
                                index -> !relations.get(index).isLocal())
                        .thenComparing(rowCounts::get))
                .orElseThrow();
        return Lists.mapConcurrently(
                IntStream.range(0, relations.size()).boxed().toList(), index -> {
                    PipelineRelation relation = relations.get(index);
                    if ((index == largest && !relation.isLocal())
                            || rowCounts.get(index) > MAX_SAMPLED_ROW_COUNT
                            || !isBoundedBySources(relation)) {
                        return new Input(relation, rowCounts.get(index), null);
                    }
                    BitSet textColumns = findUnjoinedTextColumns(index);
                    if (!relation.isLocal()
                            && rowCounts.get(index) * textColumns.cardinality() * ASSUMED_TEXT_BYTES
                                    > MAX_SAMPLED_TEXT_BYTES) {
                        return new Input(
                                relation,
                                rowCounts.get(index),
                                runner.tryCollectRows(omitColumns(relation, textColumns)));
                    }
                    Batch rows = runner.tryCollectRows(relation);
                    if (rows == null) {
                        return new Input(relation, rowCounts.get(index), null);
                    }
                    return new Input(
                            PipelineRelation.of(rows, relation.getTypes()),
                            Math.max(rows.rowCount(), rowCounts.get(index)),
                            rows);
                });
    }

    /** Returns the variable-length columns of an input that no join condition reads, numbered within that input. */
    private BitSet findUnjoinedTextColumns(int input) {
        List<DataType> types = inputs.get(input).getOutputTypes();
        BitSet joinedColumns = ColumnMapping.findColumns(conjuncts);
        int firstColumn = inputsByColumn.indexOf(input);
        BitSet columns = new BitSet();
        for (int column = 0; column < types.size(); column++) {
            columns.set(
                    column,
                    types.get(column).getRepresentation() == Representation.BYTES
                            && !joinedColumns.get(firstColumn + column));
        }
        return columns;
    }

    /** Returns the rows of {@code relation} in any order, with 0 in {@code columns}. */
    private static PipelineRelation omitColumns(PipelineRelation relation, BitSet columns) {
        return relation.withoutOrder().mapBranches(branch -> {
            List<Expression> branchOutputs = new ArrayList<>(branch.outputs());
            columns.stream().forEach(column -> branchOutputs.set(column, new Expression.Constant(Value.ofBigint(0))));
            return branch.withOutputs(branchOutputs);
        });
    }

    /** An outer join inside an input can multiply its rows. */
    private static boolean isBoundedBySources(PipelineRelation relation) {
        return relation.branches().stream()
                .allMatch(branch -> !(branch.source() instanceof Source.Streamed)
                        && branch.steps().stream()
                                .noneMatch(step -> step instanceof Pipeline.JoinStep join
                                        && join.joinType().outputsPairs()
                                        && join.build().rowCount() > 1));
    }

    /** Returns the rows of each input that pass its filters. */
    private List<Double> estimateRowCounts(List<Input> evaluated) {
        boolean samplesFilters = evaluated.stream()
                        .filter(input ->
                                input.sample() == null && input.sourceRowCount() > JoinExecutor.LARGE_SIDE_ROW_COUNT)
                        .count()
                > 1;
        Function<Input, Double> estimator = input -> {
            if (input.sample() != null) {
                return (double) input.sample().rowCount();
            }
            boolean isFiltered = input.relation().branches().stream()
                    .anyMatch(branch -> !branch.getConjuncts().isEmpty());
            OptionalDouble selectivity =
                    samplesFilters ? runner.sampleSelectivity(input.relation()) : OptionalDouble.empty();
            return input.sourceRowCount() * selectivity.orElse(isFiltered ? DEFAULT_SELECTIVITY : 1);
        };
        return samplesFilters
                ? Lists.mapConcurrently(evaluated, estimator)
                : evaluated.stream().map(estimator).toList();
    }

    /** Appends the input's order keys to its outputs, and references to them to {@code order}. */
    private Part createPart(int index, Input input, double rowCount, List<OrderKey> order) {
        List<Integer> columns = new ArrayList<>(IntStream.range(0, inputsByColumn.size())
                .filter(column -> inputsByColumn.get(column) == index)
                .boxed()
                .toList());
        for (OrderKey key : input.relation().branches().getFirst().order()) {
            columns.add(inputsByColumn.size() + order.size());
            order.add(key.withValue(new Expression.ColumnReference(
                    columns.getLast(), key.value().type())));
        }
        PipelineRelation relation = input.relation()
                .mapBranches(branch -> branch.withOutputs(Lists.concatenate(
                        branch.outputs(),
                        branch.order().stream().map(OrderKey::value).toList())));
        BitSet members = new BitSet();
        members.set(index);
        return new Part(relation, members, columns, rowCount);
    }

    private List<Edge> createEdges(List<Input> evaluated) {
        Map<BitSet, List<Expression>> conjunctsByInputs = conjuncts.stream()
                .collect(Collectors.groupingBy(this::findInputs, LinkedHashMap::new, Collectors.toList()));
        List<Edge> edges = new ArrayList<>();
        conjunctsByInputs.forEach((members, group) -> {
            int first = members.nextSetBit(0);
            List<Comparison> keys = group.stream()
                    .map(conjunct -> Comparison.match(
                            conjunct, operand -> findInputs(operand).length() == first + 1))
                    .filter(Objects::nonNull)
                    .filter(comparison -> members.cardinality() == 2
                            && comparison.operator() == ComparisonOperator.EQUAL
                            && !findInputs(comparison.right()).get(first))
                    .toList();
            double selectivity = keys.size() < group.size() ? DEFAULT_SELECTIVITY : 1;
            edges.add(new Edge(
                    members,
                    keys.isEmpty()
                            ? selectivity
                            : selectivity / estimateKeyCount(evaluated, first, members.length() - 1, keys),
                    !keys.isEmpty()));
        });
        return edges;
    }

    /** Without a sample of either side, the smaller one is assumed to have unique keys. */
    private double estimateKeyCount(List<Input> evaluated, int left, int right, List<Comparison> keys) {
        double count = Math.max(
                countDistinctKeys(
                        evaluated.get(left),
                        left,
                        keys.stream().map(Comparison::left).toList()),
                countDistinctKeys(
                        evaluated.get(right),
                        right,
                        keys.stream().map(Comparison::right).toList()));
        return Math.max(
                1,
                count > 0
                        ? count
                        : Math.min(
                                evaluated.get(left).sourceRowCount(),
                                evaluated.get(right).sourceRowCount()));
    }

    /** Estimates the distinct values of the key columns before the input's filters, by Haas and Stokes; 0 if unknown. */
    private double countDistinctKeys(Input input, int index, List<Expression> keys) {
        int firstColumn = inputsByColumn.indexOf(index);
        List<Integer> columns = ColumnMapping.findColumns(keys).stream()
                .mapToObj(column -> column - firstColumn)
                .toList();
        Batch sample = input.sample();
        if (sample == null) {
            return coversPrimaryKey(input.relation(), columns) ? input.sourceRowCount() : 0;
        }
        GroupIndex groups = new GroupIndex(
                columns.stream().map(input.relation().getTypes()::get).toList());
        int[] ids = new int[sample.rowCount()];
        groups.addAll(sample.selectColumns(columns), ids);
        int[] counts = new int[groups.size()];
        Arrays.stream(ids).forEach(id -> counts[id]++);
        double singletonCount =
                Arrays.stream(counts).filter(count -> count == 1).count();
        double rowCount = ids.length;
        return ids.length == 0
                ? 1
                : rowCount
                        * counts.length
                        / (rowCount - singletonCount + singletonCount * rowCount / input.sourceRowCount());
    }

    private static boolean coversPrimaryKey(PipelineRelation relation, List<Integer> columns) {
        Pipeline branch = relation.branches().getFirst();
        return relation.branches().size() == 1
                && branch.source() instanceof Source.Table source
                && source.table().isKeyed()
                && source.table().primaryKey().stream()
                        .allMatch(key -> columns.stream()
                                .anyMatch(column -> branch.outputs().get(column)
                                                instanceof Expression.ColumnReference reference
                                        && reference.index() == source.columns().indexOf(key)));
    }

    private static Candidate findBestJoin(List<Part> parts, List<Edge> edges) {
        Map<List<Integer>, Candidate> candidates = new LinkedHashMap<>();
        for (Edge edge : edges) {
            List<Integer> pair = IntStream.range(0, parts.size())
                    .filter(index -> parts.get(index).inputs().intersects(edge.inputs()))
                    .boxed()
                    .toList();
            if (pair.size() == 2) {
                Candidate known = candidates.computeIfAbsent(
                        pair, _ -> createProduct(parts.get(pair.getFirst()), parts.get(pair.getLast())));
                candidates.put(
                        pair,
                        new Candidate(
                                known.left(),
                                known.right(),
                                Math.min(known.rank(), edge.hasEquality() ? 0 : 1),
                                known.rowCount() * edge.selectivity()));
            }
        }
        List<Part> bySize = parts.stream()
                .sorted(Comparator.comparingDouble(Part::rowCount))
                .toList();
        return candidates.values().stream()
                .min(Comparator.comparingInt(Candidate::rank).thenComparingDouble(Candidate::rowCount))
                .orElseGet(() -> createProduct(bySize.get(0), bySize.get(1)));
    }

    private static Candidate createProduct(Part left, Part right) {
        return new Candidate(left, right, 2, left.rowCount() * right.rowCount());
    }

    /** Applies the conjuncts that the two parts complete, and drops the columns that nothing reads afterwards. */
    private Part joinParts(Candidate candidate) {
        Part left = candidate.left();
        Part right = candidate.right();
        BitSet members = (BitSet) left.inputs().clone();
        members.or(right.inputs());
        List<Expression> applied = conjuncts.stream()
                .filter(conjunct -> findInputs(conjunct).stream().allMatch(members::get))
                .toList();
        conjuncts.removeAll(new HashSet<>(applied));
        List<Integer> columns = Lists.concatenate(left.columns(), right.columns());
        Expression condition = Expressions.remapColumns(Expressions.and(applied), columns::indexOf);
        boolean choosesBuildSide = !left.relation().isLocal()
                && !right.relation().isLocal()
                && Math.max(left.rowCount(), right.rowCount())
                        > BUILD_SIDE_RATIO * Math.min(left.rowCount(), right.rowCount());
        PipelineRelation joined = choosesBuildSide
                ? joins.executeJoin(
                        JoinType.INNER,
                        left.relation(),
                        right.relation(),
                        condition,
                        left.rowCount() < right.rowCount())
                : joins.executeJoin(JoinType.INNER, left.relation(), right.relation(), condition);
        BitSet required = ColumnMapping.findColumns(Lists.concatenate(outputs, conjuncts));
        List<Integer> kept = IntStream.range(0, columns.size())
                .filter(index -> columns.get(index) >= inputsByColumn.size() || required.get(columns.get(index)))
                .boxed()
                .toList();
        return new Part(
                joined.mapBranches(branch -> branch.withOutputs(
                        kept.stream().map(branch.outputs()::get).toList())),
                members,
                kept.stream().map(columns::get).toList(),
                candidate.rowCount());
    }

    private BitSet findInputs(Expression expression) {
        BitSet members = new BitSet();
        Expressions.getReferencedColumns(expression).stream()
                .forEach(column -> members.set(inputsByColumn.get(column)));
        return members;
    }
}
