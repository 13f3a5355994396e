package com.sonmar.logserver.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.IdempotentPart;
import com.sonmar.log.protocol.WriteId;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyedRecordTableTest {
    private final KeyedRecordTable table = new KeyedRecordTable();

    @Test
    void findsExactlyTheUnexpiredRecords() {
        for (long position = 0; position < 1000; position++) {
            putRecord(position, position);
        }
        table.expireRecords(400);
        putRecord(1000, 1000);

        assertThat(LongStream.range(0, 1100)
                        .mapToObj(part -> table.findRecord(createId(part)))
                        .filter(Objects::nonNull)
                        .map(WriteRecord::position))
                .isEqualTo(LongStream.rangeClosed(400, 1000).boxed().toList());
        table.expireRecords(2000);
        assertThat(table.getHeapBytes()).isZero();
    }

    @Test
    void keepsTheLaterUseOfAKeyInEitherOrder() {
        putRecord(1, 5);
        putRecord(1, 9);
        putRecord(1, 5);

        assertThat(table.streamRecords(Long.MAX_VALUE).map(WriteRecord::position))
                .containsExactly(9L);
    }

    private void putRecord(long part, long position) {
        table.putRecord(createId(part), new WriteRecord(createId(part), position, 1, position, new byte[3]));
    }

    private static WriteId.Keyed createId(long part) {
        return WriteId.Keyed.ofPart(new IdempotentPart("key", part));
    }
}
