package com.sonmar.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.log.CutPositions;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.ReadRequest;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundPlannerTest {
    private static final TableDefinition TABLE = new TableDefinition(
            1, "events", List.of(new Column(1, "id", DataType.BIGINT, false)), List.of(), 1, List.of(), null);
    private static final int ENTRY_COUNT = 3200;
    private static final byte[] PAYLOAD = new byte[64 << 10];

    /** The first half of the entries has 10 rows each, and the second half 100. */
    @ParameterizedTest
    @CsvSource({"25, 3", "5000, 500", "66000, 2100", "176000, 3200", "1000000, 3200"})
    void endsNearTheRowLimitAfterReadingOnlySamples(int maxRowCount, long expectedPosition) {
        InMemoryLogClient log = new InMemoryLogClient(1);
        for (int index = 0; index < ENTRY_COUNT; index++) {
            log.commitParts(Long.MAX_VALUE, new LogPart(0, TABLE.id(), index < ENTRY_COUNT / 2 ? 10 : 100, PAYLOAD));
        }
        LongAdder requestedBytes = new LongAdder();
        LogClient countingLog = Reflection.newProxy(LogClient.class, (_, method, arguments) -> {
            if (arguments != null && arguments[0] instanceof ReadRequest request) {
                requestedBytes.add(request.maxBytes());
            }
            return method.invoke(log, arguments);
        });

        CutPositions end = new RoundPlanner(countingLog, maxRowCount)
                .findEndCut(TABLE, List.of(0L), 0, new CutPositions(List.of((long) ENTRY_COUNT), 0));

        assertThat(end.positions().getFirst()).isBetween(expectedPosition, expectedPosition + 4);
        assertThat(requestedBytes.sum()).isLessThan((long) ENTRY_COUNT * PAYLOAD.length / 40);
    }
}
