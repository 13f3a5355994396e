package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An accumulator with one {@link GroupState} per group. The state column is bytea, and NULL for a group without values. */
final class GroupStateAccumulator implements Accumulator {
    private static final int MIN_RANGE_LENGTH = 8;
    private static final int MIN_FLUSHED_ROW_COUNT = 1 << 17;
    private static final int MAX_PENDING_ROW_COUNT = 1 << 20;

    /** Each flush misses the cache a few times for each group that has values. */
    private static final long FLUSHED_ROWS_PER_GROUP = 10;

    /** Includes what the row will add to a state. */
    private static final long PENDING_ROW_BYTES = 32;

    private static final long NEW_STATE_BYTES = 192;

    private final Supplier<GroupState> stateFactory;
    private final Value emptyResult;
    private final DataType originalStateType;
    private final PendingValues pending = new PendingValues();
    private @Nullable GroupState[] states = {};
    private int createdStateCount;
    private UnaryOperator<Vector> inputConversion = UnaryOperator.identity();
    private int groupCount;
    private long stateBytes;

    /** {@code emptyResult} is the result of a group without values, and gives the result type. */
    GroupStateAccumulator(Supplier<GroupState> stateFactory, Value emptyResult) {
        this(stateFactory, emptyResult, DataType.BYTEA);
    }

    /** {@code originalStateType} is the type that {@link GroupState#appendOriginalState} appends. */
    GroupStateAccumulator(Supplier<GroupState> stateFactory, Value emptyResult, DataType originalStateType) {
        this.originalStateType = originalStateType;
        this.stateFactory = stateFactory;
        this.emptyResult = emptyResult;
    }

    /** Makes the states receive the results of {@code conversion} instead of the values, and returns this accumulator. */
    GroupStateAccumulator setInputConversion(UnaryOperator<Vector> conversion) {
        inputConversion = conversion;
        return this;
    }

    @Override
    public void setGroupCount(int groupCount) {
        this.groupCount = groupCount;
        if (groupCount > states.length) {
            states = Arrays.copyOf(states, Accumulator.growLength(states.length, groupCount));
        }
    }

    @Override
    public void addValues(RowGroups rowGroups, Vector input) {
        Vector values = inputConversion.apply(input);
        if (rowGroups.partitionValues(values, this::addRange)) {
            return;
        }
        int[] groups = rowGroups.getGroups();
        if (!PendingValues.isSupported(values)) {
            for (int row = 0; row < values.size(); row++) {
                addRange(groups[row], values, row, row + 1);
            }
            return;
        }
        if (pending.getRowCount() + values.size()
                > Math.clamp(FLUSHED_ROWS_PER_GROUP * groupCount, MIN_FLUSHED_ROW_COUNT, MAX_PENDING_ROW_COUNT)) {
            flushPendingValues();
        }
        pending.addValues(groups, values);
    }

    void updateState(int group, Consumer<GroupState> update) {
        GroupState state = getOrCreateState(group);
        long previousBytes = state.getSizeInBytes();
        update.accept(state);
        stateBytes += state.getSizeInBytes() - previousBytes;
    }

    private void flushPendingValues() {
        if (pending.getRowCount() > 0) {
            SharedArrays.runScoped(() -> pending.flushValues(groupCount, this::addRange));
        }
    }

    private void addRange(int group, Vector values, int start, int end) {
        GroupState state = getOrCreateState(group);
        long previousBytes = state.getSizeInBytes();
        for (int partStart = start; partStart < end; partStart += Batch.TARGET_ROW_COUNT) {
            int partEnd = Math.min(end, partStart + Batch.TARGET_ROW_COUNT);
            if (partEnd - partStart < MIN_RANGE_LENGTH || !state.tryAddRange(values, partStart, partEnd)) {
                for (int row = partStart; row < partEnd; row++) {
                    state.addValue(values, row);
                }
            }
        }
        stateBytes += state.getSizeInBytes() - previousBytes;
    }

    @Override
    public void addWeightedValues(int[] groups, Vector values, long[] weights) {
        for (int row = 0; row < values.size(); row++) {
            if (!values.isNull(row)) {
                int index = row;
                updateState(groups[row], state -> state.addWeightedValue(values, index, weights[index]));
            }
        }
    }

    @Override
    public void mergeStates(int[] groups, Batch batch, int firstColumn) {
        combineStates(groups, batch, firstColumn, GroupState::mergeState);
    }

    @Override
    public void subtractStates(int[] groups, Batch batch, int firstColumn) {
        combineStates(groups, batch, firstColumn, GroupState::subtractState);
    }

    private void combineStates(
            int[] groups, Batch batch, int firstColumn, BiConsumer<GroupState, ByteBuffer> operation) {
        flushPendingValues();
        BinaryVector encoded = (BinaryVector) batch.getColumn(firstColumn);
        ByteBuffer input = ByteBuffer.wrap(encoded.data());
        for (int row = 0; row < encoded.size(); row++) {
            if (!encoded.isNull(row)) {
                GroupState state = getOrCreateState(groups[row]);
                long previousBytes = state.getSizeInBytes();
                operation.accept(state, input.limit(encoded.getEnd(row)).position(encoded.getStart(row)));
                if (state.isEmpty()) {
                    states[groups[row]] = null;
                    stateBytes -= previousBytes;
                } else {
                    stateBytes += state.getSizeInBytes() - previousBytes;
                }
            }
        }
    }

    @Override
    public List<DataType> getStateTypes() {
        return List.of(DataType.BYTEA);
    }

    @Override
    public List<Vector> getStates() {
        return selectStates(IntStream.range(0, groupCount).toArray());
    }

    @Override
    public List<Vector> selectStates(int[] groups) {
        flushPendingValues();
        VectorBuilder encoded = new VectorBuilder(DataType.BYTEA, groups.length);
        StateWriter writer = new StateWriter();
        for (int group : groups) {
            GroupState state = states[group];
            if (state == null) {
                encoded.appendNull();
            } else {
                writer.appendState(state, encoded);
            }
        }
        return List.of(encoded.build());
    }

    @Override
    public @Nullable List<Vector> computeOriginalStates(int[] groups) {
        flushPendingValues();
        VectorBuilder originals = new VectorBuilder(originalStateType, groups.length);
        for (int group : groups) {
            GroupState state = states[group];
            if (state == null) {
                originals.appendNull();
            } else if (state.isKnown()) {
                state.appendOriginalState(originals);
            } else {
                return null;
            }
        }
        return List.of(originals.build());
    }

    @Override
    public Vector getResults() {
        flushPendingValues();
        VectorBuilder results = new VectorBuilder(emptyResult.type(), groupCount);
        for (int group = 0; group < groupCount; group++) {
            GroupState state = states[group];
            results.appendObject(state == null ? emptyResult.object() : state.getResult());
        }
        return results.build();
    }

    @Override
    public long getSizeInBytes() {
        return (long) Long.BYTES * states.length
                + stateBytes
                + PENDING_ROW_BYTES * pending.getRowCount()
                + NEW_STATE_BYTES * Math.clamp((long) groupCount - createdStateCount, 0, pending.getRowCount());
    }

    private GroupState getOrCreateState(int group) {
        GroupState state = states[group];
        if (state == null) {
            state = stateFactory.get();
            createdStateCount++;
            states[group] = state;
            stateBytes += state.getSizeInBytes();
        }
        return state;
    }
}
