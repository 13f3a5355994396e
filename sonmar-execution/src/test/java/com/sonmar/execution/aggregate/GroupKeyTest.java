package com.sonmar.execution.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.type.DataType;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GroupKeyTest {
    @Test
    void floatKeyThatTheFirstKeyDoesNotDetermineAddsNoGroup() {
        int rowCount = 1000;
        GroupTable table = new GroupTable(List.of(DataType.BIGINT, DataType.BIGINT, DataType.DOUBLE), List.of());

        table.mergeStates(Batch.of(
                LongVector.of(new long[rowCount]),
                LongVector.of(LongStream.range(0, rowCount).toArray()),
                new DoubleVector(
                        LongStream.range(0, rowCount).mapToDouble(row -> -row).toArray(), null, rowCount)));

        assertThat(table.getGroupCount()).isEqualTo(rowCount);
    }
}
