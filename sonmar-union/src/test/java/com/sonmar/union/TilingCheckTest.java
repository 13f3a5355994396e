package com.sonmar.union;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.IntegerRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class TilingCheckTest {
    private final LogRange range = new LogRange(3, 10, 20);
    private final Split tail = new Split.Tail(range);
    private final Split file =
            new Split.File(new ArchiveFile("s3://b/f", 1000, 50, 3, null, IntegerRange.EMPTY, null), range);
    private final TilingCheck check = new TilingCheck(List.of(tail, file));

    @Test
    void isCompleteOnlyWithEveryReceipt() {
        check.addReceipts(List.of(new SplitReceipt.Tail(range)));
        assertThatThrownBy(check::checkComplete).hasMessageContaining("s3://b/f");
        check.addReceipts(List.of(new SplitReceipt.File("s3://b/f", 0, range)));
        check.checkComplete();
    }

    @Test
    void refusesASplitReadTwice() {
        assertThatThrownBy(() -> check.addReceipts(List.of(tail.getExpectedReceipt(), tail.getExpectedReceipt())))
                .hasMessageContaining("read already");
    }

    @Test
    void refusesAnotherRangeOrDeletionVector() {
        LogRange shorter = new LogRange(3, 10, 19);
        for (SplitReceipt receipt : List.of(
                new SplitReceipt.Tail(shorter),
                new SplitReceipt.File("s3://b/f", 0, shorter),
                new SplitReceipt.File("s3://b/f", 1, range))) {
            assertThatThrownBy(() -> check.addReceipts(List.of(receipt))).hasMessageContaining("outside the cut");
        }
    }
}
