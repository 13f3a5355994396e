package com.sonmar.benchmark.model;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.data.ChangeStream;
import com.sonmar.benchmark.data.RowChunk;
import com.sonmar.benchmark.data.Table;
import com.sonmar.common.error.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Converts cuts' offsets to indexes of a stream. Samples must come in order of their prefixes. */
final class OffsetCursor {
    private final ChangeStream stream;
    private final long[] offsets = new long[Table.BUCKET_COUNT];
    private long nextIndex;

    /** A cut that lacks an acknowledged change or has one that was not sent. */
    static final class InvalidCutException extends Exception {
        InvalidCutException(String format, Object... arguments) {
            super(format.formatted(arguments));
        }
    }

    OffsetCursor(ChangeStream stream) {
        this.stream = stream;
    }

    /** Returns, for each sample, an index before which all changes were sent and are in its cut. The indexes ascend. */
    static Map<Sample, Long> findPrefixes(ChangeStream stream, List<Sample> samples) {
        OffsetCursor cursor = new OffsetCursor(stream);
        Map<Sample, Long> prefixes = new LinkedHashMap<>();
        List<Sample> remaining = new ArrayList<>(samples);
        while (!remaining.isEmpty()) {
            long prefixEnd = cursor.nextIndex;
            cursor.advanceTo(prefixEnd + RowChunk.MAX_ROW_COUNT);
            List<Sample> passed = remaining.stream().filter(cursor::isBeyond).toList();
            passed.forEach(sample -> prefixes.put(sample, prefixEnd));
            remaining.removeAll(passed);
        }
        return prefixes;
    }

    VisibleChanges findVisibleChanges(Sample sample, long prefixEnd) throws InvalidCutException {
        long gapLength = sample.sent().getMaxIndex() - prefixEnd;
        if (gapLength > Integer.MAX_VALUE) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "invalid: no answer was checked, because a bucket of %s is %d changes behind the stream, and the checker's limit is %d; a load generator has probably stopped",
                    stream.getTable().getSqlName(), gapLength, Integer.MAX_VALUE);
        }
        advanceTo(prefixEnd);
        long[] endOffsets = requireNonNull(sample.cut().endOffsets().get(stream.getTable()));
        long[] reachedOffsets = offsets.clone();
        BitSet suffix = new BitSet();
        for (long start = nextIndex; start < sample.sent().getMaxIndex(); start += RowChunk.MAX_ROW_COUNT) {
            int[] buckets = stream.getBuckets(start, start + RowChunk.MAX_ROW_COUNT);
            for (int row = 0; row < buckets.length; row++) {
                int bucket = buckets[row];
                long index = start + row;
                boolean isVisible = reachedOffsets[bucket] < endOffsets[bucket]
                        && index < sample.sent().getEndIndex(bucket);
                if (isVisible) {
                    suffix.set(Math.toIntExact(index - nextIndex));
                }
                if (isVisible || index < sample.acknowledged().getEndIndex(bucket)) {
                    reachedOffsets[bucket]++;
                }
            }
        }
        int bucket = Arrays.mismatch(reachedOffsets, endOffsets);
        if (bucket >= 0) {
            throw new InvalidCutException(
                    "the cut ends bucket %d at offset %d, but %d changes had been %s",
                    bucket,
                    endOffsets[bucket],
                    reachedOffsets[bucket],
                    reachedOffsets[bucket] > endOffsets[bucket] ? "acknowledged before the query" : "sent");
        }
        return new VisibleChanges(nextIndex, suffix);
    }

    private boolean isBeyond(Sample sample) {
        long[] endOffsets = requireNonNull(sample.cut().endOffsets().get(stream.getTable()));
        for (int bucket = 0; bucket < offsets.length; bucket++) {
            if (offsets[bucket] > endOffsets[bucket]) {
                return true;
            }
        }
        return nextIndex > sample.sent().getMinIndex();
    }

    private void advanceTo(long endIndex) {
        while (nextIndex < endIndex) {
            long end = Math.min(endIndex, nextIndex + RowChunk.MAX_ROW_COUNT);
            for (int bucket : stream.getBuckets(nextIndex, end)) {
                offsets[bucket]++;
            }
            nextIndex = end;
        }
    }
}
