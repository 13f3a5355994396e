package com.sonmar.union.tail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.error.LocalDiskException;
import com.sonmar.common.memory.SpillableBytes;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.union.LogRange;
import com.sonmar.union.RowRun;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tails that exceed both the memory and the disk space of their worker. */
class LongTailTest {
    private static final int BUCKET_COUNT = 3;
    private static final int ENTRY_COUNT = 100;
    private static final int BUDGET_BYTES = 1 << 20;
    private static final List<Integer> COLUMNS =
            List.of(1, HiddenColumn.OFFSET.getIndex(), 0, HiddenColumn.BUCKET.getIndex(), 1);

    private final InMemoryLogClient log = new InMemoryLogClient(1);
    private final long[] offsets = new long[BUCKET_COUNT];
    private final Random random = new Random(1);
    private final List<List<List<Object>>> rowsByPosition = new ArrayList<>();

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 1 << 20})
    void appendOnlyTailIsReadFromTheLogAgain(int spillLimitBytes) {
        SpillableMemory memory = new SpillableMemory(BUDGET_BYTES, directory, spillLimitBytes);
        TableDefinition table = createTable(1, List.of());
        ShardTail tail = createTail(table, memory);
        appendEntries(table, ENTRY_COUNT);
        tail.readUpTo(ENTRY_COUNT / 2);
        // These runs are dropped only after they were listed.
        List<? extends RowRun> earlyRuns =
                tail.getView().narrow(new LogRange(0, 0, ENTRY_COUNT / 2)).getRuns(ScanBounds.ALL);
        appendEntries(table, ENTRY_COUNT);
        tail.readUpTo(2 * ENTRY_COUNT);

        assertThat(readRows(earlyRuns)).isEqualTo(listRows(0, ENTRY_COUNT / 2));
        assertThat(tail.getView().getRuns(ScanBounds.ALL)).anyMatch(RowRun::isRemote);
        for (int trial = 0; trial < 10; trial++) {
            int start = random.nextInt(2 * ENTRY_COUNT);
            int end = random.nextInt(start, 2 * ENTRY_COUNT) + 1;
            TailView view = tail.getView().narrow(new LogRange(0, start, end));
            List<List<Object>> changedRows = new ArrayList<>();
            for (EncodedBatch rows :
                    view.readChanges(start, 0, COLUMNS, _ -> true).getRows().added()) {
                addRows(rows.decodeRows(), changedRows);
            }
            long[] counts = new long[BUCKET_COUNT];
            view.advanceOffsets(counts);

            assertThat(readRows(view.getRuns(ScanBounds.ALL))).isEqualTo(listRows(start, end));
            assertThat(changedRows).isEqualTo(listRows(start, end));
            assertThat(Arrays.stream(counts).sum()).isEqualTo(changedRows.size());
        }
        assertThat(memory.getSpilledBytes()).isLessThanOrEqualTo(spillLimitBytes);
        assertThat(memory.copyBytes(new byte[4096], 4096, SpillableBytes.Placement.MEMORY)
                        .findResidentBytes())
                .as("a segment's bytes")
                .isNotNull();
    }

    @Test
    void keyedTailStopsAtItsShareOfTheDiskAndLeavesRoomForOthers() {
        SpillableMemory memory = new SpillableMemory(0, directory, 32 << 20);
        TableDefinition large = createTable(1, List.of(0));
        TableDefinition small = createTable(2, List.of(0));
        ShardTail largeTail = createTail(large, memory);

        assertThatThrownBy(() -> {
                    for (int end = 1; end < 20 * ENTRY_COUNT; end++) {
                        appendEntries(large, 1);
                        largeTail.readUpTo(end);
                    }
                })
                .isInstanceOf(LocalDiskException.class)
                .hasMessageContaining("memory.spill-limit");
        int start = rowsByPosition.size();
        appendEntries(small, 1);
        ShardTail smallTail = createTail(small, memory);
        smallTail.readUpTo(start + 1);

        assertThat(largeTail.isUsable()).isTrue();
        assertThat(readRows(largeTail.getView().narrow(new LogRange(0, 0, 3)).getRuns(ScanBounds.ALL)))
                .isEqualTo(listRows(0, 3));
        assertThat(readRows(smallTail.getView().getRuns(ScanBounds.ALL))).hasSameSizeAs(rowsByPosition.getLast());
    }

    @Test
    void countsARangeBeyondTheTailWithoutMemoryOrDisk() {
        TableDefinition table = createTable(1, List.of(0));
        appendEntries(table, ENTRY_COUNT);
        ShardTail whole = createTail(table, new SpillableMemory(1 << 28, directory, 0));
        whole.readUpTo(ENTRY_COUNT);
        TailView empty = createTail(table, new SpillableMemory(0, directory, 0)).getView();
        TailCounter counter = new TailCounter(log);

        for (int trial = 0; trial < 20; trial++) {
            LogRange range = new LogRange(0, 0, 1 + random.nextInt(ENTRY_COUNT));
            TailView prefix = whole.getView().narrow(new LogRange(0, 0, random.nextInt(ENTRY_COUNT)));
            long[] expectedCounts = new long[BUCKET_COUNT];
            whole.getView().narrow(range).advanceOffsets(expectedCounts);

            assertThat(counter.countChanges(table, range, trial % 2 == 0 ? empty : prefix))
                    .isEqualTo(expectedCounts);
        }
    }

    private static TableDefinition createTable(long id, List<Integer> primaryKey) {
        return new TableDefinition(
                id,
                "t" + id,
                List.of(new Column(1, "k", DataType.BIGINT, false), new Column(2, "v", DataType.TEXT, true)),
                primaryKey,
                BUCKET_COUNT,
                List.of(0),
                null);
    }

    private ShardTail createTail(TableDefinition table, SpillableMemory memory) {
        return new ShardTail(table, 0, 0, new long[BUCKET_COUNT], log, memory, new TailHeapBudget(Long.MAX_VALUE));
    }

    /** Some entries span several chunks. */
    private void appendEntries(TableDefinition table, int entryCount) {
        for (int entry = 0; entry < entryCount; entry++) {
            int rowCount = random.nextInt(50) == 0 ? 20_000 : 1 + random.nextInt(2000);
            long[] keys = random.longs(rowCount).toArray();
            int[] buckets = random.ints(rowCount, 0, BUCKET_COUNT).toArray();
            VectorBuilder values = new VectorBuilder(DataType.TEXT, rowCount);
            List<List<Object>> rows = new ArrayList<>();
            for (int row = 0; row < rowCount; row++) {
                ByteString value = row % 7 == 0 ? null : ByteString.ofUtf8("v" + random.nextInt(1 + entry * entry));
                values.appendObject(value);
                rows.add(Arrays.asList(value, offsets[buckets[row]]++, keys[row], (long) buckets[row], value));
            }
            rowsByPosition.add(rows);
            byte[] payload = new RowChanges(Batch.of(LongVector.of(keys), values.build()), buckets, null).encode(table);
            log.commitParts(1, new LogPart(0, table.id(), rowCount, payload));
        }
    }

    private List<List<Object>> listRows(int startPosition, int endPosition) {
        return rowsByPosition.subList(startPosition, endPosition).stream()
                .flatMap(List::stream)
                .toList();
    }

    private static List<List<Object>> readRows(List<? extends RowRun> runs) {
        List<List<Object>> rows = new ArrayList<>();
        runs.forEach(run -> run.readRows(COLUMNS, batch -> addRows(batch, rows)));
        return rows;
    }

    private static void addRows(Batch batch, List<List<Object>> rows) {
        IntStream.range(0, batch.rowCount())
                .forEach(row -> rows.add(batch.columns().stream()
                        .limit(COLUMNS.size())
                        .map(column -> column.getObject(row))
                        .toList()));
    }
}
