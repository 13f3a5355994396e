package com.sonmar.incremental.view;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.incremental.FragmentCache;
import com.sonmar.incremental.LocalWorker;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheRequest.Effort;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.segment.PartitionPeers;
import com.sonmar.incremental.view.CheckpointStore.Envelope;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A second cache stands for the restarted process. Tiering has passed the saved state's positions by then. */
class ViewRecoveryTest {
    private static final String PANEL =
            "SELECT channel, count(*), sum(amount), max(t) FROM orders WHERE t > now() - interval '1 minute' GROUP BY 1";

    private final Random random = new Random(1);
    private Instant now = Instant.now();
    private long nextId;
    private TableFixture tables;
    private ObjectStore objects;
    private LocalWorker previous;
    private LocalWorker restarted;
    private Set<Integer> shards;
    private ViewRecovery previousRecovery;

    @BeforeEach
    void saveView(@TempDir Path directory) throws IOException {
        tables = new TableFixture(directory, 1 << 28);
        objects = tables.getContext().snapshots().archive().getStore();
        previous = new LocalWorker(tables);
        restarted = new LocalWorker(tables);
        shards = Set.copyOf(tables.getCut("orders").listShards());
        List.of(previous, restarted).forEach(worker -> worker.getCache().setOwnedShards(shards));
        insertRows();
        checkRefresh(previous, NOW, Effort.LOAD_ROWS);
        checkRefresh(previous, NOW, Effort.LOAD_ROWS);
        previousRecovery = enableRecovery(previous, "log");
        previous.getCache().skipRestore();
        previousRecovery.saveViews();
        insertRows();
        tables.archiveOrders();
        tables.appendRows("orders", drawRows(0), row -> row % 3 == 0);
    }

    @AfterEach
    void closeTables() {
        previous.close();
        restarted.close();
        tables.close();
    }

    @Test
    void restoredStateTakesInTheChangesSinceItWasSaved() {
        restoreViews("log");
        CacheResult result = checkRefresh(restarted, NOW + 5 * SECOND, Effort.LOAD_ROWS);
        assertThat(result.getOutcome()).isEqualTo(CacheOutcome.REFRESHED);
        assertThat(result.summary().readRowCount())
                .as("the changes of the stored state")
                .isGreaterThan(500);
    }

    @Test
    void restoreThatDidNotFinishIsNotRepeated() {
        ViewRecovery.SavedViews saved = previousRecovery.readViews(_ -> true);
        saved.restoreViews().warmViews(tables::getPositions);
        assertThat(previousRecovery.readViews(_ -> true).listRows())
                .as("after a finished restore")
                .isNotEmpty();

        restoreViews("log");
        assertThat(checkOutcome(restarted, PANEL, Effort.EXISTING_VIEW)).isEqualTo(CacheOutcome.COLD);

        now = now.plusSeconds(1);
        checkRefresh(previous, NOW, Effort.LOAD_ROWS);
        previousRecovery.saveViews();
        assertThat(previousRecovery.readViews(_ -> true).listRows())
                .as("after a later save")
                .isNotEmpty();
    }

    @Test
    void requestWaitsForARestoreThatOutlastsTheTimeoutOfTheListing() {
        ViewRecovery recovery = enableRecovery(restarted, "log");
        restarted
                .getCache()
                .restoreViews(recovery, Set.copyOf(tables.getCut("orders").listShards()), _ -> {
                    Futures.sleep(Duration.ofSeconds(11));
                    return true;
                });
        assertThat(checkRefresh(restarted, NOW + 5 * SECOND, Effort.LOAD_ROWS).getOutcome())
                .isEqualTo(CacheOutcome.REFRESHED);
    }

