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
    private static final int MAX_PENDING_ROW_COUNT = 1 << 17;

    /** Includes what the row will add to a state. */
    private static final long PENDING_ROW_BYTES = 32;

    private static final long NEW_STATE_BYTES = 192;

    /** With so many groups, most have few rows and rarely change. Their encoded state is one object, and a fraction of the size. */
    private static final int MIN_COMPACT_GROUP_COUNT = 1 << 11;

    private static final int MAX_ENCODED_BYTES = 256;
    private static final int ARRAY_HEADER_BYTES = 16;

    private final Supplier<GroupState> stateFactory;
    private final Value emptyResult;
    private final DataType originalStateType;
    private final PendingValues pending = new PendingValues();
    /** Each is a {@link GroupState}, or the bytes that one has written. */
    private @Nullable Object[] states = {};

    private boolean prefersCompactStates;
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
        if (pending.getRowCount() + values.size() > MAX_PENDING_ROW_COUNT) {
            flushPendingValues();
        }
        pending.addValues(groups, values);
    }

    @Override
    public void preferCompactStates() {
        prefersCompactStates = true;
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
        combineStates(groups, batch, firstColumn, false);
    }

    @Override
    public void subtractStates(int[] groups, Batch batch, int firstColumn) {
        combineStates(groups, batch, firstColumn, true);
    }

    private void combineStates(
            int[] groups, Batch batch, int firstColumn, boolean isRemoval) {
        flushPendingValues();
        BinaryVector encoded = (BinaryVector) batch.getColumn(firstColumn);
        ByteBuffer input = ByteBuffer.wrap(encoded.data());
        boolean isCompact = prefersCompactStates && groupCount >= MIN_COMPACT_GROUP_COUNT;
        for (int row = 0; row < encoded.size(); row++) {
            if (encoded.isNull(row)) {
                continue;
            }
            int group = groups[row];
            Object previous = states[group];
            input.limit(encoded.getEnd(row)).position(encoded.getStart(row));
            stateBytes -= measureState(previous);
            createdStateCount += previous == null ? 1 : 0;
            states[group] = isCompact && previous == null && !isRemoval && input.remaining() <= MAX_ENCODED_BYTES
                    ? Arrays.copyOfRange(encoded.data(), input.position(), input.limit())
                    : combineState(previous, input, isRemoval);
            stateBytes += measureState(states[group]);
        }
    }

    /** Returns the new element of {@link #states}. An encoded state stays encoded while it is small. */
    private @Nullable Object combineState(@Nullable Object previous, ByteBuffer input, boolean isRemoval) {
        GroupState state = decodeState(previous);
        if (isRemoval) {
            state.subtractState(input);
        } else {
            state.mergeState(input);
        }
        if (state.isEmpty()) {
            return null;
        }
        return previous instanceof byte[] && state.encodeState() instanceof byte[] bytes && bytes.length <= MAX_ENCODED_BYTES
                ? bytes
                : state;
    }

    /** Returns {@code stored} itself unless it is encoded or null. */
    private GroupState decodeState(@Nullable Object stored) {
        if (stored instanceof GroupState state) {
            return state;
        }
        GroupState state = stateFactory.get();
        if (stored instanceof byte[] bytes) {
            state.mergeState(ByteBuffer.wrap(bytes));
        }
        return state;
    }

    private static long measureState(@Nullable Object stored) {
        return switch (stored) {
            case GroupState state -> state.getSizeInBytes();
            case byte[] bytes -> ARRAY_HEADER_BYTES + bytes.length;
            case null, default -> 0;
        };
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
        for (int group : groups) {
            switch (states[group]) {
                case GroupState state -> state.appendState(encoded);
                case byte[] bytes -> encoded.appendBytes(bytes, 0, bytes.length);
                case null, default -> encoded.appendNull();
            }
        }
        return List.of(encoded.build());
    }

    @Override
    public @Nullable List<Vector> computeOriginalStates(int[] groups) {
        flushPendingValues();
        VectorBuilder originals = new VectorBuilder(originalStateType, groups.length);
        for (int group : groups) {
            GroupState state = states[group] == null ? null : decodeState(states[group]);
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
            results.appendObject(states[group] == null ? emptyResult.object() : decodeState(states[group]).getResult());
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
        Object stored = states[group];
        if (stored instanceof GroupState existing) {
            return existing;
        }
        GroupState state = decodeState(stored);
        createdStateCount += stored == null ? 1 : 0;
        states[group] = state;
        stateBytes += state.getSizeInBytes() - measureState(stored);
        return state;
    }
}
