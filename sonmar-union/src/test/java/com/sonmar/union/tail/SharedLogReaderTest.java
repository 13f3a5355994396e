package com.sonmar.union.tail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.log.CutRound;
import com.sonmar.log.DataEntry;
import com.sonmar.log.InMemoryLogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogReader;
import com.sonmar.log.PollResult;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.TableLogReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SharedLogReaderTest {
    private static final long SMALL_TABLE_ID = 1;
    private static final long LARGE_TABLE_ID = 2;
    private static final LogPart SMALL_PART = new LogPart(0, SMALL_TABLE_ID, 1, new byte[1]);
    private static final LogPart OTHER_PART = new LogPart(0, LARGE_TABLE_ID, 1, new byte[1]);

    private final InMemoryLogClient log = new InMemoryLogClient(1);
    private final AtomicInteger largeEntryCount = new AtomicInteger();

    private final class CountingLog implements LogReader {
        @Override
        public int getShardCount() {
            return 1;
        }

        @Override
        public CompletableFuture<CutRound> runCutRound() {
            return log.runCutRound();
        }

        @Override
        public CompletableFuture<ReadResult> read(ReadRequest request) {
            return log.read(request).thenApply(result -> {
                largeEntryCount.addAndGet((int) result.entries().stream()
                        .filter(entry -> entry.tableId() == LARGE_TABLE_ID)
                        .count());
                return result;
            });
        }

        @Override
        public CompletableFuture<PollResult> pollShard(ReadRequest request, int readerIndex) {
            return read(request).thenApply(result -> new PollResult(result, List.of(result.nextPosition())));
        }
    }

    @Test
    void findsATablesLastEntryOnlyWithinThePolledPositions() {
        try (SharedLogReader shared = new SharedLogReader(log)) {
            log.commitParts(0, SMALL_PART, OTHER_PART);
            assertThat(shared.findTableEnd(SMALL_TABLE_ID, 0, 0, 2)).isEqualTo(2);
            startPolling(shared);
            log.commitParts(0, OTHER_PART, SMALL_PART, OTHER_PART, SMALL_PART);
            await().until(() -> shared.findTableEnd(LARGE_TABLE_ID, 0, 5, 6) == 5);

            assertThat(shared.findTableEnd(SMALL_TABLE_ID, 0, 0, 6)).isEqualTo(6);
            assertThat(shared.findTableEnd(SMALL_TABLE_ID, 0, 0, 5)).isEqualTo(4);
            assertThat(shared.findTableEnd(SMALL_TABLE_ID, 0, 4, 5)).isEqualTo(4);
            assertThat(shared.findTableEnd(SMALL_TABLE_ID, 0, 0, 3))
                    .as("before the first poll")
                    .isEqualTo(2);
            assertThat(shared.findTableEnd(SMALL_TABLE_ID, 0, 0, 1))
                    .as("before the first poll")
                    .isEqualTo(1);
            assertThat(shared.findTableEnd(SMALL_TABLE_ID, 0, 6, 7))
                    .as("beyond the last poll")
                    .isEqualTo(7);
        }
    }

    @Test
    void completesAWatchOnlyForItsTableAndPositions() {
        try (SharedLogReader shared = new SharedLogReader(log)) {
            log.commitParts(0, SMALL_PART);
            startPolling(shared);
            CompletableFuture<Boolean> watch = shared.watchTable(SMALL_TABLE_ID, List.of(2L));

            log.commitParts(0, SMALL_PART, OTHER_PART);
            shared.watchTable(LARGE_TABLE_ID, List.of(0L)).join();
            assertThat(watch).isNotDone();
            assertThat(shared.watchTable(SMALL_TABLE_ID, List.of(1L))).isCompletedWithValue(true);

            log.commitParts(0, SMALL_PART);
            assertThat(watch.join()).isTrue();
        }
    }

    @Test
    void firstReadTakesThePolledEntryAndASecondOneAsksTheLog() {
        try (SharedLogReader shared = new SharedLogReader(new CountingLog())) {
            log.commitParts(0, SMALL_PART);
            startPolling(shared);
            log.commitParts(0, OTHER_PART);
            shared.watchTable(LARGE_TABLE_ID, List.of(1L)).join();
            TableLogReader reader = new TableLogReader(shared, LARGE_TABLE_ID, 0);
            List<DataEntry> entries = new ArrayList<>();

            reader.readCommitted(1, result -> entries.addAll(result.entries()));
            assertThat(largeEntryCount).hasValue(1);
            reader.readCommitted(1, result -> entries.addAll(result.entries()));

            assertThat(largeEntryCount).hasValue(2);
            assertThat(entries).extracting(DataEntry::position).containsExactly(1L, 1L);
        }
    }

    @Test
    void completesAPositionsWatchOnItsArrivalOrWithoutAPoll() {
        SharedLogReader shared = new SharedLogReader(log);
        log.commitParts(0, SMALL_PART);
        assertThat(shared.watchPosition(0, 4)).isDone();
        startPolling(shared);
        log.commitParts(0, OTHER_PART);
        await().until(() -> shared.findTableEnd(SMALL_TABLE_ID, 0, 1, 2) == 1);
        CompletableFuture<Boolean> watch = shared.watchPosition(0, 4);
        CompletableFuture<Boolean> laterWatch = shared.watchPosition(0, 5);

        log.commitParts(0, OTHER_PART);
        shared.watchPosition(0, 3).join();
        assertThat(watch).isNotDone();

        log.commitParts(0, OTHER_PART);
        watch.join();
        assertThat(laterWatch).isNotDone();
        shared.close();
        assertThat(laterWatch).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void knowsTheCutOfAnEntryWhenItsWatchCompletes() {
        try (SharedLogReader shared = new SharedLogReader(new CountingLog())) {
            log.commitParts(0, SMALL_PART);
            assertThat(shared.findPolledCut()).isEmpty();
            startPolling(shared);
            CompletableFuture<Optional<List<Long>>> cut =
                    shared.watchTable(LARGE_TABLE_ID, List.of(1L)).thenApply(_ -> shared.findPolledCut());

            log.commitParts(0, OTHER_PART);

            assertThat(cut.join()).contains(List.of(2L));
        }
    }

    private static void startPolling(SharedLogReader shared) {
        shared.setOwnedShards(Set.of(0));
        new TableLogReader(shared, SMALL_TABLE_ID, 0).readRange(0, 1, Long.MAX_VALUE, _ -> {});
    }

    @Test
    void readsOneReplyOfAnotherTablesLargeCommit() {
        try (SharedLogReader shared = new SharedLogReader(new CountingLog())) {
            shared.setOwnedShards(Set.of(0));
            TableLogReader reader = new TableLogReader(shared, SMALL_TABLE_ID, 0);
            List<DataEntry> entries = new ArrayList<>();
            log.commitParts(0, SMALL_PART);
            long position = reader.readRange(0, 1, Long.MAX_VALUE, result -> entries.addAll(result.entries()));

            LogPart largePart = new LogPart(0, LARGE_TABLE_ID, 1, new byte[4 << 20]);
            log.commitParts(0, Collections.nCopies(256, largePart).toArray(LogPart[]::new));
            long endPosition = log.commitParts(0, SMALL_PART).getFirst();
            reader.readRange(position, endPosition, Long.MAX_VALUE, result -> entries.addAll(result.entries()));

            assertThat(entries).extracting(DataEntry::position).containsExactly(0L, endPosition - 1);
            assertThat(largeEntryCount).hasValueLessThanOrEqualTo(1);
        }
    }
}
