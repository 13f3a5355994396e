package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.Value;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.HashPartitioner;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.join.BroadcastJoin;
import com.sonmar.execution.memory.SpillBuffer;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Comparison;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the smaller side of a join (the build side) and adds it as a step to the pipelines of the other (the probe
 * side). The output is ordered by the left rows and then by the right rows, whichever side is built.
 */
final class JoinExecutor {
    /** With two larger sides, a join samples their filters, and skips a sort that its result does not need. */
    static final long LARGE_SIDE_ROW_COUNT = 100_000;
    /** A table without a time column, up to this size, is built rather than a larger one with it, which a view can then follow. */
    static final long MAX_DIMENSION_ROW_COUNT = JoinOrderer.MAX_SAMPLED_ROW_COUNT;

    /** Rows on the gateway, up to this many, are built rather than a table, so that they can prune its scan. */
    private static final long PREFERRED_LOCAL_ROW_COUNT = 10_000;

    private final PipelineRunner runner;
    private final AggregateExecutor aggregateExecutor;
    private final EvaluationContext context;
    private final int partitionLevel;

    /** @param partitionLevel how often the sides have been partitioned already */
    JoinExecutor(
            PipelineRunner runner, AggregateExecutor aggregateExecutor, EvaluationContext context, int partitionLevel) {
        this.partitionLevel = partitionLevel;
        this.runner = runner;
        this.aggregateExecutor = aggregateExecutor;
        this.context = context;
    }

    PipelineRelation executeJoin(
            JoinType joinType, PipelineRelation left, PipelineRelation right, Expression condition) {
        boolean isSubquery = joinType == JoinType.SEMI || joinType == JoinType.ANTI || joinType == JoinType.SINGLE;
        if (isSubquery && condition.equals(Expressions.TRUE)) {
            // Two rows decide an uncorrelated subquery. A scalar joins as INNER, so that it can prune the scan.
            Batch rows = runner.collectRows(right, 2);
            boolean isScalar = joinType == JoinType.SINGLE && rows.rowCount() == 1;
            return new Sides(left, rows, right.getTypes(), false, condition).join(isScalar ? JoinType.INNER : joinType);
        }
        return executeJoin(joinType, left, right, condition, isSmaller(left, right));
    }

    PipelineRelation executeJoin(
            JoinType joinType,
            PipelineRelation left,
            PipelineRelation right,
            Expression condition,
            boolean buildsLeft) {
        PipelineRelation buildSide = buildsLeft ? left : right;
        PipelineRelation probe = buildsLeft ? right : left;
        Optional<JoinSideCache.RowsKey> cacheKey = runner.getJoinSides().findKey(buildSide);
        Batch cached = cacheKey.flatMap(runner.getJoinSides()::findRows).orElse(null);
        if (cached != null && runner.getBuildQuota().tryReserve(Batches.getFlatSizeInBytes(cached))) {
            return joinBuildRows(joinType, probe, cached, buildSide.getTypes(), buildsLeft, condition);
        }
        List<Comparison> keys = partitionLevel <= HashPartitioner.MAX_LEVEL
                ? BroadcastJoin.findKeys(condition, left.getTypes().size())
                : List.of();
        BufferedRelation buffered =
                new BufferedRelation(RowLayout.create(buildSide), new SpillBuffer(runner.getBudget()));
        // A key filter may drop the unmatched rows of the probe side only if the join does.
        boolean dropsUnmatchedProbeRows = joinType == JoinType.INNER
                || joinType == JoinType.SEMI
                || (joinType != JoinType.FULL && buildsLeft != (joinType == JoinType.RIGHT));
        Shuffle shuffled = evaluateBuildSide(
                buildSide,
                buffered,
                probe.runsOnWorkers()
                        ? keys.stream()
                                .map(buildsLeft ? Comparison::left : Comparison::right)
                                .toList()
                        : List.of(),
                dropsUnmatchedProbeRows,
                Math.min(runner.getBuildQuota().getMaxBroadcastBytes(), BuildQuota.computeFragmentRoom(probe)));
        if (shuffled != null
                || (!keys.isEmpty()
                        && !runner.getBuildQuota().tryReserve(buffered.rows().getSizeInBytes()))) {
            PartitionedJoin join = new PartitionedJoin(
                    runner,
                    context,
                    partitionLevel,
                    joinType,
                    buildsLeft ? buffered.toRelation() : left,
                    buildsLeft ? right : buffered.toRelation(),
                    condition,
                    keys);
            return shuffled == null ? join.createRelation() : join.createExchange(shuffled, buildsLeft);
        }
        Batch collected = runner.collectRows(buffered);
        Batch build = collected.rowCount() <= MAX_DIMENSION_ROW_COUNT && cacheKey.isPresent()
                ? Batches.encodeDictionaries(collected)
                : collected;
        cacheKey.ifPresent(key -> runner.getJoinSides().putRows(key, build));
        return joinBuildRows(joinType, probe, build, buildSide.getTypes(), buildsLeft, condition);
    }

