package com.sonmar.incremental.segment;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.ColumnConcatenator;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.codec.VectorCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.incremental.time.TimeRanges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sorts and encodes rows as segments, one column at a time. Thread-safe. */
public record SegmentWriter(SegmentLayout layout, SpillableMemory memory) {
    /** Writing a segment takes about 50 bytes of heap for each row. */
    static final int MAX_ROW_COUNT = Math.clamp(Runtime.getRuntime().maxMemory() >> 12, 1 << 16, 1 << 20);

    /** A smaller segment is merged within seconds, so it is cheaper on the heap. */
    private static final int MIN_OFF_HEAP_BYTES = 256 << 10;

    private static final int MIN_SECONDARY_ORDER_ROW_COUNT = 2 * Batch.TARGET_ROW_COUNT;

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
        ColumnConcatenator concatenator = new ColumnConcatenator();
        ClusteredOrder clustered =
                layout.clusterColumn() == SegmentLayout.NONE ? null : sortRows(batches, concatenator);
        int[] order = clustered == null ? IntStream.range(0, rowCount).toArray() : clustered.getRows();
        int[][] blockRows = new int[Math.ceilDiv(rowCount, Batch.TARGET_ROW_COUNT)][];
        Arrays.setAll(
                blockRows,
                block -> Arrays.copyOfRange(
                        order,
                        block * Batch.TARGET_ROW_COUNT,
                        Math.min(rowCount, (block + 1) * Batch.TARGET_ROW_COUNT)));

        int columnCount = layout.columns().size();
        ByteSink sink = new ByteSink(columnCount * (64 + 2 * rowCount));
        int[] blockOffsets = new int[columnCount * blockRows.length];
        List<LongSummary> summaries = new ArrayList<>(columnCount);
        long[] blockValues = new long[blockRows[0].length];
        for (int index = 0; index < columnCount; index++) {
            Futures.checkInterrupted();
            Vector column =
                    concatenator.readColumn(batches, index, layout.types().get(index));
            summaries.add(LongSummary.of(column));
            for (int block = 0; block < blockRows.length; block++) {
                int[] rows = blockRows[block];
                blockOffsets[index * blockRows.length + block] = sink.size();
                VectorCodec.write(
                        column instanceof LongVector longs
                                ? longs.selectInto(rows, rows.length, blockValues)
                                : column.select(rows, rows.length),
                        VectorCodec.Layout.TRANSIENT,
                        sink);
            }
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
                blockOffsets,
                summaries,
                clustered == null ? List.of() : clustered.getDirectories());
    }

    private ClusteredOrder sortRows(List<EncodedBatch> batches, ColumnConcatenator concatenator) {
        IntFunction<long[]> keyReader = column -> {
            int index = layout.columns().indexOf(column);
            return ClusterKeys.computeKeys(
                    concatenator.readColumn(batches, index, layout.types().get(index)));
        };
        ClusteredOrder order = new ClusteredOrder(layout.clusterColumn(), keyReader.apply(layout.clusterColumn()));
        for (int column : layout.secondaryColumns()) {
            if (order.getRows().length < MIN_SECONDARY_ORDER_ROW_COUNT
                    || order.tryOrderRuns(column, keyReader.apply(column))) {
                break;
            }
        }
        return order;
    }

    private ByteBuffer storeBytes(ByteSink sink) {
        return sink.size() < MIN_OFF_HEAP_BYTES
                ? ByteBuffer.wrap(sink.toBytes())
                : memory.allocateImmutable(sink.reserve(0).array(), sink.size()).asByteBuffer();
    }
}
