package com.sonmar.simulation.log;

import static com.sonmar.simulation.environment.SimulatedDisk.flipBit;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.LogClient;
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
        List<AppendRequest> requests = List.of(
                createRequest().withIdempotentPart(new IdempotentPart("load", 0)),
                createRequest().withIdempotentPart(IdempotentPart.ofStream("topic", 7)));
        List<AppendResult> results = requests.stream().map(this::append).toList();
        cluster.hosts.forEach(host -> cluster.network.cutLink(host.name, "client-2", Duration.ofSeconds(3)));
        long position = getEnd();
        CompletableFuture<AppendResult> unansweredCall = cluster.startClient().append(createRequest());
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(append(AppendRequest.of(0, 1, 5, new byte[PAYLOAD_BYTES], 1)))
                .isEqualTo(new AppendResult.Committed(position + 1, 1));
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(unansweredCall).isNotDone();

        cluster.hosts.forEach(host -> host.setMaxDiskDelay(Duration.ofMillis(500)));
        restartAllHosts();

        assertThat(requests.stream().map(this::append)).isEqualTo(results);
        assertThat(scheduler.getResult(unansweredCall)).isEqualTo(new AppendResult.Committed(position, 1));
        assertThat(append(AppendRequest.of(0, 1, 4, new byte[1], 1)))
                .isInstanceOfSatisfying(
                        AppendResult.Refused.class,
                        refusal -> assertThat(refusal.reason()).isEqualTo(RefusalReason.STALE_CATALOG));
        assertThat(cluster.hosts).noneMatch(LogHost::isReady);
    }

    @Test
    void becomesReadyOnlyAfterItHasRepairedCorruptEntries() {
        appendLargeEntries(ENTRY_COUNT);
        byte[] markedPayload = flipBit(new byte[PAYLOAD_BYTES], PAYLOAD_BYTES - 1);
        append(AppendRequest.of(0, 1, 0, markedPayload, 1));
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

    private static AppendRequest createRequest() {
        return AppendRequest.of(0, 1, 5, new byte[10], 1);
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

    private AppendResult append(AppendRequest request) {
        return scheduler.getResult(client.append(request));
    }

    private void appendLargeEntries(int count) {
        for (int index = 0; index < count; index++) {
            assertThat(append(AppendRequest.of(0, 1, 0, new byte[PAYLOAD_BYTES], 1)))
                    .isInstanceOf(AppendResult.Committed.class);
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
        int entryCount = 0;
        long end = getEnd();
        for (long position = 0; position < end; ) {
            ReadResult result = readEntries(position);
            entryCount += result.entries().size();
            position = result.nextPosition();
        }
        return entryCount;
    }
}
