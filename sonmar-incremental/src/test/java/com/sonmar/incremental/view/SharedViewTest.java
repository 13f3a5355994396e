package com.sonmar.incremental.view;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.RankedQueue;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.LocalWorker;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.time.TimeRanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Refreshes one view concurrently, while the calls to the shard owners are held back. */
class SharedViewTest {
    private static final String PANEL =
            "SELECT store, count(*), sum(amount) FROM orders WHERE t > now() - interval '1 minute' GROUP BY 1";
    private static final int REFRESH_COUNT = 8;

    private final Random random = new Random(1);
    private final MemoryPool pool = new MemoryPool(1 << 26, 1 << 26, null);
    private final List<TimeRanges> removedTimes = new CopyOnWriteArrayList<>();
    private final AtomicInteger callCount = new AtomicInteger();
    private volatile CompletableFuture<Boolean> release = CompletableFuture.completedFuture(true);

    /** The refresh with {@code canceledIndex} is canceled during its call. */
    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 3})
    void refreshesCallTheShardOwnersAtOnce(int canceledIndex, @TempDir Path directory) throws IOException {
        try (TableFixture tables = new TableFixture(directory, 1 << 28);
                LocalWorker worker = new LocalWorker(tables);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Views views = new Views(
                    holdDeltas(worker), tables.getContext().snapshots(), tables::getPositions, pool, 1 << 20, _ -> {});
            upsertRows(tables);
            checkRefresh(tables, views, NOW, tables.getPositions());
            callCount.set(0);
            release = new CompletableFuture<>();
            List<Future<CacheOutcome>> refreshes = new ArrayList<>();
            try {
                for (int index = 1; index <= REFRESH_COUNT; index++) {
                    upsertRows(tables);
                    long nowMicros = NOW + index * SECOND / 10;
                    Positions positions = tables.getPositions();
                    refreshes.add(threads.submit(() -> checkRefresh(tables, views, nowMicros, positions)));
                    await().until(() -> callCount.get() == refreshes.size());
                }
                if (canceledIndex >= 0) {
                    refreshes.remove(canceledIndex).cancel(true);
                }
            } finally {
                release.complete(true);
            }
            assertThat(refreshes).allMatch(refresh -> Futures.getResult(refresh) == CacheOutcome.REFRESHED);
            assertThat(callCount.get()).isLessThanOrEqualTo(canceledIndex < 0 ? REFRESH_COUNT : 3 * REFRESH_COUNT);
        }
    }

    @Test
    void stepAfterACanceledOneFollowsTheRunningStepBeforeIt(@TempDir Path directory) throws IOException {
        try (TableFixture tables = new TableFixture(directory, 1 << 28);
                LocalWorker worker = new LocalWorker(tables);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Views views = new Views(
                    holdDeltas(worker), tables.getContext().snapshots(), tables::getPositions, pool, 1 << 20, _ -> {});
            upsertRows(tables);
            Positions positions = tables.getPositions();
            checkRefresh(tables, views, NOW, positions);
            release = new CompletableFuture<>();
            List<Future<CacheOutcome>> refreshes = new ArrayList<>();
            try {
                refreshes.add(threads.submit(() -> checkRefresh(tables, views, NOW + 7 * SECOND, positions)));
                await().until(() -> removedTimes.size() == 1);
                try (ExecutorService canceled = Executors.newVirtualThreadPerTaskExecutor()) {
                    var _ = canceled.submit(() -> checkRefresh(tables, views, NOW + 8 * SECOND, positions));
                    await().until(() -> removedTimes.size() == 2);
                    canceled.shutdownNow();
                }
                refreshes.add(threads.submit(() -> checkRefresh(tables, views, NOW + 9 * SECOND, positions)));
                await().until(() -> removedTimes.size() == 3);
            } finally {
                release.complete(true);
            }
            assertThat(refreshes).allMatch(refresh -> Futures.getResult(refresh) == CacheOutcome.REFRESHED);
            assertThat(removedTimes).extracting(TimeRanges::getLength).containsExactly(7 * SECOND, SECOND, 2 * SECOND);
        }
    }

    @Test
    void refreshesThatAwaitTheFirstStateStepInTheOrderOfTheirWindows(@TempDir Path directory) throws IOException {
        try (TableFixture tables = new TableFixture(directory, 1 << 28);
                LocalWorker worker = new LocalWorker(tables);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Views views = new Views(
                    holdDeltas(worker), tables.getContext().snapshots(), tables::getPositions, pool, 1 << 20, _ -> {});
            List<Future<CacheOutcome>> refreshes =
                    startWaitingRefreshes(tables, views, threads, List.of(0, 7, 1, 6, 2, 5, 3, 4));

            assertThat(refreshes).allMatch(refresh -> Futures.getResult(refresh).hasOutput());
            assertThat(removedTimes).hasSize(7).allMatch(times -> times.getLength() == SECOND);
        }
    }

    @RepeatedTest(5)
    void refreshesThatAwaitTheFirstStateCanCatchUp(@TempDir Path directory) throws IOException {
        try (TableFixture tables = new TableFixture(directory, 1 << 28);
                LocalWorker worker = new LocalWorker(tables);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Views views = new Views(
                    holdDeltas(worker), tables.getContext().snapshots(), tables::getPositions, pool, 1 << 20, _ -> {});
            try {
                List<Future<CacheOutcome>> refreshes =
                        startWaitingRefreshes(tables, views, threads, List.of(0, 28, 12, 26, 14, 24, 16, 22));

                await().atMost(Duration.ofMinutes(1))
                        .until(() -> refreshes.stream().allMatch(Future::isDone));
                assertThat(refreshes).allMatch(refresh -> refresh.resultNow().hasOutput());
            } finally {
                threads.shutdownNow();
            }
        }
    }

    /** Returns once a refresh for each of {@code offsetSeconds} has waited for the view's first state. */
    private List<Future<CacheOutcome>> startWaitingRefreshes(
            TableFixture tables, Views views, ExecutorService threads, List<Integer> offsetSeconds) {
        upsertRows(tables);
        Positions positions = tables.getPositions();
        release = new CompletableFuture<>();
        List<Future<CacheOutcome>> refreshes = new ArrayList<>();
        try {
            for (int seconds : offsetSeconds) {
                long nowMicros = NOW + seconds * SECOND;
                refreshes.add(threads.submit(() -> checkRefresh(tables, views, nowMicros, positions)));
                await().until(() -> callCount.get() == 1);
            }
            await().until(() ->
                    views.listViews().getFirst().getWaitingRefreshes().countRefreshes() == offsetSeconds.size());
        } finally {
            release.complete(true);
        }
        return refreshes;
    }

    @Test
    void viewThatIsBehindReadsEachRowOnceAlthoughRefreshesAreCanceled(@TempDir Path directory) throws IOException {
        try (TableFixture tables = new TableFixture(directory, 1 << 28);
                LocalWorker worker = new LocalWorker(tables);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Views views = new Views(
                    holdDeltas(worker), tables.getContext().snapshots(), tables::getPositions, pool, 1 << 20, _ -> {});
            upsertRows(tables);
            Positions positions = tables.getPositions();
            checkRefresh(tables, views, NOW, positions);
            RankedQueue catchUps = views.listViews().getFirst().getCatchUps();
            release = new CompletableFuture<>();
            List<Future<CacheOutcome>> refreshes = new ArrayList<>();
            try {
                try (ExecutorService canceled = Executors.newVirtualThreadPerTaskExecutor()) {
                    var _ = canceled.submit(() -> checkRefresh(tables, views, NOW + 20 * SECOND, positions));
                    await().until(() -> removedTimes.size() == 1);
                    var _ = canceled.submit(() -> checkRefresh(tables, views, NOW + 31 * SECOND, positions));
                    await().until(() -> catchUps.countWaiters() == 1);
                    canceled.shutdownNow();
                }
                for (int seconds : List.of(45, 33)) {
                    refreshes.add(threads.submit(() -> checkRefresh(tables, views, NOW + seconds * SECOND, positions)));
                    await().until(() -> catchUps.countWaiters() == 1 + refreshes.size());
                }
            } finally {
                release.complete(true);
            }

            assertThat(refreshes).allMatch(refresh -> Futures.getResult(refresh) == CacheOutcome.REFRESHED);
            assertThat(removedTimes)
                    .extracting(TimeRanges::getLength)
                    .containsExactly(20 * SECOND, 13 * SECOND, 12 * SECOND);
        }
    }

    private CachePeers holdDeltas(CachePeers peers) {
        return Reflection.newProxy(CachePeers.class, (_, method, arguments) -> {
            if (arguments[0] instanceof CacheRequest.Delta delta) {
                callCount.incrementAndGet();
                if (delta.removal() instanceof CacheRequest.Removal removal) {
                    removedTimes.add(removal.rows().times());
                }
                Futures.getResult(release);
                return peers.computeDelta(delta, (MemoryBudget) arguments[1]);
            }
            return method.invoke(peers, arguments);
        });
    }

    private void upsertRows(TableFixture tables) {
        tables.appendRows(
                "orders",
                Stream.generate(() ->
                                TableFixture.drawRow(random, random.nextInt(2000), NOW - random.nextLong(70 * SECOND)))
                        .limit(500)
                        .toList(),
                _ -> false);
    }

    private CacheOutcome checkRefresh(TableFixture tables, Views views, long nowMicros, Positions positions) {
        List<CacheOutcome> outcomes = new ArrayList<>();
        tables.checkQuery(PANEL, nowMicros, positions, (cut, fragment) -> {
            CacheResult result = views.refreshView(
                    new CacheRequest.Refresh(cut, fragment, CacheRequest.Effort.LOAD_ROWS, null), pool.createBudget());
            outcomes.add(result.getOutcome());
            return result.batches();
        });
        return outcomes.getLast();
    }
}
