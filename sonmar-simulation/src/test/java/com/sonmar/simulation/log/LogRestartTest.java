package com.sonmar.simulation.log;

import static com.sonmar.simulation.environment.SimulatedDisk.flipBit;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogRegister;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.RefusalReason;
import com.sonmar.simulation.environment.Scheduler;
import com.sonmar.simulation.log.LogCluster.LogHost;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nodes start from the summaries of their segments, and verify the entries while they serve. */
class LogRestartTest {
    private static final int ENTRY_COUNT = 100;
    private static final int PAYLOAD_BYTES = 8 * LogCluster.SEGMENT_BYTES;

    private final Scheduler scheduler = new Scheduler(7);
    private final LogCluster cluster = new LogCluster(scheduler, 3, 1);
    private final LogClient client = cluster.startClient();
    private final KeyedWriter writer = new KeyedWriter(cluster);

    enum SummaryDamage {
        MISSING,
        TRUNCATED,
        CORRUPT_LENGTH,
        CORRUPT_RECORD,
        CORRUPT_KEYS
    }

    @BeforeEach
    void startCluster() {
        cluster.waitUntilReady();
    }

    @Test
    void acceptsWritesBeforeItHasReadTheLog() {
        appendLargeEntries(ENTRY_COUNT);
        cluster.hosts.forEach(host -> host.setMaxDiskDelay(Duration.ofMillis(200)));
        long earlierByteCount = sumReadBytes();

        restartAllHosts();
        appendLargeEntries(1);

        long storedByteCount = 3L * ENTRY_COUNT * PAYLOAD_BYTES;
        assertThat(sumReadBytes() - earlierByteCount).isLessThan(storedByteCount / 5);
        assertThat(readEntries(ENTRY_COUNT - 10).entries()).isNotEmpty();
        assertThat(cluster.hosts).noneMatch(LogHost::isReady);
        cluster.waitUntilReady();
        assertThat(sumReadBytes() - earlierByteCount).isGreaterThan(storedByteCount);
        assertThat(countReadableEntries()).isEqualTo(ENTRY_COUNT + 1);
        assertThat(cluster.getCopiedEntryCount()).isZero();
    }

    @Test
    void knowsWritesAndBarriersOfUnverifiedSegments() {
        appendLargeEntries(ENTRY_COUNT);
        scheduler.getResult(client.writeBarrier(5));
        CommitRequest keyedRequest = CommitRequest.createBuilder(5)
                .addOutcome("load", new byte[1])
                .addRegister(new LogRegister("topic", 1, new byte[] {7}))
                .buildRequest();
        scheduler.getResult(client.commit(keyedRequest));
        CommitRequest unansweredRequest = CommitRequest.createBuilder(5)
                .addParts(List.of(scheduler.getResult(client.stagePart(new LogPart(0, 1, 1, new byte[10])))))
                .buildRequest();
        cluster.hosts.forEach(host -> cluster.network.cutLink(host.name, "client-2", Duration.ofSeconds(3)));
        long position = getEnd();
        CompletableFuture<CommitResult> unansweredCall = cluster.startClient().commit(unansweredRequest);
        scheduler.runFor(Duration.ofSeconds(1));
        Commits.assertCommittedUpTo(commitPart(5, new byte[PAYLOAD_BYTES]), position + 2);
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(unansweredCall).isNotDone();

        cluster.hosts.forEach(host -> host.setMaxDiskDelay(Duration.ofMillis(500)));
        restartAllHosts();

        assertThat(scheduler.getResult(client.commit(keyedRequest))).isInstanceOf(CommitResult.Duplicate.class);
        assertThat(scheduler
                        .getResult(client.readRegister("topic"))
                        .orElseThrow()
                        .value())
                .containsExactly(7);
        Commits.assertCommittedUpTo(scheduler.getResult(unansweredCall), position + 2);
        Commits.assertRefused(commitPart(4, new byte[1]), RefusalReason.STALE_CATALOG);
        assertThat(cluster.hosts).noneMatch(LogHost::isReady);
    }

