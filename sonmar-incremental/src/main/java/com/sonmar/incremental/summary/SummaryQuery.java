package com.sonmar.incremental.summary;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.aggregate.AggregateFunction;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.aggregate.StoredStates;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.plan.CubePlanner;
import com.sonmar.incremental.plan.FlatFragment;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregating fragment that summaries can answer.
 *
 * @param definition the least that such a summary has
 * @param times the only times whose rows can contribute
 */
public record SummaryQuery(Fragment fragment, CubePlan plan, SummaryDefinition definition, TimeRanges times) {
    /** A step expression is evaluated for each minute, so it uses summaries only this far from the present. */
    private static final long MAX_STEP_PAST_MICROS = 12 * 366 * SummaryTimes.DAY;

    private static final long MAX_STEP_FUTURE_MICROS = 366 * SummaryTimes.DAY;

    /** The measure of each stored call. The state of an average is that of the sum, and all dispersions have one state. */
    private static final Map<String, String> STORED_FUNCTIONS = ImmutableMap.<String, String>builder()
            .putAll(Maps.toMap(List.of("count", "min", "max"), function -> function))
            .putAll(Maps.toMap(List.of("sum", "avg", "counted_sum"), _ -> "sum"))
            .putAll(Maps.toMap(
                    List.of("var_samp", "var_pop", "stddev_samp", "stddev_pop", "counted_variance"), _ -> "var_samp"))
            .buildOrThrow();

    private static final List<String> EXTREMUMS = List.of("min", "max");

    /** Returns nothing unless the fragment aggregates columns and {@link Formulas}, by columns and minutes. A keyed table's states must subtract. */
    public static Optional<SummaryQuery> analyze(Fragment fragment) {
        TableDefinition table = fragment.table();
        FlatFragment flat = TimeColumn.hasMicroseconds(table) ? FlatFragment.flatten(fragment) : null;
        CubePlan plan = flat == null
                        || !flat.aggregates().stream()
                                .allMatch(call -> !call.distinct()
                                        && STORED_FUNCTIONS.containsKey(StoredStates.listStoredCalls(call)
                                                .getFirst()
                                                .function()))
                ? null
                : catchDataError(() -> CubePlanner.planCells(flat));
        if (plan == null) {
            return Optional.empty();
        }
        CubeDefinition cube = plan.cube();
        // A view needs the plain form of the counted state, whichever form this fragment has.
        List<Optional<SummaryDefinition.Measure>> measures = cube.aggregates().stream()
                .flatMap(call -> Stream.concat(
                        Stream.of(call),
                        StoredStates.listStoredCalls(RetractableAggregation.makeRetractable(call)).stream()
                                .skip(1)))
                .map(call -> findMeasure(call, table, cube))
                .toList();
        if (measures.stream()
                .anyMatch(measure -> measure.isEmpty()
                        || (table.isKeyed() && EXTREMUMS.contains(measure.get().function())))) {
            return Optional.empty();
        }
        return Optional.of(new SummaryQuery(
                fragment,
                plan,
                SummaryDefinition.create(
                        cube.dimensions().stream().map(column -> getField(column, table, cube)),
                        Stream.concat(
                                Stream.of(SummaryDefinition.Measure.ROW_COUNT),
                                measures.stream().flatMap(Optional::stream))),
                TimeColumn.toRanges(table, fragment.bounds()).intersect(TimeColumn.getDomain(table))));
    }

    /** Returns a query whose reads have no cells of {@code excludedTimes}. */
    public SummaryQuery excludeTimes(TimeRanges excludedTimes) {
        return new SummaryQuery(fragment, plan, definition, times.subtract(excludedTimes));
    }

    /** Returns the read of the summary in {@code index} that covers the most times with the fewest cells. */
    public Optional<SummaryRead> planRead(SummaryIndex index) {
        List<Summary> candidates = listCandidates(index);
        TimeRanges occupied = findOccupiedTimes(candidates);
        MixedBuckets mixed =
                occupied.isEmpty() ? null : catchDataError(() -> new MixedBuckets(plan, occupied, fragment.context()));
        return mixed == null
                ? Optional.empty()
                : candidates.stream()
                        .map(summary -> coverTimes(
                                summary, occupied.intersect(SummaryTimes.findValidTimes(index, summary)), mixed))
                        .filter(read -> read.countCells() > 0)
                        .min(Comparator.comparingLong(
                                        (SummaryRead read) -> -read.times().getLength())
                                .thenComparingLong(SummaryRead::countCells));
    }

    /** Returns the supported times that the most complete summary with buckets up to {@code maxBucketMicros} lacks. */
    public TimeRanges findMissingTimes(SummaryIndex index, long maxBucketMicros) {
        TimeRanges supported = times.intersect(SummaryTimes.SUPPORTED);
        return listCandidates(index).stream()
                .filter(summary -> summary.grains().getFirst().bucketMicros() <= maxBucketMicros)
                .map(summary -> supported.subtract(SummaryTimes.findValidTimes(index, summary)))
                .min(Comparator.comparingLong(TimeRanges::getLength))
                .orElse(supported);
    }

    /** Returns the longer of an hour and a minute whose buckets serve most of the bounded {@code sample} of the times, or 0. */
    public long findMaxBucketMicros(TimeRanges sample) {
        return findBucketMicros(sample, sample.getLength() / 5 * 4);
    }

