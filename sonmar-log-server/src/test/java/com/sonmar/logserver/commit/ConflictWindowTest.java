package com.sonmar.logserver.commit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.sonmar.log.TableKeys;
import com.sonmar.log.protocol.Proposal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ConflictWindowTest {
    private final ConflictWindow window = new ConflictWindow(10, 100);

    @Test
    void reportsOnlyLaterWritesOfTheSameKeyAndTable() {
        window.addWrite(new TableKeys(1, new long[] {5, -7}), 11);

        assertThat(hasConflict(1, 10, 9, -7)).isTrue();
        assertThat(hasConflict(1, 11, 9, -7)).isFalse();
        assertThat(hasConflict(2, 10, 9, -7)).isFalse();
        assertThat(hasConflict(1, 10, 9)).isFalse();
    }

    @Test
    void reportsAConflictForCutsThatItDoesNotCover() {
        assertThat(hasConflict(1, 9, 9)).isTrue();
        window.addWrite(new TableKeys(1, new long[60]), 11);
        window.addWrite(new TableKeys(1, new long[60]), 12);

        assertThat(hasConflict(1, 10, 9)).isTrue();
        assertThat(hasConflict(1, 11, 9)).isFalse();
        assertThat(hasConflict(2, 10, 9)).as("another table's eviction").isFalse();
    }

    @Test
    void agreesWithAScanOfAllWrites() {
        Random random = new Random(1);
        ConflictWindow largeWindow = new ConflictWindow(0, 60_000);
        List<TableKeys> writes = new ArrayList<>();
        for (int count = 0; count < 4000; count++) {
            writes.add(drawKeys(random));
            largeWindow.addWrite(writes.getLast(), writes.size());
            // Half of the time no condition indexes the writes.
            if (count % 1000 < 500) {
                continue;
            }
            TableKeys read = drawKeys(random);
            int since = Math.max(0, writes.size() - random.nextInt(600));

            assertThat(largeWindow.hasConflict(new Proposal.Condition(read, since)))
                    .isEqualTo(
                            writes.subList(since, writes.size()).stream().anyMatch(written -> overlaps(written, read)));
        }
    }

    private static TableKeys drawKeys(Random random) {
        return new TableKeys(
                random.nextInt(3),
                random.nextInt(1000) == 0
                        ? null
                        : random.longs(30, -200_000, 200_000).toArray());
    }

    private static boolean overlaps(TableKeys written, TableKeys read) {
        long[] writtenHashes = written.keyHashes();
        return written.tableId() == read.tableId()
                && (writtenHashes == null
                        || read.keyHashes() == null
                        || Arrays.stream(read.keyHashes()).anyMatch(hash -> Longs.contains(writtenHashes, hash)));
    }

    private boolean hasConflict(long tableId, long sincePositionSum, long... keyHashes) {
        return window.hasConflict(new Proposal.Condition(new TableKeys(tableId, keyHashes), sincePositionSum));
    }
}