    private PipelineRelation joinBuildRows(
            JoinType joinType,
            PipelineRelation probe,
            Batch build,
            List<DataType> buildTypes,
            boolean buildsLeft,
            Expression condition) {
        ComputedBuildKeys keys = new ComputedBuildKeys(
                condition, (buildsLeft ? buildTypes : probe.getTypes()).size(), buildTypes, buildsLeft);
        if (!keys.outgrowRows(build, Projection.getMaxGrowthBytes(runner.getBudget()), context)) {
            return new Sides(prepareProbe(joinType, probe, build), build, buildTypes, buildsLeft, condition)
                    .join(joinType);
        }
        PipelineRelation keyedBuild = keys.appendKeys(build);
        return keys.removeKeys(executeJoin(
                joinType,
                buildsLeft ? keyedBuild : probe,
                buildsLeft ? probe : keyedBuild,
                keys.rewriteCondition(),
                buildsLeft));
    }

    private PipelineRelation prepareProbe(JoinType joinType, PipelineRelation probe, Batch build) {
        PipelineRelation located = !probe.isLocal() && build.getSizeInBytes() > BuildQuota.computeFragmentRoom(probe)
                ? runner.moveToGateway(probe)
                : probe;
        // A leading constant key makes NULL-extended rows sort last even if the probe side sorts NULL first.
        return joinType == JoinType.INNER ? located : PipelineRelation.concatenate(List.of(located));
    }

    /** Leaves a large build side on the workers, partitioned by {@code keys}. Otherwise it fills {@code buffered}, and returns null. */
    private @Nullable Shuffle evaluateBuildSide(
            PipelineRelation side,
            BufferedRelation buffered,
            List<Expression> keys,
            boolean allowsKeyFilter,
            long maxBroadcastBytes) {
        RowLayout layout = buffered.layout();
        int columnCount = layout.getTypes().size();
        List<Expression> columns = new ArrayList<>(ColumnMapping.createReferences(layout.getTypes(), 0));
        List<Integer> keyColumns =
                keys.stream().map(key -> Lists.addIfAbsent(columns, key)).toList();
        boolean createsKeyFilter = allowsKeyFilter
                && !keys.isEmpty()
                && keys.getFirst().type().getRepresentation() == Representation.LONG
                && side.branches().stream()
                        .anyMatch(branch ->
                                !branch.listRestrictedSteps().isEmpty() || branch.source() instanceof Source.Exchange);
        return runner.shuffleBranches(
                side,
                branch -> new FragmentOutput.Rows(Plans.rewriteAll(
                        columns, column -> Expressions.substituteColumns(column, layout.getExpressions(branch)))),
                new Partitioning(
                        ColumnMapping.getTypes(columns), keyColumns, maxBroadcastBytes, createsKeyFilter, null),
                rows -> buffered.rows().addRows(Batches.sliceColumns(rows, 0, columnCount)));
    }

    private boolean isSmaller(PipelineRelation left, PipelineRelation right) {
        if (left.isLocal() != right.isLocal()) {
            PipelineRelation local = left.isLocal() ? left : right;
            if (runner.estimateRowCount(local) <= PREFERRED_LOCAL_ROW_COUNT) {
                return left.isLocal();
            }
        }
        long leftCount = runner.estimateRowCount(left);
        long rightCount = runner.estimateRowCount(right);
        boolean isDimensionJoin = hasTimeColumn(leftCount < rightCount ? right : left)
                && !hasTimeColumn(leftCount < rightCount ? left : right);
        if (Math.min(leftCount, rightCount) <= (isDimensionJoin ? MAX_DIMENSION_ROW_COUNT : LARGE_SIDE_ROW_COUNT)) {
            return leftCount < rightCount;
        }
        List<Double> fractions = Lists.mapConcurrently(
                List.of(left, right), side -> runner.sampleSelectivity(side).orElse(1));
        return leftCount * fractions.getFirst() < rightCount * fractions.getLast();
    }

    private static boolean hasTimeColumn(PipelineRelation side) {
        return side.branches().getFirst().source() instanceof Source.Table source
                && source.table().timeColumn() != null;
    }

    /** The two sides of one join, after the build side has been evaluated. */
    private final class Sides {
        private final PipelineRelation probe;
        private final Batch build;
        private final List<DataType> buildTypes;
        private final boolean buildsLeft;
        private final Expression condition;

        Sides(
                PipelineRelation probe,
                Batch build,
                List<DataType> buildTypes,
                boolean buildsLeft,
                Expression condition) {
            this.probe = probe;
            this.build = build;
            this.buildTypes = buildTypes;
            this.buildsLeft = buildsLeft;
            this.condition = condition;
        }

