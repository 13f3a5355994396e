package com.sonmar.tiering.summary;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.incremental.summary.CellLayout;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CellTableTest {
    /** The cells of one batch share a value, and their states would take six times the limit of all tables. */
    @Test
    void flushesWithinABatchOfLargeCells() {
        int valueBytes = 50_000;
        long maxCellCount = HeapLimit.SUMMARY_CELLS.getBytes() / valueBytes;
        int cellCount = Math.toIntExact(6 * maxCellCount);
        Column amount = new Column(2, "amount", DataType.NUMERIC, true);
        TableDefinition table = new TableDefinition(
                1,
                "sales",
                List.of(new Column(1, "t", DataType.TIMESTAMPTZ, false), amount),
                List.of(),
                1,
                List.of(),
                0);
        SummaryDefinition definition = new SummaryDefinition(
                List.of(), List.of(new SummaryDefinition.Measure("max", SummaryDefinition.Field.of(amount), null)));
        List<Integer> flushedCounts = new ArrayList<>();
        CellTable cells = new CellTable(
                new CellLayout(table, definition), 1, Long.MAX_VALUE, full -> flushedCounts.add(full.getCellCount()));
        BigDecimal value = new BigDecimal(BigInteger.ONE.shiftLeft(Byte.SIZE * valueBytes));

        cells.addCells(Batch.of(
                LongVector.of(LongStream.range(0, cellCount).toArray()),
                VectorBuilder.repeat(new Value(DataType.NUMERIC, value), cellCount)));
        cells.flushCells();

        assertThat(flushedCounts).allMatch(count -> count <= 1.5 * maxCellCount);
        assertThat(flushedCounts.stream().mapToInt(Integer::intValue).sum()).isEqualTo(cellCount);
    }
}