    @Test
    void becomesReadyOnlyAfterItHasRepairedCorruptEntries() {
        appendLargeEntries(ENTRY_COUNT);
        byte[] markedPayload = flipBit(new byte[PAYLOAD_BYTES], PAYLOAD_BYTES - 1);
        commitPart(0, markedPayload);
        appendLargeEntries(1);
        for (LogHost host : cluster.hosts) {
            host.losePower();
            changeFiles(
                    host,
                    ".wal",
                    content -> content[content.length - 1] == 1 ? flipBit(content, content.length - 1) : content);
            host.setMaxDiskDelay(Duration.ofMillis(100));
            host.start();
            assertThat(scheduler.runUntil(host::isReady, Duration.ofMinutes(1))).isTrue();
        }

        assertThat(countReadableEntries()).isEqualTo(ENTRY_COUNT + 2);
        assertThat(cluster.getCopiedEntryCount()).isGreaterThanOrEqualTo(3);
    }

    /** The corrupt copy of a repaired entry stays listed in its segment's summary. */
    @Test
    void copiesNoRepairedEntryAgain() {
        appendLargeEntries(ENTRY_COUNT);
        LogHost host = cluster.hosts.getFirst();
        host.losePower();
        changeFiles(host, ".wal", content -> flipBit(content, content.length - 1));
        host.start();
        cluster.waitUntilReady();
        double copiedCount = cluster.getCopiedEntryCount();

        host.losePower();
        host.setMaxDiskDelay(Duration.ofMillis(100));
        host.start();
        cluster.waitUntilReady();

        assertThat(cluster.getCopiedEntryCount()).isPositive().isEqualTo(copiedCount);
    }

    @ParameterizedTest
    @EnumSource
    void losesNothingWhenEverySummaryOnEveryDiskIsDamaged(SummaryDamage damage) {
        int keyCount = writer.appendNewKeys(300);
        scheduler.runFor(Duration.ofSeconds(1));
        cluster.hosts.forEach(LogHost::losePower);
        cluster.hosts.forEach(host -> changeFiles(host, ".summary", content -> switch (damage) {
            case MISSING -> null;
            case TRUNCATED -> Arrays.copyOf(content, content.length / 2);
            case CORRUPT_LENGTH -> flipBit(content, 0);
            case CORRUPT_RECORD -> flipBit(content, 20);
            case CORRUPT_KEYS -> flipBit(content, content.length - 30);
        }));
        cluster.hosts.forEach(LogHost::start);

        writer.assertRetriesGetOriginalResults();
        restartAllHosts();
        writer.assertRetriesGetOriginalResults();
        assertThat(countReadableEntries()).isEqualTo(keyCount);
    }

    @Test
    void ignoresTheSummaryOfAFilesEarlierUse() {
        for (int round = 0; round < 5; round++) {
            writer.trimLog();
            writer.appendNewKeys(100);
            long end = getEnd();

            restartAllHosts();

            assertThat(getEnd()).isEqualTo(end);
            writer.assertRetriesGetOriginalResults();
        }
    }

    /** {@code change} returns a file's new content, or null to delete it. */
    private static void changeFiles(LogHost host, String suffix, UnaryOperator<byte[]> change) {
        Map<String, byte[]> files = host.disk.takeSnapshot();
        List<String> names =
                files.keySet().stream().filter(name -> name.endsWith(suffix)).toList();
        assertThat(names).isNotEmpty();
        names.forEach(name -> files.compute(name, (_, content) -> change.apply(content)));
        host.disk.restoreSnapshot(files);
    }

    private void restartAllHosts() {
        cluster.hosts.forEach(LogHost::losePower);
        cluster.hosts.forEach(LogHost::start);
    }

    private long sumReadBytes() {
        return cluster.hosts.stream()
                .mapToLong(host -> host.disk.getReadByteCount())
                .sum();
    }

    private CommitResult commitPart(long contentVersion, byte[] payload) {
        return scheduler.getResult(
                Commits.commitPart(client, new LogPart(0, 1, 1, payload), CommitRequest.createBuilder(contentVersion)));
    }

    private void appendLargeEntries(int count) {
        for (int index = 0; index < count; index++) {
            assertThat(commitPart(0, new byte[PAYLOAD_BYTES])).isInstanceOf(CommitResult.Committed.class);
            scheduler.runFor(Duration.ofMillis(20));
        }
    }

    private long getEnd() {
        return scheduler.getResult(client.runCutRound()).positions().getFirst();
    }

    private ReadResult readEntries(long position) {
        return scheduler.getResult(client.read(new ReadRequest(0, position, null, 5000, Duration.ZERO)));
    }

    private int countReadableEntries() {
        return Commits.readEntries(scheduler, client).size();
    }
}
