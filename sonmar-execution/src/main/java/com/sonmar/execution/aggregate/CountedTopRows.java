package com.sonmar.execution.aggregate;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.ByteArrayDataOutput;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.execution.window.RankLimit.Ranking;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The state of {@link TopRows} for one group. Like {@link CountedLongExtremum}, it counts each row before a threshold, and all
 * others together. The threshold never separates peers. The result is unknown while too few rows precede it.
 */
final class CountedTopRows implements GroupState {
    private static final long FIXED_BYTES = 96;
    private static final long ROW_BYTES = 40;
    private static final byte[] NO_ROW = {};

    private final TopRows function;

    /** Ascending, so the best row is first. */
    private byte[][] rows = new byte[1][];

    private long[] counts = new long[1];
    private int size;
    private long rowBytes;

    /** The size after the threshold last had a chance to fall. */
    private int trimmedSize;

    /** The number of rows from {@link #threshold} on, which is null while there are none. */
    private long omittedCount;

    private byte @Nullable [] threshold;

    CountedTopRows(TopRows function) {
        this.function = function;
    }

    /** Passes each row of a result, with its count, to {@code consumer}. */
    static void readRows(ByteBuffer input, ObjLongConsumer<byte[]> consumer) {
        checkArgument(GroupState.readCount(input) == 0, "a result of top rows has omitted rows");
        readCounts(input, consumer);
    }

    @Override
    public void addValue(Vector values, int row) {
        throw new UnsupportedOperationException("top rows are added by TopRows.addRows");
    }

    /** Counts a row and returns true if its first values, which are in {@code prefix}, place it beyond the threshold. */
    boolean tryOmitRow(OrderedBytes prefix) {
        boolean isOmitted = threshold != null && prefix.compareWithPrefix(threshold) > 0;
        omittedCount += isOmitted ? 1 : 0;
        return isOmitted;
    }

    void addCount(byte[] row, long count) {
        if (isOmitted(row)) {
            omittedCount += count;
            return;
        }
        int index = Arrays.binarySearch(rows, 0, size, row, Arrays::compareUnsigned);
        if (index >= 0) {
            counts[index] += count;
            if (counts[index] == 0) {
                removeRow(index);
            }
            return;
        }
        insertRow(~index, row, count);
        if (size >= 2 * Math.max(function.keptRank(), trimmedSize)) {
            int end = findEnd(function.keptRank());
            if (end < size) {
                lowerThreshold(Arrays.copyOf(rows[end], getPeerLength(rows[end])));
            }
            trimmedSize = size;
        }
    }

    @Override
    public void mergeState(ByteBuffer input) {
        addState(input, 1);
    }

    @Override
    public void subtractState(ByteBuffer input) {
        addState(input, -1);
        trimmedSize = Math.min(trimmedSize, size);
        if (omittedCount == 0) {
            threshold = null;
        }
    }

    @Override
    public boolean isEmpty() {
        return size == 0 && omittedCount == 0;
    }

    @Override
    public boolean isKnown() {
        return omittedCount == 0 || findEnd(function.limit().maxRank()) <= size;
    }

    @Override
    public void writeState(ByteArrayDataOutput output) {
        output.write(encodeRows(size, threshold));
    }

    @Override
    public void appendOriginalState(VectorBuilder states) {
        states.appendObject(getResult());
    }

    @Override
    public Object getResult() {
        return new ByteString(encodeRows(Math.min(size, findEnd(function.limit().maxRank())), null));
    }

    @Override
    public long getSizeInBytes() {
        return FIXED_BYTES + rowBytes + (threshold == null ? 0 : threshold.length);
    }

    /** Returns the index of the first row beyond {@code maxRank}, or {@code size + 1} if a further row could be within it. */
    private int findEnd(long maxRank) {
        boolean isDense = function.limit().ranking() == Ranking.DENSE_RANK;
        long rank = 1;
        for (int index = 0; index < size; index++) {
            boolean isPeer = index > 0 && arePeers(rows[index - 1], rows[index]);
            if (!isPeer && rank > maxRank) {
                return index;
            }
            rank += isDense ? (isPeer ? 0 : 1) : counts[index];
        }
        return rank > maxRank ? size : size + 1;
    }

    private void addState(ByteBuffer input, int sign) {
        long otherOmittedCount = GroupState.readCount(input);
        if (otherOmittedCount != 0) {
            lowerThreshold(readBytes(input));
            omittedCount += sign * otherOmittedCount;
        }
        readCounts(input, (row, count) -> addCount(row, sign * count));
    }

    private boolean isOmitted(byte[] row) {
        return threshold != null && Arrays.compareUnsigned(row, threshold) >= 0;
    }

    private void lowerThreshold(byte[] prefix) {
        threshold = isOmitted(prefix) ? threshold : prefix;
        while (size > 0 && isOmitted(rows[size - 1])) {
            omittedCount += counts[size - 1];
            removeRow(size - 1);
        }
    }

    private void insertRow(int index, byte[] row, long count) {
        if (size == rows.length) {
            rows = Arrays.copyOf(rows, 2 * size);
            counts = Arrays.copyOf(counts, 2 * size);
        }
        System.arraycopy(rows, index, rows, index + 1, size - index);
        System.arraycopy(counts, index, counts, index + 1, size - index);
        rows[index] = row;
        counts[index] = count;
        size++;
        rowBytes += ROW_BYTES + row.length;
    }

    private void removeRow(int index) {
        rowBytes -= ROW_BYTES + rows[index].length;
        size--;
        System.arraycopy(rows, index + 1, rows, index, size - index);
        System.arraycopy(counts, index + 1, counts, index, size - index);
        rows[size] = NO_ROW;
    }

    /** Without {@code writtenThreshold}, the result has no omitted rows. */
    private byte[] encodeRows(int end, byte @Nullable [] writtenThreshold) {
        ByteBuffer output = ByteBuffer.allocate(Math.toIntExact(getSizeInBytes()));
        GroupState.writeCount(output, writtenThreshold == null ? 0 : omittedCount);
        if (writtenThreshold != null) {
            writeBytes(output, writtenThreshold);
        }
        for (int index = 0; index < end; index++) {
            writeBytes(output, rows[index]);
            GroupState.writeCount(output, counts[index]);
        }
        return Arrays.copyOf(output.array(), output.position());
    }

    private static void readCounts(ByteBuffer input, ObjLongConsumer<byte[]> consumer) {
        while (input.hasRemaining()) {
            consumer.accept(readBytes(input), GroupState.readCount(input));
        }
    }

    private static void writeBytes(ByteBuffer output, byte[] bytes) {
        GroupState.writeCount(output, bytes.length);
        output.put(bytes);
    }

    private static byte[] readBytes(ByteBuffer input) {
        byte[] bytes = new byte[(int) GroupState.readCount(input)];
        input.get(bytes);
        return bytes;
    }

    private static boolean arePeers(byte[] first, byte[] second) {
        return Arrays.equals(first, 0, getPeerLength(first), second, 0, getPeerLength(second));
    }

    private static int getPeerLength(byte[] row) {
        return ByteBuffer.wrap(row).getInt(row.length - Integer.BYTES);
    }
}