        PipelineRelation join(JoinType joinType) {
            return switch (joinType) {
                case INNER -> probeRows(JoinType.INNER);
                case LEFT -> buildsLeft ? addUnmatchedRows(JoinType.INNER, countMatches()) : probeRows(JoinType.LEFT);
                case RIGHT -> buildsLeft ? probeRows(JoinType.LEFT) : addUnmatchedRows(JoinType.INNER, countMatches());
                case FULL -> addUnmatchedRows(JoinType.LEFT, countMatches());
                case SEMI ->
                    buildsLeft
                            ? PipelineRelation.of(selectBuildRows(countMatches(), count -> count > 0))
                            : probeRows(joinType);
                case ANTI ->
                    buildsLeft
                            ? PipelineRelation.of(selectBuildRows(countMatches(), count -> count == 0))
                            : probeRows(joinType);
                case SINGLE -> {
                    if (!buildsLeft) {
                        yield probeRows(joinType);
                    }
                    long[] matchCounts = countMatches();
                    if (Arrays.stream(matchCounts).anyMatch(count -> count > 1)) {
                        throw BroadcastJoin.createCardinalityError();
                    }
                    yield addUnmatchedRows(JoinType.INNER, matchCounts);
                }
            };
        }

        private PipelineRelation probeRows(JoinType probeType) {
            Batch numberedBuild = Batches.appendRowNumbers(build, 0);
            return probe.mapBranches(branch -> {
                int firstColumn = branch.getColumnCount();
                Pipeline pairs = branch.withOutputs(
                                arrangeSides(branch.outputs(), ColumnMapping.createReferences(buildTypes, firstColumn)))
                        .withOrder(arrangeSides(branch.order(), List.of(getBuildOrder(branch))));
                Pipeline.Step step = new Pipeline.JoinStep(
                        probeType, firstColumn, numberedBuild, pairs.bindExpression(condition, context));
                return (probeType == JoinType.SEMI || probeType == JoinType.ANTI ? branch : pairs).addStep(step);
            });
        }

        /** Returns the number of matches of each build row. No single worker knows it, so it takes a pass of its own. */
        private long[] countMatches() {
            List<Pipeline> branches = new ArrayList<>();
            List<Pipeline> joined = probeRows(JoinType.INNER).branches();
            for (int index = 0; index < joined.size(); index++) {
                Expression buildRow = getBuildOrder(probe.branches().get(index)).value();
                branches.add(joined.get(index).withOutputs(List.of(buildRow)));
            }
            PipelineRelation counts = aggregateExecutor.countRows(
                    new PipelineRelation(branches), ColumnMapping.createReferences(List.of(DataType.BIGINT), 0));
            long[] matchCounts = new long[build.rowCount()];
            runner.readRows(counts, Pipeline::outputs, rows -> {
                long[] buildRows = ((LongVector) rows.getColumn(0)).values();
                for (int row = 0; row < rows.rowCount(); row++) {
                    matchCounts[(int) buildRows[row]] = ((LongVector) rows.getColumn(1)).values()[row];
                }
            });
            return matchCounts;
        }

        private PipelineRelation addUnmatchedRows(JoinType probeType, long[] matchCounts) {
            Pipeline unmatched = selectBuildRows(matchCounts, count -> count == 0);
            List<Expression> nulls = probe.getTypes().stream()
                    .<Expression>map(type -> new Expression.Constant(Value.ofNull(type)))
                    .toList();
            Pipeline extended = unmatched
                    .withOutputs(arrangeSides(nulls, unmatched.outputs()))
                    .withOrder(arrangeSides(probe.getNullOrder(), unmatched.order()));
            return new PipelineRelation(Lists.concatenate(probeRows(probeType).branches(), List.of(extended)));
        }

        /** Returns the build rows whose match count satisfies {@code isSelected}, ordered by their row numbers. */
        private Pipeline selectBuildRows(long[] matchCounts, LongPredicate isSelected) {
            int[] rows = IntStream.range(0, matchCounts.length)
                    .filter(row -> isSelected.test(matchCounts[row]))
                    .toArray();
            return new Pipeline(
                    Source.Local.of(Batches.appendRowNumbers(build, 0).select(rows, rows.length)),
                    List.of(),
                    ColumnMapping.createReferences(buildTypes, 0),
                    List.of(OrderKey.createRowNumber(buildTypes.size())));
        }

        private OrderKey getBuildOrder(Pipeline probeBranch) {
            return OrderKey.createRowNumber(probeBranch.getColumnCount() + buildTypes.size());
        }

        /** Returns the elements of the left side and then those of the right side. */
        private <T> List<T> arrangeSides(List<T> probeElements, List<T> buildElements) {
            return buildsLeft
                    ? Lists.concatenate(buildElements, probeElements)
                    : Lists.concatenate(probeElements, buildElements);
        }
    }
}
