package com.sonmar.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.aggregate.RetractableTable;
import com.sonmar.execution.aggregate.ValueSummary;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.RowRestriction;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.PoolExhaustedException;
import com.sonmar.execution.mirror.ViewMirror;
import com.sonmar.execution.mirror.ViewMirrors;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.scalar.ComparisonOperator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link DerivedPlan} with its inputs at one cut. A step from another cut evaluates the driver's affected partitions at both, and
 * adds the difference to the aggregate's state. See journal/derived-aggregations.md.
 *
 * @param inputs the driver is first
 * @param driverKeyCount the driver's first columns, which are the group keys of its mirror
 */
record DerivedQuery(
        DerivedPlan plan,
        List<MirroredInput> inputs,
        List<Batch> constants,
        int driverKeyCount,
        PipelineRunner runner) {
    /** A table that grows holds its old and its new arrays at once. */
    private static final int TABLE_COPY_COUNT = 2;

    /** How long the ordinary plan answers a panel whose state has exceeded the memory limit of a query. */
    private static final Duration REFUSAL_PERIOD = Duration.ofMinutes(1);

    private static final Expression PLACEHOLDER = new Expression.Parameter(0, DataType.BOOLEAN);

    /** What the states of one panel share. The plan has a placeholder for each moving condition, and for each other moving time. */
    private record StateKey(DerivedPlan plan, List<Long> mirrorIds, List<MirrorReader> readers) {}

    /** What a state is a function of, beside its key. */
    private record StateVersion(
            DerivedPlan plan, List<Expression> movingConditions, List<Integer> versionNumbers, FixedParts fixedParts) {}

    /** A state starts over when one of these changes. {@code shape} has a placeholder for each moving condition. */
    private record FixedParts(DerivedPlan shape, List<MirrorReader> readers, List<HashCode> constantDigests) {}

    /** Guarded by its lock. It has a version only while the table is consistent. */
    private static final class State {
        final ReentrantLock lock = new ReentrantLock();

        @Nullable
        StateVersion version;

        @Nullable
        RetractableTable table;

        volatile long refusalEndNanos = System.nanoTime();
    }

    /**
     * Returns whether the driver may have groups that only the first filters of {@code plan} hide. The moving conditions are evaluated
     * on all groups, and a join's side is read for all of them.
     */
    static boolean canReadHiddenGroups(DerivedPlan plan, EvaluationContext context) {
        MovingTimes times = new MovingTimes(context.nowMicros(), -1);
        return plan.steps().stream().allMatch(step -> step.side() == null)
                && Stream.concat(plan.steps().stream().map(DerivedPlan.Step::predicate), plan.outputs().stream())
                        .noneMatch(expression -> Expressions.anyMatch(
                                expression,
                                node -> ComparisonOperator.find(node) != null
                                        && times.isMoving(node)
                                        && !RowRestriction.isLeakproof(node)));
    }

    /**
     * Returns the keys and the results of the plan's groups, or at least of those within {@code limit}. Throws SQLSTATE 53200 if the
     * query's budget has no room for them or for the state.
     */
    Batch computeResults(ViewMirrors mirrors, FragmentOutput.@Nullable GroupLimit limit) {
        try (MemoryBudget phase = runner.getBudget().createPhase()) {
            DerivedQuery query = new DerivedQuery(plan, inputs, constants, driverKeyCount, runner.withBudget(phase));
            return query.finishStates(query.computeStates(mirrors, limit));
        }
    }

    private Batch finishStates(Batch states) {
        if (ValueSummary.isSupported(plan.aggregation())) {
            return states;
        }
        reserveBytes(TABLE_COPY_COUNT * states.getSizeInBytes());
        GroupTable groups = new GroupTable(
                ColumnMapping.getTypes(plan.aggregation().groupKeys()),
                plan.aggregation().aggregates());
        groups.mergeStates(states);
        return groups.getResults();
    }

    private Batch computeStates(ViewMirrors mirrors, FragmentOutput.@Nullable GroupLimit limit) {
        MovingTimes times = new MovingTimes(runner.getContext().nowMicros(), -1);
        List<Expression> conditions = new ArrayList<>();
        DerivedPlan shape = plan.rewriteExpressions(expression -> replaceConditions(expression, times, conditions));
        List<MirrorReader> readers = Transforms.mapList(inputs, MirroredInput::reader);
        StateKey key = new StateKey(
                shape.rewriteExpressions(expression -> removeTimes(expression, times)),
                Transforms.mapList(inputs, input -> input.version().mirror().getId()),
                Transforms.mapList(
                        readers, reader -> reader.rewriteExpressions(expression -> removeTimes(expression, times))));
        StateVersion version = new StateVersion(
                plan,
                conditions,
                Transforms.mapList(inputs, input -> input.version().number()),
                new FixedParts(
                        shape,
                        readers,
                        Transforms.mapList(
                                constants, rows -> Hashing.sha256().hashBytes(BatchCodec.encodeTransient(rows)))));
        State state = mirrors.getOrCreateState(key, State.class, State::new);
        checkNotRefused(state);
        try {
            state.lock.lockInterruptibly();
        } catch (InterruptedException e) {
            throw Futures.toCancellation(e);
        }
        try {
            checkNotRefused(state);
            Batch states = advanceState(state, version, limit);
            mirrors.recordStateSize(key, state, requireNonNull(state.table).getSizeInBytes());
            return states;
        } catch (SonmarException e) {
            if (e.getState() == SqlState.OUT_OF_MEMORY && !(e instanceof PoolExhaustedException) && !isRefused(state)) {
                state.refusalEndNanos = System.nanoTime() + REFUSAL_PERIOD.toNanos();
                state.version = null;
                state.table = null;
                mirrors.recordStateSize(key, state, 0);
            }
            throw e;
        } finally {
            state.lock.unlock();
        }
    }

    private static boolean isRefused(State state) {
        return System.nanoTime() - state.refusalEndNanos < 0;
    }

    private static void checkNotRefused(State state) {
        if (isRefused(state)) {
            throw SqlState.OUT_OF_MEMORY.toException("the panel's state has exceeded the memory limit of a query");
        }
    }

    private void reserveBytes(long sizeInBytes) {
        runner.getBudget().createReservation().resize(sizeInBytes);
    }

    private Batch advanceState(State state, StateVersion version, FragmentOutput.@Nullable GroupLimit limit) {
        StateVersion previous = state.version;
        RetractableTable table = state.table;
        if (previous != null
                && table != null
                && previous.fixedParts.equals(version.fixedParts)
                && computeDelta(previous, version).orElse(null)
                        instanceof Delta(List<Batch> added, List<Batch> removed)) {
            state.version = null;
            if (table.applyDelta(added, removed)
                    && TABLE_COPY_COUNT * table.getSizeInBytes()
                            <= runner.getBudget().getLimitBytes()
                    && table.computeOriginalStates(limit, this::reserveBytes).orElse(null) instanceof Batch states) {
                state.version = version;
                return states;
            }
        }
        table = createTable(version);
        Batch states = table.computeOriginalStates(limit, this::reserveBytes).orElseThrow();
        state.table = table;
        state.version = version;
        return states;
    }

    private RetractableTable createTable(StateVersion version) {
        RetractableTable table = new RetractableAggregation(plan.aggregation()).createTable();
        MemoryBudget.Reservation memory = runner.getBudget().createReservation();
        evaluateGroups(version, inputs.getFirst().version().filterRows(Expressions.TRUE), states -> {
            table.addStates(states);
            memory.resize(TABLE_COPY_COUNT * table.getSizeInBytes());
        });
        memory.resize(table.getSizeInBytes());
        return table;
    }

    private record Delta(List<Batch> added, List<Batch> removed) {}

    /** Returns nothing if a mirror has dropped the version of {@code previous}, or if starting over evaluates fewer groups. */
    private Optional<Delta> computeDelta(StateVersion previous, StateVersion version) {
        if (previous.versionNumbers.equals(version.versionNumbers)
                && previous.movingConditions.equals(version.movingConditions)) {
            return Optional.of(new Delta(List.of(), List.of()));
        }
        try {
            Batch partitions = projectRows(findAffectedGroups(previous, version), plan.partitionKeys());
            Batch added = findRows(version, 0, plan.partitionKeys(), partitions);
            Batch removed = findRows(previous, 0, plan.partitionKeys(), partitions);
            return removed.rowCount() > inputs.getFirst().version().rowCount() - added.rowCount()
                    ? Optional.empty()
                    : Optional.of(new Delta(collectStates(version, added), collectStates(previous, removed)));
        } catch (ViewMirror.ExpiredVersionException _) {
            return Optional.empty();
        }
    }

    /** Returns the driver's groups that have changed, that match a changed row, or for which a moving condition has another value. */
    private Batch findAffectedGroups(StateVersion previous, StateVersion version) {
        ViewMirror.Version driver = inputs.getFirst().version();
        List<Batch> groups = new ArrayList<>(List.of(driver.findChangedRows(previous.versionNumbers.getFirst())));
        for (DerivedPlan.MirroredSide side : plan.listMirroredSides()) {
            Batch changed = inputs.get(side.inputIndex())
                    .version()
                    .findChangedRows(previous.versionNumbers.get(side.inputIndex()));
            groups.add(driver.findRows(side.driverKeys(), projectRows(changed, side.keys())));
        }
        List<Expression> differences = new ArrayList<>();
        for (int index = 0; index < version.movingConditions.size(); index++) {
            Expression before = previous.movingConditions.get(index);
            Expression after = version.movingConditions.get(index);
            if (!before.equals(after)) {
                differences.add(Expressions.compare("<>", before, after));
                differences.add(Expressions.compare("<>", new Expression.IsNull(before), new Expression.IsNull(after)));
            }
        }
        if (!differences.isEmpty()) {
            groups.add(driver.filterRows(Expressions.or(differences)));
        }
        return Batch.concatenate(driver.mirror().getTypes(), groups);
    }

    /** The reservation also covers the groups that the states add to a table. */
    private List<Batch> collectStates(StateVersion version, Batch groups) {
        List<Batch> batches = new ArrayList<>();
        evaluateGroups(version, groups, states -> {
            reserveBytes(TABLE_COPY_COUNT * states.getSizeInBytes());
            batches.add(states);
        });
        return batches;
    }

    /** Passes to {@code output}, one batch at a time, the retractable states to which the driver's {@code groups} contribute at {@code version}. */
    private void evaluateGroups(StateVersion version, Batch groups, Consumer<Batch> output) {
        if (groups.rowCount() == 0) {
            return;
        }
        reserveBytes(groups.getSizeInBytes());
        Pipeline pipeline = inputs.getFirst().readGroups(groups, runner);
        List<Expression> columns = new ArrayList<>(pipeline.outputs());
        for (DerivedPlan.Step step : version.plan.steps()) {
            if (step.side() instanceof DerivedPlan.Side side) {
                int firstColumn = pipeline.getColumnCount();
                columns.addAll(ColumnMapping.createReferences(side.types(), firstColumn));
                pipeline = pipeline.addStep(new Pipeline.JoinStep(
                        step.joinType(),
                        firstColumn,
                        readSide(version, side, groups),
                        Expressions.substituteColumns(step.predicate(), columns)));
            } else {
                pipeline = pipeline.addStep(
                        new Pipeline.FilterStep(Expressions.substituteColumns(step.predicate(), columns)));
            }
        }
        List<Expression> outputs = Plans.rewriteAll(
                version.plan.outputs(), expression -> Expressions.substituteColumns(expression, columns));
        boolean readsStates = outputs.size() > plan.rollup().getColumnCount();
        Object lock = new Object();
        runner.readRows(PipelineRelation.of(pipeline), _ -> outputs, rows -> {
            Batch states = plan.rollup()
                    .computeStates(
                            rows,
                            readsStates
                                    ? selectGroups(
                                            groups, (LongVector) rows.columns().getLast())
                                    : groups);
            synchronized (lock) {
                output.accept(states);
            }
        });
    }

    private Batch readSide(StateVersion version, DerivedPlan.Side side, Batch driverGroups) {
        return switch (side) {
            case DerivedPlan.ConstantSide constant -> constants.get(constant.batchIndex());
            case DerivedPlan.MirroredSide(
                    int input,
                    List<DataType> _,
                    List<Expression> driverKeys,
                    List<Expression> keys) ->
                inputs.get(input)
                        .readRows(findRows(version, input, keys, projectRows(driverGroups, driverKeys)), runner);
        };
    }

    private Batch findRows(StateVersion version, int input, List<Expression> keys, Batch values) {
        return inputs.get(input).version().mirror().findRows(version.versionNumbers.get(input), keys, values);
    }

    private Batch projectRows(Batch rows, List<Expression> expressions) {
        return new Projection(expressions, runner.getContext()).evaluate(rows);
    }

    private static Batch selectGroups(Batch groups, LongVector indexes) {
        int[] rows = new int[indexes.size()];
        Arrays.setAll(rows, row -> (int) indexes.values()[row]);
        return groups.select(rows, rows.length);
    }

    /** Moves to {@code conditions} each comparison that has a moving time and reads only the driver's group keys. */
    private Expression replaceConditions(Expression expression, MovingTimes times, List<Expression> conditions) {
        if (!times.isMoving(expression)) {
            return expression;
        }
        if (ComparisonOperator.find(expression) != null && ColumnMapping.readsOnly(expression, 0, driverKeyCount)) {
            conditions.add(expression);
            return PLACEHOLDER;
        }
        return Expressions.withChildren(
                expression,
                Plans.rewriteAll(
                        Expressions.getChildren(expression), child -> replaceConditions(child, times, conditions)));
    }

    private static Expression removeTimes(Expression expression, MovingTimes times) {
        return Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Constant && times.isMoving(node)
                        ? new Expression.Parameter(1, node.type())
                        : node);
    }
}
