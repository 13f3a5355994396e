package com.sonmar.ingest.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordedOutcomeTest {
    @Test
    void writesWithoutADigestTakeSpaceOnlyWhereTheirRowCountChanges() {
        List<Long> rowCounts = new ArrayList<>(Collections.nCopies(10_000, 1L));
        rowCounts.set(5000, 300L);
        RecordedOutcome outcome = new RecordedOutcome(
                new WriteDigest(1, 2, 3),
                new WriteDigest(4, 5, 6),
                1,
                7,
                List.of(8L),
                List.of(9),
                rowCounts,
                List.of(new RecordedOutcome.Delete(10, 11)));

        byte[] bytes = outcome.encode();

        assertThat(bytes).hasSizeLessThan(100);
        assertThat(RecordedOutcome.decode(bytes)).isEqualTo(outcome);
        assertThat(outcome.findRowCount(0, WriteDigest.of(8))).isEmpty();
        assertThat(outcome.findRowCount(5000, WriteDigest.of(8))).hasValue(300);
        assertThat(outcome.findRowCount(10_000, WriteDigest.of(8))).isEmpty();
    }

    @Test
    void anOutcomeOfFormatVersion1MatchesByItsRows() {
        ByteBuffer bytes = ByteBuffer.allocate(44)
                .put((byte) 1)
                .putLong(1)
                .putLong(2)
                .putLong(3)
                .putLong(4);
        bytes.put(new byte[] {5, 6, 1, 7, 1}).putInt(8).put(new byte[] {5, 0});

        RecordedOutcome outcome = RecordedOutcome.decode(bytes.array());

        assertThat(outcome.digest().matches(new WriteDigest(9, 2, 9))).isTrue();
        assertThat(outcome.digest().matches(new WriteDigest(9, 9, 9))).isFalse();
        assertThat(outcome.findRowCount(0, WriteDigest.of(8))).hasValue(5);
    }
}
