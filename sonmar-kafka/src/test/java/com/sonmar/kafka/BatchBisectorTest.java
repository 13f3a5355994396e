package com.sonmar.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.error.SqlState;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class BatchBisectorTest {
    private final BatchBisector bisector = new BatchBisector();
    private final List<ConsumerRecord<byte[], byte[]>> records = IntStream.range(0, 8)
            .mapToObj(offset -> new ConsumerRecord<>("changes", 0, offset, new byte[0], new byte[0]))
            .toList();

    @Test
    void theLimitGrowsOnlyAfterTheFailedBatch() {
        bisector.recordFailure(records, true, SqlState.PROGRAM_LIMIT_EXCEEDED.toException("too large"));
        assertThat(bisector.takeRefusals(records)).isEmpty();
        bisector.recordCommit(4);
        assertThat(bisector.getMaxRecordCount()).isEqualTo(4);
        bisector.recordCommit(4);
        assertThat(bisector.getMaxRecordCount()).isEqualTo(8);
    }

    @Test
    void onlyAPermanentFailureRefusesARecord() {
        var batch = records.subList(3, 4);
        for (SqlState state : List.of(SqlState.OUT_OF_MEMORY, SqlState.SERIALIZATION_FAILURE, SqlState.IO_ERROR)) {
            bisector.recordFailure(batch, true, state.toException("transient"));
            assertThat(bisector.takeRefusals(records)).isEmpty();
        }
        bisector.recordFailure(batch, true, SqlState.PROGRAM_LIMIT_EXCEEDED.toException("too large"));
        assertThat(bisector.takeRefusals(records)).containsOnlyKeys(batch);
        assertThat(bisector.takeRefusals(records)).isEmpty();
    }
}
