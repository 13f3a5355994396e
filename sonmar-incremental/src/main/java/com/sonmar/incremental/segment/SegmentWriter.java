package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.memory.SpillableBytes;
import com.sonmar.common.memory.SpillableBytes.Placement;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.union.ExcessBytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;

/** Sorts and encodes rows as segments, one column at a time. Thread-safe. */
public record SegmentWriter(SegmentLayout layout, SpillableMemory memory, Medium medium) {
    /** Writing a segment takes about 50 bytes of heap for each row. */
    static final int MAX_ROW_COUNT = Math.clamp(HeapLimit.SEGMENT_WRITE.getBytes() / 64, 1 << 16, 1 << 20);

    /** A smaller segment is merged within seconds, so it is cheaper on the heap. */
    private static final int MIN_OFF_HEAP_BYTES = MAX_ROW_COUNT / 4;

    private static final int MAX_NARROW_COLUMN_COUNT = 32;
    private static final int MIN_FILE_BYTES = 16 << 10;

    private static final int MIN_SECONDARY_ORDER_ROW_COUNT = 2 * Batch.TARGET_ROW_COUNT;

    record WeightedBatch(EncodedBatch rows, long weight) {}

    SegmentWriter withMedium(Medium newMedium) {
        return new SegmentWriter(layout, memory, newMedium);
    }

    /** Returns no segment if there are no rows, and several if there are many. */
    public List<Segment> writeSegments(List<EncodedBatch> batches, boolean isRemoval) {
        return divideBatches(batches).stream()
                .map(part -> writeSegment(part, isRemoval))
                .toList();
    }

    /** Returns what the limits on rows count: the number of narrow rows that have as many values, or as many bytes. */
    static long computeWeight(long rowCount, int columnCount, long excessBytes) {
        return Math.max(
                rowCount * Math.max(1, Math.ceilDiv(columnCount, MAX_NARROW_COLUMN_COUNT)),
                excessBytes / ExcessBytes.VALUE_BYTES);
    }

    /** Groups the nonempty {@code batches}, in order, into lists that end once their weight reaches {@link #MAX_ROW_COUNT}. */
    List<List<WeightedBatch>> divideBatches(List<EncodedBatch> batches) {
        return Batching.divideByWeight(
                batches.stream()
                        .filter(batch -> batch.rowCount() > 0)
                        .map(batch -> new WeightedBatch(
                                batch,
                                computeWeight(batch.rowCount(), layout.columns().size(), measureExcess(batch))))
                        .toList(),
                WeightedBatch::weight,
                MAX_ROW_COUNT);
    }

    Segment writeSegment(List<WeightedBatch> weightedBatches, boolean isRemoval) {
        int rowCount = weightedBatches.stream()
                .mapToInt(batch -> batch.rows().rowCount())
                .sum();
        return SegmentScratch.borrowScratch(
                rowCount,
                scratch -> ByteSink.borrowSink(
                        layout.columns().size() * (64 + rowCount * 3 / 2),
                        sink -> encodeSegment(weightedBatches, rowCount, isRemoval, scratch, sink)));
    }

    private Segment encodeSegment(
            List<WeightedBatch> weightedBatches,
            int rowCount,
            boolean isRemoval,
            SegmentScratch scratch,
            ByteSink sink) {
        List<EncodedBatch> batches =
                weightedBatches.stream().map(WeightedBatch::rows).toList();
        ClusteredOrder clustered = layout.clusterColumn() == SegmentLayout.NONE ? null : sortRows(batches, scratch);
        if (clustered == null) {
            for (int row = 0; row < rowCount; row++) {
                scratch.targetRows[row] = row;
            }
        } else {
            clustered.computeTargetRows(scratch.targetRows);
        }
        ColumnReorderer reorderer = new ColumnReorderer(batches, rowCount, scratch, sink);
        List<SegmentColumn> columns = new ArrayList<>();
        BitSet shards = new BitSet();
        for (int index = 0; index < layout.columns().size(); index++) {
            Futures.checkInterrupted();
            columns.add(reorderer.writeColumn(index, layout.types().get(index)));
            if (layout.columns().get(index) == SegmentLayout.SHARD) {
                shards = reorderer.listDistinctValues(columns.getLast().summary());
            }
        }
        LongSummary times = layout.timeColumn() == SegmentLayout.NONE
                ? new LongSummary(TimeRanges.NULL_TIME, TimeRanges.NULL_TIME, true)
                : columns.get(layout.columns().indexOf(layout.timeColumn())).summary();
        return new Segment(
                layout,
                isRemoval,
                rowCount,
                weightedBatches.stream().mapToLong(WeightedBatch::weight).sum(),
                times.hasNulls() ? TimeRanges.NULL_TIME : times.min(),
                times.max(),
                shards,
                storeBytes(sink.reserve(0).array(), sink.size()),
                columns,
                clustered == null ? List.of() : clustered.getDirectories());
    }

    /** Returns the {@link ExcessBytes} of {@code batch}. Its first row shows if a column has only short dictionary entries. */
    private long measureExcess(EncodedBatch batch) {
        ArrayPool pool = ArrayPool.createAllocating();
        long byteCount = 0;
        for (int column = 0; column < layout.types().size(); column++) {
            if (ExcessBytes.isVariableLength(layout.types().get(column))
                    && !hasShortDictionary(batch.selectRows(new int[] {0}, 1).decodeColumn(column, pool))) {
                byteCount += ExcessBytes.computeExcess(
                        batch.decodeColumn(column, pool).getFlatSizeInBytes(), batch.rowCount());
            }
        }
        return byteCount;
    }

    private static boolean hasShortDictionary(Vector values) {
        if (!(values instanceof DictionaryVector encoded)) {
            return false;
        }
        int maxLength = 0;
        for (int entry = 0; entry < encoded.dictionary().size(); entry++) {
            maxLength = Math.max(
                    maxLength,
                    encoded.dictionary().getEnd(entry) - encoded.dictionary().getStart(entry));
        }
        return maxLength <= ExcessBytes.VALUE_BYTES;
    }

    private ClusteredOrder sortRows(List<EncodedBatch> batches, SegmentScratch scratch) {
        IntFunction<LongVector> keyReader =
                column -> ClusterKeys.readKeys(batches, layout.columns().indexOf(column), scratch);
        ClusteredOrder order =
                new ClusteredOrder(layout.clusterColumn(), keyReader.apply(layout.clusterColumn()), scratch.runsByRow);
        for (int column : layout.secondaryColumns()) {
            if (EncodedBatch.countRows(batches) < MIN_SECONDARY_ORDER_ROW_COUNT
                    || order.tryOrderRuns(column, keyReader.apply(column))) {
                break;
            }
        }
        return order;
    }

    /** Returns a {@link Segment#data} with the first {@code byteCount} of {@code bytes}. */
    SpillableBytes storeBytes(byte[] bytes, int byteCount) {
        if (medium == Medium.DISK && byteCount >= MIN_FILE_BYTES) {
            return memory.copyBytes(bytes, byteCount, Placement.FILE);
        }
        return byteCount < MIN_OFF_HEAP_BYTES
                ? new SpillableBytes(ByteBuffer.wrap(Arrays.copyOf(bytes, byteCount)))
                : memory.copyBytes(bytes, byteCount, Placement.MEMORY);
    }
}
