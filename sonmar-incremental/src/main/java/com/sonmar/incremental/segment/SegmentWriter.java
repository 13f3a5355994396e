package com.sonmar.incremental.segment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.ColumnConcatenator;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.type.DataType;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.time.TimeRanges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sorts and encodes rows as segments, one column at a time. Thread-safe. */
public record SegmentWriter(SegmentLayout layout, SpillableMemory memory, Medium medium) {
    /** Writing a segment takes about 50 bytes of heap for each row. */
    static final int MAX_ROW_COUNT = Math.clamp(Runtime.getRuntime().maxMemory() >> 12, 1 << 16, 1 << 20);

    /** A smaller segment is merged within seconds, so it is cheaper on the heap. */
    private static final int MIN_OFF_HEAP_BYTES = 256 << 10;

    private static final int MIN_FILE_BYTES = 16 << 10;

    private static final int MIN_SECONDARY_ORDER_ROW_COUNT = 2 * Batch.TARGET_ROW_COUNT;

    SegmentWriter withMedium(Medium newMedium) {
        return new SegmentWriter(layout, memory, newMedium);
    }

    /** Returns no segment if there are no rows, and several if there are many. */
    public List<Segment> writeSegments(List<EncodedBatch> batches, boolean isRemoval) {
        return divideBatches(batches, MAX_ROW_COUNT).stream()
                .map(part -> writeSegment(part, isRemoval))
                .toList();
    }

    /** Groups the nonempty {@code batches}, in order, into lists that end once they have {@code rowCount} rows. */
    static List<List<EncodedBatch>> divideBatches(List<EncodedBatch> batches, int rowCount) {
        return Batching.divideByWeight(
                batches.stream().filter(batch -> batch.rowCount() > 0).toList(), EncodedBatch::rowCount, rowCount);
    }

    Segment writeSegment(List<EncodedBatch> batches, boolean isRemoval) {
        int rowCount = Math.toIntExact(EncodedBatch.countRows(batches));
        ClusteredOrder clustered = layout.clusterColumn() == SegmentLayout.NONE ? null : sortRows(batches);
        int[] targetRows = clustered == null ? IntStream.range(0, rowCount).toArray() : clustered.computeTargetRows();
        ByteSink sink = new ByteSink(layout.columns().size() * (64 + rowCount * 5 / 4));
        IntStream.Builder blockOffsets = IntStream.builder();
        ColumnReorderer reorderer = new ColumnReorderer(batches, targetRows, sink, blockOffsets);
        List<LongSummary> summaries = new ArrayList<>();
        for (DataType type : layout.types()) {
            Futures.checkInterrupted();
            summaries.add(reorderer.writeColumn(summaries.size(), type));
        }
        LongSummary times = layout.timeColumn() == SegmentLayout.NONE
                ? new LongSummary(TimeRanges.NULL_TIME, TimeRanges.NULL_TIME, true)
                : summaries.get(layout.columns().indexOf(layout.timeColumn()));
        return new Segment(
                layout,
                isRemoval,
                rowCount,
                times.hasNulls() ? TimeRanges.NULL_TIME : times.min(),
                times.max(),
                storeBytes(sink),
                blockOffsets.build().toArray(),
                summaries,
                clustered == null ? List.of() : clustered.getDirectories());
    }

    private ClusteredOrder sortRows(List<EncodedBatch> batches) {
        IntFunction<long[]> keyReader = column -> {
            int index = layout.columns().indexOf(column);
            return ClusterKeys.computeKeys(new ColumnConcatenator()
                    .readColumn(batches, index, layout.types().get(index)));
        };
        ClusteredOrder order = new ClusteredOrder(layout.clusterColumn(), keyReader.apply(layout.clusterColumn()));
        for (int column : layout.secondaryColumns()) {
            if (EncodedBatch.countRows(batches) < MIN_SECONDARY_ORDER_ROW_COUNT
                    || order.tryOrderRuns(column, keyReader.apply(column))) {
                break;
            }
        }
        return order;
    }

    private ByteBuffer storeBytes(ByteSink sink) {
        if (medium == Medium.DISK && sink.size() >= MIN_FILE_BYTES) {
            return memory.allocateInFile(sink.reserve(0).array(), sink.size()).asByteBuffer();
        }
        return sink.size() < MIN_OFF_HEAP_BYTES
                ? ByteBuffer.wrap(sink.toBytes())
                : memory.allocateImmutable(sink.reserve(0).array(), sink.size()).asByteBuffer();
    }
}
