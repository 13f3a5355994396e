package com.sonmar.union.tail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.DictionaryBuilder;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.MemoryAccount;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.common.memory.MemoryUse;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.union.RowRun;
import com.sonmar.union.SignedRows;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Chunks that are sealed before they have all their rows, because of their size or of the other tails. */
class TailHeapBudgetTest {
    private final InMemoryLogClient log = new InMemoryLogClient(1);

    @TempDir
    private Path spillDirectory;

    @Test
    void chunksOfAWideTableAreBoundedByBytes() {
        TableDefinition table = createTable(1, 1600);
        ShardTail tail = new ShardTail(
                table,
                0,
                0,
                new long[1],
                log,
                new SpillableMemory(1 << 24, spillDirectory),
                new TailHeapBudget(Long.MAX_VALUE));
        tail.readUpTo(appendEntry(table, LongStream.range(0, 2000).toArray(), 7));

        List<? extends RowRun> runs = tail.getView().getRuns(ScanBounds.ALL);
        assertThat(runs)
                .allMatch(run -> run.estimateRowCount() * 1600L * Long.BYTES <= TailChunk.MAX_BYTES + (16 << 10));
        assertThat(runs.stream().mapToInt(RowRun::estimateRowCount).sum()).isEqualTo(2000);
    }

    @Test
    void manyTailsShareOneLimitAndKeepTheirKeysVersions() {
        long maxOpenBytes = 100_000;
        TailHeapBudget budget = new TailHeapBudget(maxOpenBytes);
        SpillableMemory memory = new SpillableMemory(1 << 26, spillDirectory);
        List<TableDefinition> tables =
                IntStream.rangeClosed(1, 10).mapToObj(id -> createTable(id, 2)).toList();
        List<ShardTail> tails = tables.stream()
                .map(table -> new ShardTail(table, 0, 0, new long[1], log, memory, budget))
                .toList();
        List<Map<Long, Long>> expectedRows =
                tables.stream().<Map<Long, Long>>map(_ -> new HashMap<>()).toList();
        Random random = new Random(1);
        for (long version = 0; version < 400; version++) {
            int index = random.nextInt(tables.size());
            long[] keys = random.longs(200, 0, 3000).distinct().toArray();
            long end = appendEntry(tables.get(index), keys, version);
            tails.get(index).readUpTo(end);
            Map<Long, Long> expectedRemovals = new HashMap<>();
            for (long key : keys) {
                if (expectedRows.get(index).put(key, version) instanceof Long previous) {
                    expectedRemovals.put(key, previous);
                }
            }

            SignedRows changes = tails.get(index)
                    .getView()
                    .readChanges(end - 1, 0, List.of(0, 1), _ -> true)
                    .getRows();
            assertThat(toMap(changes.removed().stream()
                            .map(EncodedBatch::decodeRows)
                            .toList()))
                    .isEqualTo(expectedRemovals);
            assertThat(tails.stream().mapToLong(ShardTail::getOpenBytes).sum()).isLessThanOrEqualTo(maxOpenBytes);
        }
        for (int index = 0; index < tails.size(); index++) {
            List<Batch> batches = new ArrayList<>();
            tails.get(index)
                    .getView()
                    .getRuns(ScanBounds.ALL)
                    .forEach(run -> run.readRows(List.of(0, 1), batches::add));
            assertThat(toMap(batches)).isEqualTo(expectedRows.get(index));
        }
    }

    @Test
    void enforcesTheLimitWhileTailsAreAdded() {
        TailHeapBudget budget = new TailHeapBudget(0);
        SpillableMemory memory = new SpillableMemory(1 << 26, spillDirectory);
        List<ShardTail> tails = IntStream.rangeClosed(1, 2000)
                .mapToObj(id -> new ShardTail(createTable(id, 1), 0, 0, new long[1], log, memory, budget))
                .toList();

        assertThatNoException()
                .isThrownBy(() -> tails.parallelStream().forEach(tail -> {
                    budget.recordChange(tail, 1);
                    budget.enforceLimit();
                }));
    }

    @Test
    void smallKeyedTailTakesAFewKilobytes() {
        TableDefinition table = createTable(1, 2);
        SpillableMemory memory = new SpillableMemory(1 << 24, spillDirectory);
        ShardTail tail = new ShardTail(table, 0, 0, new long[1], log, memory, new TailHeapBudget(Long.MAX_VALUE));
        appendEntry(table, LongStream.range(0, 40).toArray(), 1);

        tail.readUpTo(appendEntry(table, LongStream.range(0, 10).toArray(), 2));

        assertThat(memory.getNativeBytes()).isBetween(1L, 4096L);
    }

