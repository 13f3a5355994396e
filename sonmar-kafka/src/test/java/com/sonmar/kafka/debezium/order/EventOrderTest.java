package com.sonmar.kafka.debezium.order;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.debezium.decode.DebeziumEvents;
import com.sonmar.kafka.debezium.decode.RowChange;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EventOrderTest {
    private static final DebeziumEvents EVENTS =
            new DebeziumEvents(new TableDefinition(1, "orders", List.of(), List.of(), 1, List.of(), null));

    /** The first event has the earlier timestamps. {@code expectedOrder} is -1 if it is the earlier change, and 0 if that is unknown. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            u | {}                                          | {}                                            | 0
            u | {"lsn": 10}                                 | {"lsn": 9}                                    | 1
            u | {"lsn": 10, "ts_ms": 2}                     | {"lsn": 9, "ts_ms": 1}                        | 1
            u | {"lsn": 10, "ts_ms": 1}                     | {"lsn": 9, "ts_ms": 2}                        | 0
            r | {"lsn": 10}                                 | {"lsn": 9}                                    | 0
            r | {"lsn": 10}                                 | {"lsn": 9, "sequence": "[\\"8\\",\\"9\\"]"}   | 1
            r | {"lsn": 10}                                 | {"lsn": 9, "sequence": "[\\"11\\",\\"9\\"]"}  | -1
            u | {"lsn": 9, "sequence": "[\\"7\\",\\"9\\"]"} | {"lsn": 10, "sequence": "[\\"6\\",\\"10\\"]"} | 1
            u | {"lsn": 10, "sequence": "[null,\\"10\\"]"}  | {"lsn": 9, "sequence": "[\\"6\\",\\"9\\"]"}   | 1
            r | {"file": "bin.01", "pos": 9}                | {"file": "bin.01", "pos": 4}                  | 1
            r | {"sequence": "[\\"7\\",", "ts_ms": 1}       | {"lsn": 6, "ts_ms": 2}                        | 1
            u | {"file": "bin.000010", "pos": 4}            | {"file": "bin.000009", "pos": 900}            | 1
            """)
    void onlyPositionsOrderEvents(String firstOperation, String firstSource, String secondSource, int expectedOrder) {
        RowChange first = createChange(firstOperation, firstSource, 1);
        RowChange second = createChange("u", secondSource, 2);
        assertThat(EventOrder.compareEvents(first, second)).isEqualTo(expectedOrder);
        assertThat(EventOrder.compareEvents(second, first)).isEqualTo(-expectedOrder);
    }

    /** PostgreSQL logs an insert before it waits for the transaction that deletes its key. */
    @Test
    void insertThatWaitedForTheConnectorsFirstTransactionIsNotOlder() {
        RowChange delete = createChange("d", "{\"lsn\": 10, \"sequence\": \"[null,\\\"10\\\"]\", \"ts_ms\": 5}", 1);
        RowChange insert = createChange("c", "{\"lsn\": 9, \"sequence\": \"[\\\"11\\\",\\\"9\\\"]\", \"ts_ms\": 5}", 2);

        assertThat(EventOrder.isOlderThanPrevious(insert, delete)).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"file": "bin.01", "pos": 1425, "row": 2} | {"file": "bin.01", "pos": 1425, "row": 0} | false
            {"file": "bin.01", "pos": -120}           | {"file": "bin.01", "pos": -45}            | false
            {"file": "bin.07", "pos": 900}            | {"file": "bin.01", "pos": 400}            | false
            {"scn": "9"}                              | {"scn": "8"}                              | false
            {"commit_scn": "10", "scn": "9"}          | {"commit_scn": "10", "scn": "8"}          | false
            {"commit_scn": "7", "scn": "8"}           | {"commit_scn": "6", "scn": "9"}           | false
            {"commit_lsn": "0a", "change_lsn": "09"}  | {"commit_lsn": "0a", "change_lsn": "08"}  | false
            {"commit_scn": "10", "scn": "9"}          | {"commit_scn": "8", "scn": "7"}           | true
            {"commit_lsn": "0a", "change_lsn": "09"}  | {"commit_lsn": "08", "change_lsn": "07"}  | true
            {"lsn": 10}                               | {"lsn": 9}                                | true
            """)
    void onlyAPositionThatProvesTheOrderOverridesOffsets(String firstSource, String secondSource, boolean isOlder) {
        assertThat(EventOrder.isOlderThanPrevious(
                        createChange("u", secondSource, 2), createChange("c", firstSource, 1)))
                .isEqualTo(isOlder);
    }

    /** The sources are those of a compressed MySQL transaction, and of MariaDB without binlog_legacy_event_pos. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"file": "bin.01", "pos": 1425, "row": 2} | {"file": "bin.01", "pos": 1425, "row": 0}
            {"file": "bin.01", "pos": -120}           | {"file": "bin.01", "pos": -45}
            {"file": "bin.01", "pos": 300}            | {"file": "bin.01", "pos": 0}
            """)
    void changesWithoutDistinctBinlogPositionsHaveNoOrder(String firstSource, String secondSource) {
        RowChange first = createChange("u", firstSource, 1);
        RowChange second = createChange("u", secondSource, 2);
        assertThat(EventOrder.compareEvents(first, second)).isZero();
        assertThat(EventOrder.areInterchangeable(first, second)).isFalse();
    }

    private static RowChange createChange(String operation, String source, int emitNanos) {
        String event = "{\"op\": \"%s\", \"source\": %s, \"ts_ns\": %d}".formatted(operation, source, emitNanos);
        return EVENTS.describeChange(
                new ConsumerRecord<>("changes", 0, 0, null, event.getBytes(StandardCharsets.UTF_8)));
    }
}
