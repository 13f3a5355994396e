package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.batch.RowCodes;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.UnboxedDecimals;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The number of decimals of each display scale in each group. A group's state is a bytea of pairs of scale and count. */
final class ScaleCounts {
    /** Each lower scale that occurs has an array. There are too many higher scales for that. */
    private static final int DENSE_SCALE_COUNT = 32;

    private static final int MAX_PAIR_BYTES = Short.BYTES + GroupState.MAX_COUNT_BYTES;
    private static final long SPARSE_ENTRY_BYTES = 80;

    private final long[][] denseCounts = new long[DENSE_SCALE_COUNT][];

    /** By group, in the key's high half, and scale. No count is 0. */
    private final NavigableMap<Long, Long> sparseCounts = new TreeMap<>();

    /** A bit for each element of {@link #denseCounts} that is allocated. */
    private int denseScaleBits;

    private int groupCount;
    private int capacity;

    void setGroupCount(int groupCount) {
        this.groupCount = groupCount;
        if (groupCount > capacity) {
            capacity = Accumulator.growLength(capacity, groupCount);
            for (int bits = denseScaleBits; bits != 0; bits &= bits - 1) {
                int scale = Integer.numberOfTrailingZeros(bits);
                denseCounts[scale] = Arrays.copyOf(denseCounts[scale], capacity);
            }
        }
    }

    void addValues(RowGroups rowGroups, Vector values) {
        if (ObjectVector.getDecimals(values) instanceof ObjectVector.Decimals decimals && isDense(decimals.scale())) {
            rowGroups.addCounts(getDenseCounts(decimals.scale()));
            return;
        }
        long[] scales = ObjectVector.getUnboxed(values) instanceof UnboxedDecimals decimals
                ? decimals.expandDisplayScales(SharedArrays.getPool())
                : Arrays.stream(((ObjectVector) values).values(), 0, values.size())
                        .mapToLong(value -> ((BigDecimal) value).scale())
                        .toArray();
        LongVector column = new LongVector(scales, null, values.size());
        if (values.size() > 0
                && RowCodes.findOffsets(column, DENSE_SCALE_COUNT) instanceof RowCodes offsets
                && rowGroups.countPairs(
                        offsets,
                        (group, offset, count) ->
                                addCount(group, (int) scales[0] - offsets.codes()[0] + offset, count))) {
            return;
        }
        int[] groups = rowGroups.getGroups();
        for (int row = 0; row < rowGroups.getRowCount(); row++) {
            addCount(groups[row], (int) scales[row], 1);
        }
    }

    void addWeightedValues(int[] groups, Vector values, long[] weights) {
        for (int row = 0; row < values.size(); row++) {
            if (values.getObject(row) instanceof BigDecimal value) {
                addCount(groups[row], value.scale(), weights[row]);
            }
        }
    }

    void addStates(int[] groups, Vector states, int sign) {
        BinaryVector encoded = (BinaryVector) states;
        ByteBuffer input = ByteBuffer.wrap(encoded.data());
        for (int row = 0; row < encoded.size(); row++) {
            input.limit(encoded.getEnd(row)).position(encoded.getStart(row));
            while (input.hasRemaining() && !encoded.isNull(row)) {
                addCount(groups[row], input.getShort(), sign * GroupState.readCount(input));
            }
        }
    }

    Vector getStates() {
        return selectStates(IntStream.range(0, groupCount).toArray());
    }

    Vector selectStates(int[] groups) {
        VectorBuilder states = new VectorBuilder(DataType.BYTEA, groups.length);
        ByteBuffer state =
                ByteBuffer.allocate(MAX_PAIR_BYTES * (Integer.bitCount(denseScaleBits) + sparseCounts.size()));
        for (int group : groups) {
            state.clear();
            for (int bits = denseScaleBits; bits != 0; bits &= bits - 1) {
                int scale = Integer.numberOfTrailingZeros(bits);
                if (denseCounts[scale][group] != 0) {
                    GroupState.writeCount(state.putShort((short) scale), denseCounts[scale][group]);
                }
            }
            if (!sparseCounts.isEmpty()) {
                getSparseCounts(group)
                        .forEach((key, count) -> GroupState.writeCount(state.putShort(key.shortValue()), count));
            }
            states.appendBytes(state.array(), 0, state.position());
        }
        return states.build();
    }

    /** Returns NULL for a group without values. */
    LongVector findMaxScales(int[] groups) {
        VectorBuilder scales = new VectorBuilder(DataType.BIGINT, groups.length);
        for (int group : groups) {
            long maxScale = -1;
            for (int bits = denseScaleBits; bits != 0; bits &= bits - 1) {
                int scale = Integer.numberOfTrailingZeros(bits);
                maxScale = denseCounts[scale][group] == 0 ? maxScale : scale;
            }
            if (!sparseCounts.isEmpty() && !getSparseCounts(group).isEmpty()) {
                maxScale = getSparseCounts(group).lastKey().intValue();
            }
            scales.appendObject(maxScale < 0 ? null : maxScale);
        }
        return (LongVector) scales.build();
    }

    long getSizeInBytes() {
        return (long) Long.BYTES * capacity * Integer.bitCount(denseScaleBits)
                + SPARSE_ENTRY_BYTES * sparseCounts.size();
    }

    private void addCount(int group, int scale, long count) {
        if (isDense(scale)) {
            getDenseCounts(scale)[group] += count;
        } else {
            sparseCounts.merge(
                    toKey(group, scale),
                    count,
                    (previous, addend) -> previous + addend == 0 ? null : previous + addend);
        }
    }

    private long[] getDenseCounts(int scale) {
        if ((denseScaleBits >>> scale & 1) == 0) {
            denseScaleBits |= 1 << scale;
            denseCounts[scale] = new long[capacity];
        }
        return denseCounts[scale];
    }

    private NavigableMap<Long, Long> getSparseCounts(int group) {
        return sparseCounts.subMap(toKey(group, 0), true, toKey(group + 1, 0), false);
    }

    private static long toKey(int group, int scale) {
        return (long) group << Integer.SIZE | scale;
    }

    private static boolean isDense(int scale) {
        return scale < DENSE_SCALE_COUNT;
    }
}
