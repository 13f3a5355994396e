package com.sonmar.incremental.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RunScannerTest extends StoreFixture {
    private static final int ROW_COUNT = Batch.TARGET_ROW_COUNT + 100;
    private static final SegmentLayout LAYOUT = new SegmentLayout(
            List.of(0, 1, 2),
            List.of(DataType.BIGINT, DataType.BIGINT, DataType.TEXT),
            0,
            SegmentLayout.NONE,
            List.of());

    /** Each segment has its own bit width and dictionary, and every second one is filtered by time. */
    @ParameterizedTest
    @EnumSource(Medium.class)
    void joinsRunsOfDifferentSegmentsIntoOneBatch(Medium medium) {
        List<Batch> batches = new ArrayList<>();
        RunScanner scanner = new RunScanner(
                3,
                new ScanPlan(List.of(), List.of(), List.of(), () -> null),
                new PackedRuns(),
                ArrayPool.createRecycling(),
                rows -> batches.add(rows.decodeRows()));
        List<List<Object>> expectedRows = new ArrayList<>();
        for (int width = 0; width <= Long.SIZE; width++) {
            Batch rows = createRows(width);
            Segment segment = new SegmentWriter(LAYOUT, tables.getContext().memory(), medium)
                    .writeSegments(List.of(EncodedBatch.of(rows)), false)
                    .getFirst();
            TimeRanges times = width % 2 == 0 ? TimeRanges.ALL : TimeRanges.of(30, ROW_COUNT - 3);
            SegmentRead read = new SegmentRead(segment, false, times, null);
            int[] bounds = {random.nextInt(20), 40, 40, 41 + random.nextInt(20), 8180, 8200, 8270 + width % 9, ROW_COUNT
            };
            for (RowRanges ranges = new RowRanges(segment, bounds); ranges.advanceBlock(); ) {
                int block = ranges.getBlock();
                ranges.forEachRange((firstRow, endRow) ->
                        scanner.addRun(read, new int[] {0, 1, 2}, read.findTimeFilter(), block, firstRow, endRow));
            }
            for (int bound = 0; bound < bounds.length; bound += 2) {
                IntStream.range(bounds[bound], bounds[bound + 1])
                        .filter(times::contains)
                        .forEach(row -> expectedRows.add(listValues(rows, row)));
            }
        }
        scanner.flushRows();

        assertThat(batches).hasSizeLessThanOrEqualTo(2);
        assertThat(batches.stream()
                        .flatMap(batch -> IntStream.range(0, batch.rowCount()).mapToObj(row -> listValues(batch, row))))
                .isEqualTo(expectedRows);
    }

    private Batch createRows(int width) {
        long base = random.nextLong();
        VectorBuilder labels = VectorBuilder.createWithDictionary(DataType.TEXT, ROW_COUNT);
        IntStream.range(0, ROW_COUNT)
                .forEach(_ ->
                        labels.appendObject(ByteString.ofUtf8("label" + (width % 5 + random.nextInt(1 + width % 7)))));
        List<Vector> columns = List.of(
                LongVector.of(LongStream.range(0, ROW_COUNT).toArray()),
                LongVector.of(random.longs(ROW_COUNT)
                        .map(bits -> base + (width == 0 ? 0 : bits >>> -width))
                        .toArray()),
                labels.build());
        return new Batch(columns, ROW_COUNT);
    }

    private static List<Object> listValues(Batch batch, int row) {
        return batch.columns().stream().map(column -> column.getObject(row)).toList();
    }
}