    /** Returns an hour if its buckets serve all of {@code sample}, and otherwise a minute. */
    public long findMinBucketMicros(TimeRanges sample) {
        return Math.max(SummaryTimes.MINUTE, findBucketMicros(sample, sample.getLength()));
    }

    private long findBucketMicros(TimeRanges sample, long minServedLength) {
        MixedBuckets mixed = catchDataError(() -> new MixedBuckets(plan, sample, fragment.context()));
        return mixed == null
                ? 0
                : LongStream.of(SummaryTimes.HOUR, SummaryTimes.MINUTE)
                        .filter(length -> SummaryTimes.alignInward(sample, length)
                                        .subtract(mixed.getTimes(length))
                                        .getLength()
                                >= minServedLength)
                        .findFirst()
                        .orElse(0);
    }

    private List<Summary> listCandidates(SummaryIndex index) {
        return index.summaries().stream()
                .filter(summary -> summary.definition().includes(definition)
                        && summary.definition().matchesTable(fragment.table()))
                .toList();
    }

    /** Returns the fragment's times in the days for which some candidate may have cells. */
    private TimeRanges findOccupiedTimes(List<Summary> candidates) {
        TimeRanges occupied = SummaryTimes.fromRanges(candidates.stream()
                        .flatMap(summary -> summary.grains().getLast().listBounds())
                        .map(bounds -> new IntegerRange(bounds.min(), bounds.max() + SummaryTimes.DAY - 1))
                        .toList())
                .intersect(times);
        long now = fragment.context().nowMicros();
        return plan.timeSteps().isEmpty()
                ? occupied
                : occupied.intersect(TimeRanges.of(now - MAX_STEP_PAST_MICROS, now + MAX_STEP_FUTURE_MICROS));
    }

    /** Uses the longest buckets first. */
    private SummaryRead coverTimes(Summary summary, TimeRanges validTimes, MixedBuckets mixed) {
        CellLayout layout = new CellLayout(fragment.table(), summary.definition());
        List<SummaryRead.Part> parts = new ArrayList<>();
        TimeRanges remaining = validTimes;
        for (Summary.Grain grain : summary.grains().reversed()) {
            TimeRanges buckets = SummaryTimes.alignInward(remaining, grain.bucketMicros())
                    .subtract(mixed.getTimes(grain.bucketMicros()));
            remaining = remaining.subtract(buckets);
            if (!buckets.isEmpty()) {
                parts.add(new SummaryRead.Part(
                        buckets,
                        new Summary.Grain(
                                grain.bucketMicros(),
                                SummaryTimes.selectFiles(grain.files(), buckets),
                                SummaryTimes.selectPages(grain.pages(), buckets))));
            }
        }
        return new SummaryRead(this, layout, validTimes.subtract(remaining), parts);
    }

    /** Returns the cell columns that stand for the columns of the plan's cube: its time, dimensions and states. */
    List<Expression> mapCubeColumns(CellLayout layout) {
        TableDefinition table = fragment.table();
        CubeDefinition cube = plan.cube();
        List<Expression> columns = new ArrayList<>(List.of(new Expression.ColumnReference(
                0, layout.listKeys(false).getFirst().type())));
        cube.dimensions()
                .forEach(column -> columns.add(new Expression.ColumnReference(
                        layout.findDimensionColumn(getField(column, table, cube)), column.type())));
        cube.aggregates()
                .forEach(call -> columns.addAll(
                        layout.listStateColumns(findMeasure(call, table, cube).orElseThrow())));
        return columns;
    }

    private static Optional<SummaryDefinition.Measure> findMeasure(
            AggregateCall call, TableDefinition table, CubeDefinition cube) {
        AggregateFunction function = AggregateFunction.forCall(call);
        Expression argument = Iterables.getFirst(call.arguments(), Expressions.TRUE);
        if (function == AggregateFunction.COUNT
                && (argument instanceof Expression.Constant
                        || (argument instanceof Expression.ColumnReference
                                && !getColumn(argument, table, cube).nullable()))) {
            return Optional.of(SummaryDefinition.Measure.ROW_COUNT);
        }
        String stored = requireNonNull(STORED_FUNCTIONS.get(call.function()));
        if (argument instanceof Expression.ColumnReference) {
            return Optional.of(new SummaryDefinition.Measure(stored, getField(argument, table, cube), null));
        }
        return Optional.of(argument)
                .filter(Formulas::isSupported)
                .map(_ -> new SummaryDefinition.Measure(
                        stored, null, Formulas.toFormula(argument, column -> getField(column, table, cube))));
    }

    private static SummaryDefinition.Field getField(Expression column, TableDefinition table, CubeDefinition cube) {
        return SummaryDefinition.Field.of(getColumn(column, table, cube));
    }

    private static Column getColumn(Expression column, TableDefinition table, CubeDefinition cube) {
        return table.columns().get(cube.columns().get(((Expression.ColumnReference) column).index()));
    }

    /** Planning evaluates expressions on values that no row may have. A scan then gives the answer, or the query's own error. */
    private static <T> @Nullable T catchDataError(Supplier<@Nullable T> planner) {
        try {
            return planner.get();
        } catch (SonmarException e) {
            if (CacheOutcome.forFailure(e) != CacheOutcome.EVALUATION_ERROR) {
                throw e;
            }
            return null;
        }
    }
}