    @Test
    void restoreOmitsTheShardsThatAreNoLongerOwned() {
        FragmentCache cache = restarted.getCache();
        cache.restoreViews(enableRecovery(restarted, "log"), shards, _ -> {
            cache.setOwnedShards(Set.of(0));
            return true;
        });
        long tableId = tables.getCut("orders").getDefinition().id();
        assertThat(shards)
                .filteredOn(shard -> cache.findRequiredTailStart(tableId, shard) != Long.MAX_VALUE)
                .containsExactly(0);
    }

    @Test
    void restoreCancelsThePreviousOne() {
        ViewRecovery recovery = enableRecovery(restarted, "log");
        CompletableFuture<Boolean> readStart = new CompletableFuture<>();
        CompletableFuture<Boolean> readEnd = new CompletableFuture<>();
        Thread.startVirtualThread(() -> restarted.getCache().restoreViews(recovery, shards, _ -> {
            readStart.complete(true);
            try {
                return Futures.getResult(readEnd);
            } finally {
                readEnd.complete(true);
            }
        }));
        Futures.getResult(readStart);

        restarted.getCache().restoreViews(recovery, shards, _ -> true);

        await().until(readEnd::isDone);
        assertThat(checkRefresh(restarted, NOW + 5 * SECOND, Effort.LOAD_ROWS).getOutcome())
                .isEqualTo(CacheOutcome.REFRESHED);
    }

    @Test
    void onlyAViewOverHistoryWithAnOldStateIsComputedBeforeItsFirstRequest() {
        String historyPanel = "SELECT store, count(*) FROM orders WHERE t > now() - interval '1 hour' GROUP BY 1";
        saveRefreshedView(historyPanel);
        now = now.plus(Duration.ofMinutes(6));
        restoreViews("log");
        await().untilAsserted(() -> assertThat(checkOutcome(restarted, historyPanel, Effort.EXISTING_VIEW))
                .isEqualTo(CacheOutcome.REFRESHED));
        assertThat(checkOutcome(restarted, PANEL, Effort.EXISTING_VIEW)).isEqualTo(CacheOutcome.COLD);
    }

    /** A worker that is reloading hands nothing over to the others, which restore the same views. */
    @Test
    void workerIsReloadingFromItsStartUntilTheWindowIsResident() {
        ViewRecovery recovery = enableRecovery(restarted, "log");
        assertThat(restarted.getCache().isReloading()).isTrue();
        CompletableFuture<PartitionPeers.Reply> peerReply = new CompletableFuture<>();
        tables.setPeer(_ -> Futures.getResult(peerReply));
        restarted.getCache().restoreViews(recovery, shards, _ -> true);
        assertThat(restarted.getCache().isReloading()).isTrue();
        peerReply.complete(PartitionPeers.Reply.NONE);
        restarted.getCache().awaitReload();
        assertThat(restarted.getCache().isReloading()).isFalse();
        assertThat(checkOutcome(restarted, PANEL.replace("WHERE", "WHERE channel = 'web' AND"), Effort.RESIDENT_ROWS))
                .isEqualTo(CacheOutcome.FROM_SEGMENTS);
    }

    @Test
    void stateWithManyGroupsIsSaved() {
        String panel = "SELECT id, count(*), sum(amount) FROM orders WHERE t > now() - interval '1 minute' GROUP BY 1";
        IntStream.range(0, 20).forEach(_ -> insertRows());
        saveRefreshedView(panel);
        restoreViews("log");
        assertThat(checkOutcome(restarted, panel, Effort.EXISTING_VIEW)).isEqualTo(CacheOutcome.REFRESHED);
    }