    @Test
    void dictionariesOfAnOpenChunkAreCountedAndBounded() {
        List<Column> columns = IntStream.rangeClosed(1, 600)
                .mapToObj(column -> new Column(column, "c" + column, DataType.TEXT, false))
                .toList();
        TableDefinition table = new TableDefinition(1, "t", columns, List.of(), 1, List.of(), null);
        TailWriter writer = new TailWriter(table, 1, new long[1], new SpillableMemory(1 << 24, spillDirectory), null);

        appendDistinctTexts(writer, columns.size(), 64);
        assertThat(writer.getOpenBytes()).isGreaterThan(600L * 64 * DictionaryBuilder.TABLE_BYTES_PER_ENTRY);

        appendDistinctTexts(writer, columns.size(), 520);
        assertThat(writer.getSealedChunks()).isEmpty();
        assertThat(writer.getOpenBytes()).isLessThan(2L * TailChunk.MAX_BYTES);
    }

    private static void appendDistinctTexts(TailWriter writer, int columnCount, int rowCount) {
        VectorBuilder texts = new VectorBuilder(DataType.TEXT, rowCount);
        IntStream.range(0, rowCount).forEach(row -> texts.appendObject(ByteString.ofUtf8(Integer.toHexString(row))));
        writer.append(
                0,
                new RowChanges(
                        new Batch(Collections.nCopies(columnCount, texts.build()), rowCount), new int[rowCount], null));
    }

    @Test
    void onlyTheChunksOfTailsStopTheirGrowth() {
        MemoryTree tree = new MemoryTree(64 << 20);
        MemoryAccount account = tree.getAccount(MemoryUse.TAILS);
        // Each entry becomes a chunk.
        TailHeapBudget budget = new TailHeapBudget(0, tree);
        SpillableMemory memory = new SpillableMemory(1 << 24, spillDirectory);
        TableDefinition large = createTable(1, 2);
        TableDefinition small = createTable(2, 2);
        ShardTail largeTail = new ShardTail(large, 0, 0, new long[1], log, memory, budget);
        for (long key = 0; key < 50; key++) {
            largeTail.readUpTo(appendEntry(large, new long[] {key}, 1));
        }
        long end = appendEntry(large, new long[] {0}, 2);

        budget.setCounts(2, account.getLimitBytes());

        assertThatThrownBy(() -> largeTail.readUpTo(end)).hasMessageContaining("the tail of table t1 cannot grow");
        new ShardTail(small, 0, 0, new long[1], log, memory, budget).readUpTo(appendEntry(small, new long[] {0}, 1));
        budget.setCounts(100_000, 50);
        assertThat(account.getUsedBytes()).as("the bytes of idle tails").isGreaterThan(account.getLimitBytes());
        largeTail.readUpTo(end);
        assertThat(largeTail.getView().getRuns(ScanBounds.ALL)).hasSize(51);
    }

    private static TableDefinition createTable(int id, int columnCount) {
        List<Column> columns = IntStream.rangeClosed(1, columnCount)
                .mapToObj(column -> new Column(column, "c" + column, DataType.BIGINT, false))
                .toList();
        return new TableDefinition(id, "t" + id, columns, List.of(0), 1, List.of(0), null);
    }

    /** Appends rows that have {@code value} in all columns but the key, and returns the end of the log. */
    private long appendEntry(TableDefinition table, long[] keys, long value) {
        List<Vector> columns = new ArrayList<>(Collections.nCopies(
                table.columns().size(),
                LongVector.of(LongStream.of(keys).map(_ -> value).toArray())));
        columns.set(0, LongVector.of(keys));
        RowChanges changes = new RowChanges(new Batch(columns, keys.length), new int[keys.length], null);
        log.commitParts(1, new LogPart(0, table.id(), keys.length, changes.encode(table)));
        return log.runCutRound().join().positions().getFirst();
    }

    private static Map<Long, Long> toMap(List<Batch> batches) {
        Map<Long, Long> values = new HashMap<>();
        for (Batch batch : batches) {
            for (int row = 0; row < batch.rowCount(); row++) {
                assertThat(values.put((Long) batch.getColumn(0).getObject(row), (Long)
                                batch.getColumn(1).getObject(row)))
                        .isNull();
            }
        }
        return values;
    }
}
