package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.keyed.KeyDigests;
import com.sonmar.log.DataEntry;
import com.sonmar.log.entry.RowChanges;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LatestChangesTest {
    private static final List<Column> COLUMNS = List.of(
            new Column(1, "tenant", DataType.BIGINT, false),
            new Column(2, "id", DataType.BIGINT, false),
            new Column(3, "name", DataType.TEXT, false),
            new Column(4, "amount", DataType.BIGINT, true),
            new Column(5, "status", DataType.TEXT, true),
            new Column(6, "discount", DataType.BIGINT, true));

    /** One or two key columns are their own digests, and three are hashed. Only {@code discount} has NULLs outside of deletes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void keepsTheLastVersionOfEachKeyAcrossMergedAndLargeEntries(int keyColumnCount, @TempDir Path directory) {
        TableDefinition table = new TableDefinition(
                1, "orders", COLUMNS, IntStream.range(0, keyColumnCount).boxed().toList(), 1, List.of(0), null);
        Random random = new Random(keyColumnCount);
        Set<List<Object>> changedKeys = new HashSet<>();
        Map<List<Object>, List<Object>> expectedRows = new HashMap<>();
        List<DataEntry> entries = new ArrayList<>();
        long offset = 0;
        for (int position = 0; position < 100; position++) {
            boolean[] deletes = new boolean[position % 25 == 7 ? 2000 : 1 + random.nextInt(500)];
            List<VectorBuilder> builders = COLUMNS.stream()
                    .map(column -> new VectorBuilder(column.type(), deletes.length))
                    .toList();
            for (int row = 0; row < deletes.length; row++, offset++) {
                deletes[row] = random.nextInt(5) == 0;
                List<Object> values = Arrays.asList(
                        random.nextLong(-500, 500),
                        random.nextLong(-3, 3),
                        createText(random),
                        offset,
                        createText(random),
                        random.nextBoolean() ? null : offset,
                        0L,
                        offset,
                        offset);
                for (int column = 0; column < builders.size(); column++) {
                    builders.get(column)
                            .appendObject(deletes[row] && column >= keyColumnCount ? null : values.get(column));
                }
                List<Object> key = values.subList(0, keyColumnCount);
                changedKeys.add(key);
                expectedRows.put(key, values);
                if (deletes[row]) {
                    expectedRows.remove(key);
                }
            }
            Batch rows = new Batch(builders.stream().map(VectorBuilder::build).toList(), deletes.length);
            byte[] payload = new RowChanges(rows, new int[deletes.length], deletes).encode(table);
            entries.add(new DataEntry(position, table.id(), 1, deletes.length, payload));
        }

        List<ChangeBlock> blocks =
                new ChangeBlockWriter(table, new long[1], new SpillableMemory(1 << 30, directory)).writeBlocks(entries);
        LatestChanges changes = new LatestChanges(table, blocks);

        assertThat(blocks).hasSizeBetween(8, 12);
        KeyDigests keys = changes.getKeys();
        assertThat(Arrays.copyOf(keys.first(), keys.size())).isSorted().hasSize(changedKeys.size());
        List<List<Object>> liveRows = new ArrayList<>();
        changes.forEachLiveBatch(encoded -> {
            Batch rows = encoded.decodeRows();
            IntStream.range(0, rows.rowCount())
                    .forEach(row -> liveRows.add(rows.columns().stream()
                            .map(column -> column.getObject(row))
                            .toList()));
        });
        assertThat(liveRows).hasSameSizeAs(expectedRows.values());
        assertThat(new HashSet<>(liveRows)).isEqualTo(new HashSet<>(expectedRows.values()));
    }

    private static ByteString createText(Random random) {
        return new ByteString("x".repeat(random.nextInt(3)).getBytes(StandardCharsets.UTF_8));
    }
}