    @ParameterizedTest
    @CsvSource({"1, 10, true", "5, 11, false", "300, 600, true", "300, 601, false"})
    void viewIsAbandonedAfterTwoOfItsIntervals(int intervalSeconds, int idleSeconds, boolean expectsRefresh) {
        RefreshForecast forecast = new RefreshForecast();
        forecast.recordRefresh(tables.planView(PANEL, NOW), 0);
        forecast.recordRefresh(
                tables.planView(PANEL, NOW), Duration.ofSeconds(intervalSeconds).toNanos());
        assertThat(forecast.expectsRefresh(Duration.ofSeconds(idleSeconds))).isEqualTo(expectsRefresh);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"truncated", "empty", "corrupt", "other state version", "other messages", "expired", "other log"
            })
    void unusableObjectCostsOnlyAFirstExecution(String defect) {
        String location = Iterables.getOnlyElement(listObjects());
        byte[] bytes = objects.read(location);
        Envelope envelope = ChecksummedCodec.decodeObject(location, bytes, Envelope.class);
        switch (defect) {
            case "truncated" -> bytes = Arrays.copyOf(bytes, bytes.length / 2);
            case "empty" -> bytes = new byte[0];
            case "corrupt" -> bytes[bytes.length - 20] ^= 1;
            case "other state version" ->
                bytes = ChecksummedCodec.encodeObject(new Envelope(0, envelope.timeZoneVersion(), envelope.views()));
            case "other messages" -> {
                envelope.views()[0] ^= 1;
                bytes = ChecksummedCodec.encodeObject(envelope);
            }
            case "expired" -> now = now.plus(Duration.ofMinutes(12));
            default -> {}
        }
        objects.write(location, bytes);
        restoreViews(defect.equals("other log") ? "restored-log" : "log");
        assertThat(checkRefresh(restarted, NOW, Effort.LOAD_ROWS).getOutcome()).isEqualTo(CacheOutcome.FROM_SEGMENTS);
    }

    @Test
    void objectIsReplacedAndExpires() {
        List<String> first = listObjects();
        now = now.plusSeconds(15);
        previousRecovery.saveViews();
        assertThat(listObjects()).hasSize(1).isNotEqualTo(first);
        now = now.plus(Duration.ofMinutes(12));
        restoreViews("log").saveViews();
        assertThat(listObjects()).isEmpty();
    }

    private List<String> listObjects() {
        return objects.list(objects.toLocation("log/views/"));
    }

    private ViewRecovery enableRecovery(LocalWorker worker, String objectPrefix) {
        return worker.getCache()
                .enableRecovery(new CheckpointStore(objects, objectPrefix, "worker-1", () -> now), Duration.ofHours(1));
    }

    private ViewRecovery restoreViews(String objectPrefix) {
        ViewRecovery recovery = enableRecovery(restarted, objectPrefix);
        restarted.getCache().restoreViews(recovery, shards, _ -> true);
        return recovery;
    }

    private void insertRows() {
        tables.appendRows("orders", drawRows(nextId), _ -> false);
        nextId += 500;
    }

    private List<List<Object>> drawRows(long firstId) {
        return LongStream.range(firstId, firstId + 500)
                .mapToObj(id -> TableFixture.drawRow(random, id, NOW - random.nextLong(70 * SECOND)))
                .toList();
    }

    private void saveRefreshedView(String sql) {
        checkOutcome(previous, sql, Effort.LOAD_ROWS);
        checkOutcome(previous, sql, Effort.LOAD_ROWS);
        now = now.plusSeconds(1);
        previousRecovery.saveViews();
    }

    private CacheOutcome checkOutcome(LocalWorker worker, String sql, Effort effort) {
        return checkRefresh(worker, sql, NOW, effort).getOutcome();
    }

    private CacheResult checkRefresh(LocalWorker worker, long nowMicros, Effort effort) {
        return checkRefresh(worker, PANEL, nowMicros, effort);
    }

    private CacheResult checkRefresh(LocalWorker worker, String sql, long nowMicros, Effort effort) {
        List<CacheResult> results = new ArrayList<>();
        tables.checkQuery(sql, nowMicros, tables.getPositions(), (cut, fragment) -> {
            results.add(worker.handleRequest(new CacheRequest.Refresh(cut, fragment, effort, null)));
            return results.getLast().hasOutput() ? results.getLast().batches() : tables.scanTable(cut, fragment);
        });
        return results.getLast();
    }
}
