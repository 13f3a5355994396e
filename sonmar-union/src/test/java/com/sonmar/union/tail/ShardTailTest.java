package com.sonmar.union.tail;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.ValueRange;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.union.LogRange;
import com.sonmar.union.RowRun;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardTailTest {
    private static final int BUCKET_COUNT = 5;
    private static final List<Integer> COLUMNS =
            List.of(1, HiddenColumn.BUCKET.getIndex(), HiddenColumn.OFFSET.getIndex());

    private record Change(long position, long key, long value, int bucket, long offset, boolean isDelete) {}

    private final InMemoryLogClient log = new InMemoryLogClient(1);
    private final List<Change> changes = new ArrayList<>();
    private final long[] offsets = new long[BUCKET_COUNT];

    @ParameterizedTest
    @CsvSource({"BIGINT, 50, 1000000000", "BIGINT, 100000, 0", "TEXT, 20000, 300000"})
    void everyRangeShowsTheNewestVersionOfEachKey(
            TypeKind keyKind, int keyCount, long budgetBytes, @TempDir Path spillDirectory) {
        TableDefinition table = new TableDefinition(
                1,
                "t",
                List.of(new Column(1, "k", DataType.of(keyKind), false), new Column(2, "v", DataType.BIGINT, true)),
                List.of(0),
                BUCKET_COUNT,
                List.of(0),
                null);
        SpillableMemory memory = new SpillableMemory(budgetBytes, spillDirectory);
        ShardTail tail =
                new ShardTail(table, 0, 0, new long[BUCKET_COUNT], log, memory, new TailHeapBudget(Long.MAX_VALUE));
        Random random = new Random(keyCount);
        List<TailView> views = new ArrayList<>();
        int start = 0;
        for (int position = 0; position < 120; position++) {
            appendRandomEntry(table, position, random, keyCount);
            tail.readUpTo(position + 1);
            int end = random.nextInt(start, position + 2);
            views.add(tail.getView().narrow(new LogRange(0, random.nextInt(start, end + 1), end)));
            if (position % 40 == 39) {
                start = position - 15;
                tail.trim(start);
            }
        }

        // Every view is read only now, after later changes and trims.
        for (TailView view : views) {
            assertThat(readRows(view)).as("%s", view.getRange()).isEqualTo(getExpectedRows(view.getRange()));
            long[] counts = new long[BUCKET_COUNT];
            view.advanceOffsets(counts);
            long[] expectedCounts = new long[BUCKET_COUNT];
            getChanges(view.getRange()).forEach(change -> expectedCounts[change.bucket()]++);
            assertThat(counts).isEqualTo(expectedCounts);
            checkKeyLookup(
                    table, view, changes.get(random.nextInt(changes.size())).key(), keyCount);
        }
        assertThat(memory.getNativeBytes()).isLessThanOrEqualTo(budgetBytes);
        assertThat(memory.getSpilledBytes() > 0).isEqualTo(budgetBytes < 1_000_000);
    }

    @Test
    void narrowTimeRangeReadsOnlyTheLateRowsOfLaterChunks(@TempDir Path spillDirectory) {
        TableDefinition table = new TableDefinition(
                1, "t", List.of(new Column(1, "time", DataType.TIMESTAMPTZ, true)), List.of(), 1, List.of(), 0);
        int entryRowCount = 5000;
        int entryCount = 40;
        Random random = new Random(1);
        VectorBuilder builder = new VectorBuilder(DataType.TIMESTAMPTZ, 0);
        for (long row = 0; row < entryCount * entryRowCount; row++) {
            builder.appendObject(
                    switch (random.nextInt(100)) {
                        case 0 -> null;
                        case 1, 2 -> random.nextLong(entryCount * entryRowCount);
                        default -> row;
                    });
        }
        Batch times = Batch.of(builder.build());
        for (int start = 0; start < times.rowCount(); start += entryRowCount) {
            RowChanges entry = new RowChanges(times.slice(start, start + entryRowCount), new int[entryRowCount], null);
            log.commitParts(1, new LogPart(0, table.id(), entryRowCount, entry.encode(table)));
        }
        ShardTail tail = new ShardTail(
                table,
                0,
                0,
                new long[1],
                log,
                new SpillableMemory(1 << 26, spillDirectory),
                new TailHeapBudget(Long.MAX_VALUE));
        tail.readUpTo(entryCount);
        for (int trial = 0; trial < 50; trial++) {
            int start = random.nextInt(10);
            int end = entryCount - random.nextInt(10);
            long low = random.nextLong(times.rowCount());
            ValueRange range =
                    new ValueRange(new Value(DataType.TIMESTAMPTZ, low), new Value(DataType.TIMESTAMPTZ, low + 3000));
            List<Batch> batches = new ArrayList<>();
            tail.getView()
                    .narrow(new LogRange(0, start, end))
                    .getRuns(new ScanBounds(Map.of(0, List.of(range))))
                    .forEach(run -> run.readRows(List.of(0), batches::add));
            Batch rows = Batch.concatenate(table.getColumnTypes(), batches);
            assertThat(selectTimes(rows, range))
                    .isEqualTo(selectTimes(times.slice(start * entryRowCount, end * entryRowCount), range));
            assertThat(rows.rowCount()).isLessThan(6 * TailChunk.CAPACITY);
        }
    }

    private void checkKeyLookup(TableDefinition table, TailView view, long key, int keyCount) {
        Value point = new Value(table.getColumnType(0), boxKey(table, key));
        List<? extends RowRun> runs = view.getRuns(new ScanBounds(Map.of(0, List.of(new ValueRange(point, point)))));
        List<Object> values = new ArrayList<>();
        runs.forEach(run -> run.readRows(
                List.of(0, 1),
                batch -> IntStream.range(0, batch.rowCount())
                        .filter(row -> batch.getColumn(0).getObject(row).equals(point.object()))
                        .forEach(row -> values.add(batch.getColumn(1).getObject(row)))));
        List<Change> versions = getChanges(view.getRange())
                .filter(change -> change.key() == key)
                .toList();

        assertThat(values)
                .isEqualTo(
                        versions.isEmpty() || versions.getLast().isDelete()
                                ? List.of()
                                : List.of(versions.getLast().value()));
        assertThat(view.hasChange(KeyDigests.of(Batch.of(VectorBuilder.repeat(point, 1)))))
                .isEqualTo(!versions.isEmpty());
        assertThat(runs.size()).as("chunks read for one of %d keys", keyCount).isLessThanOrEqualTo(versions.size() + 3);
    }

    private static List<Object> selectTimes(Batch rows, ValueRange range) {
        return IntStream.range(0, rows.rowCount())
                .mapToObj(rows.getColumn(0)::getObject)
                .filter(time -> time != null && range.overlaps(time, time))
                .toList();
    }

    private void appendRandomEntry(TableDefinition table, long position, Random random, int keyCount) {
        int rowCount = random.nextInt(20) == 0 ? 10_000 : 1 + random.nextInt(800);
        VectorBuilder keys = new VectorBuilder(table.getColumnType(0), rowCount);
        long[] values = random.longs(rowCount).toArray();
        int[] buckets = new int[rowCount];
        boolean[] deletes = new boolean[rowCount];
        for (int row = 0; row < rowCount; row++) {
            int key = random.nextInt(keyCount);
            keys.appendObject(boxKey(table, key));
            buckets[row] = key % BUCKET_COUNT;
            deletes[row] = random.nextInt(5) == 0;
            changes.add(new Change(position, key, values[row], buckets[row], offsets[buckets[row]]++, deletes[row]));
        }
        log.commitParts(
                1,
                new LogPart(
                        0,
                        table.id(),
                        rowCount,
                        new RowChanges(Batch.of(keys.build(), LongVector.of(values)), buckets, deletes).encode(table)));
    }

    private static Object boxKey(TableDefinition table, long key) {
        return table.getColumnType(0).equals(DataType.TEXT) ? ByteString.ofUtf8("k" + key) : key * key;
    }

    private Stream<Change> getChanges(LogRange range) {
        return changes.stream().filter(change -> change.position() >= range.start() && change.position() < range.end());
    }

    private List<List<Object>> getExpectedRows(LogRange range) {
        LinkedHashMap<Long, Change> newest = new LinkedHashMap<>();
        getChanges(range).forEach(change -> newest.putLast(change.key(), change));
        return newest.values().stream()
                .filter(change -> !change.isDelete())
                .map(change -> List.<Object>of(change.value(), (long) change.bucket(), change.offset()))
                .toList();
    }

    private static List<List<Object>> readRows(TailView view) {
        List<List<Object>> rows = new ArrayList<>();
        for (RowRun run : view.getRuns(ScanBounds.ALL)) {
            run.readRows(
                    COLUMNS,
                    batch -> IntStream.range(0, batch.rowCount())
                            .forEach(row -> rows.add(batch.columns().stream()
                                    .map(column -> column.getObject(row))
                                    .toList())));
        }
        return rows;
    }
}
