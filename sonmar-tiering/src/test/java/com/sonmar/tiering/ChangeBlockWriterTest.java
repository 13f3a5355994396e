package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.log.DataEntry;
import com.sonmar.log.entry.RowChanges;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeBlockWriterTest {
    private static final TableDefinition TABLE = new TableDefinition(
            1, "documents", List.of(new Column(1, "body", DataType.TEXT, true)), List.of(), 1, List.of(), null);

    @ParameterizedTest
    @CsvSource({"10, 1", "100000, 2", "1000000, 15", "3000000, 30"})
    void mergesSingleRowEntriesUpToADecodedSize(int valueBytes, int expectedBlockCount, @TempDir Path directory) {
        List<DataEntry> entries = IntStream.range(0, 30)
                .mapToObj(index -> createEntry(index, valueBytes))
                .toList();

        List<ChangeBlock> blocks =
                new ChangeBlockWriter(TABLE, new long[1], new SpillableMemory(1 << 30, directory)).writeBlocks(entries);

        assertThat(blocks).hasSize(expectedBlockCount);
        int index = 0;
        for (ChangeBlock block : blocks) {
            Batch rows = block.openChanges(TABLE).rows().decodeRows();
            for (int row = 0; row < rows.rowCount(); row++, index++) {
                assertThat(createValue(index, valueBytes)
                                .equals(rows.getColumn(0).getObject(row)))
                        .as("row %d has its value", index)
                        .isTrue();
                assertThat(rows.getColumn(2).getObject(row)).isEqualTo((long) index);
            }
        }
        assertThat(index).isEqualTo(entries.size());
    }

    /** Each entry has its own range of values, so a merge widens them to 64 bits. */
    @ParameterizedTest
    @CsvSource({"1, 16", "1000, 1"})
    void mergesEntriesOfHundredsOfRowsUnlessTheirColumnsAreConstant(
            int distinctCount, int expectedBlockCount, @TempDir Path directory) {
        TableDefinition table = TABLE.withColumns(IntStream.rangeClosed(1, 20)
                .mapToObj(id -> new Column(id, "c" + id, DataType.BIGINT, true))
                .toList());
        Random random = new Random(1);
        List<DataEntry> entries = IntStream.range(0, 16)
                .mapToObj(position -> {
                    long min = random.nextLong() / 2;
                    Vector column = LongVector.of(
                            random.longs(500, min, min + distinctCount).toArray());
                    Batch rows = new Batch(Collections.nCopies(table.columns().size(), column), column.size());
                    byte[] payload = new RowChanges(rows, new int[column.size()], null).encode(table);
                    return new DataEntry(position, table.id(), 1, column.size(), payload);
                })
                .toList();

        assertThat(new ChangeBlockWriter(table, new long[1], new SpillableMemory(1 << 30, directory))
                        .writeBlocks(entries))
                .hasSize(expectedBlockCount);
    }

    private static DataEntry createEntry(int index, int valueBytes) {
        Batch row = Batch.of(VectorBuilder.repeat(new Value(DataType.TEXT, createValue(index, valueBytes)), 1));
        return new DataEntry(index, TABLE.id(), 1, 1, new RowChanges(row, new int[1], null).encode(TABLE));
    }

    private static ByteString createValue(int index, int valueBytes) {
        byte[] bytes = new byte[valueBytes];
        bytes[0] = (byte) index;
        return new ByteString(bytes);
    }
}
