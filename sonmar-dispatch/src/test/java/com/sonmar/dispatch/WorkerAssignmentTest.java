package com.sonmar.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.IntegerRange;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.union.Split;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerAssignmentTest {
    private static final Settings DEFAULTS = new Settings(Map.of());
    private static final NodeAddress ADDRESS = new NodeAddress("localhost", 0);
    private static final Member WORKER = new Member("worker", Role.WORKER, 1, "a", ADDRESS, ADDRESS);
    private static final List<Member> SCANNERS = IntStream.range(0, 32)
            .mapToObj(index -> new Member("scanner-" + index, Role.SCANNER, 1, "a", ADDRESS, ADDRESS))
            .toList();

    private final WorkerAssignment assignment = new WorkerAssignment(List.of(WORKER), DEFAULTS);

    @Test
    void noScannerExceedsItsShareByMoreThanOneFile() {
        List<Split> files = createDailyFiles(240, 2_000_000);
        Map<Member, List<Split>> splitsByNode = assignment.assignSplits(files, SCANNERS, _ -> true);
        assertThat(splitsByNode).doesNotContainKey(WORKER);
        assertThat(splitsByNode.values()).allMatch(splits -> splits.size() <= 8);
        assertThat(splitsByNode.values().stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(files);
    }

    @Test
    void smallFilesShareScanners() {
        assertThat(assignment.assignSplits(createDailyFiles(64, 1000), SCANNERS, _ -> true))
                .hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void workersScanWhenNoScannerIsAvailable() {
        List<Split> files = createDailyFiles(3, 1000);
        assertThat(assignment.assignSplits(files, SCANNERS, WORKER::equals)).isEqualTo(Map.of(WORKER, files));
    }

    @Test
    void workersDivideTheFirstShardsEvenly() {
        for (int workerCount = 1; workerCount <= 16; workerCount++) {
            WorkerAssignment group = new WorkerAssignment(
                    createWorkers(workerCount),
                    new Settings(Map.of("cache.replica-count", "1", "cache.worker-count", "16")));
            for (int shardCount : List.of(2, 4, 8, 16)) {
                Map<Member, Long> shardCounts = IntStream.range(0, shardCount)
                        .boxed()
                        .collect(Collectors.groupingBy(
                                shard -> group.findShardOwner(shard, _ -> true), Collectors.counting()));
                assertThat(Collections.max(shardCounts.values())).isEqualTo(Math.ceilDiv(shardCount, workerCount));
            }
        }
    }

    @Test
    void lossOfAWorkerLeavesTheOtherGroupUnchangedAndInCharge() {
        List<Member> workers = createWorkers(6);
        Member lost = workers.getFirst();
        WorkerAssignment before = new WorkerAssignment(workers, DEFAULTS);
        ServingGroup otherGroup = before.findGroup(workers.get(1));
        ServingGroup otherGroupAfter = new WorkerAssignment(workers.subList(1, 6), DEFAULTS).findGroup(workers.get(1));

        assertThat(otherGroup.getMembers()).hasSize(3).doesNotContain(lost);
        for (int key = 0; key < 64; key++) {
            assertThat(otherGroupAfter.getShardOwner(key)).isEqualTo(otherGroup.getShardOwner(key));
            assertThat(before.listViewOwners(key, _ -> true)).hasSize(2);
            assertThat(before.listViewOwners(key, worker -> worker != lost))
                    .containsExactly(otherGroup.findViewOwner(key, _ -> true));
            if (before.findShardOwner(key, _ -> true).equals(lost)) {
                assertThat(before.findShardOwner(key, worker -> worker != lost))
                        .isEqualTo(otherGroup.getShardOwner(key));
            }
        }
    }

    @Test
    void groupThatLostAWorkerGetsNoViewsWhileItLoadsTheShards() {
        List<Member> workers = createWorkers(4);
        List<Member> remaining = workers.subList(1, 4);
        Member survivor = new WorkerAssignment(workers, DEFAULTS)
                .findGroup(workers.getFirst())
                .getMembers()
                .getLast();
        AtomicLong nowNanos = new AtomicLong();
        SlowStart slowStart = new SlowStart(nowNanos::get);
        slowStart.updateWorkers(workers, 2);
        slowStart.updateWorkers(remaining, 2);
        WorkerAssignment assignment = new WorkerAssignment(remaining, DEFAULTS, slowStart);

        assertThat(countGroupViews(assignment, survivor)).isZero();
        nowNanos.set(SlowStart.MIN_DELAY.plus(SlowStart.RAMP_PERIOD).toNanos());
        assertThat(countGroupViews(assignment, survivor)).isPositive();
    }

    @Test
    void returnedWorkerTakesItsViewsAndScansGradually() {
        List<Member> workers = createWorkers(4);
        Member returned = workers.getFirst();
        AtomicLong nowNanos = new AtomicLong();
        SlowStart slowStart = new SlowStart(nowNanos::get);
        slowStart.updateWorkers(workers.subList(1, 4), 2);
        slowStart.updateWorkers(workers, 2);
        WorkerAssignment assignment = new WorkerAssignment(workers, DEFAULTS, slowStart);
        long finalViewCount = countGroupViews(new WorkerAssignment(workers, DEFAULTS), returned);

        nowNanos.set(SlowStart.MIN_DELAY.toNanos() - 1);
        assertThat(countGroupViews(assignment, returned)).isZero();
        for (int shard = 0; shard < ServingGroup.MAX_SIZE; shard++) {
            assertThat(assignment.findShardOwner(shard, _ -> true)).isNotEqualTo(returned);
        }
        nowNanos.addAndGet(SlowStart.RAMP_PERIOD.toNanos() / 2);
        assertThat(countGroupViews(assignment, returned)).isBetween(finalViewCount / 3, finalViewCount * 2 / 3);
        nowNanos.addAndGet(SlowStart.RAMP_PERIOD.toNanos() / 2);
        assertThat(countGroupViews(assignment, returned)).isEqualTo(finalViewCount);
    }

    private static long countGroupViews(WorkerAssignment assignment, Member worker) {
        List<Member> group = assignment.findGroup(worker).getMembers();
        return IntStream.range(0, 1000)
                .mapToObj(key -> assignment.listViewOwners(key, _ -> true))
                .filter(owners -> group.contains(owners.getFirst()))
                .count();
    }

    private static List<Member> createWorkers(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> new Member("worker-" + number, Role.WORKER, 1, "a", ADDRESS, ADDRESS))
                .toList();
    }

    private static List<Split> createDailyFiles(int fileCount, int rowCount) {
        return IntStream.range(0, fileCount)
                .<Split>mapToObj(day -> new Split.File(
                        new ArchiveFile(
                                "file-" + day, 1, rowCount, ArchiveFile.ANY_SHARD, day, IntegerRange.EMPTY, null),
                        null))
                .toList();
    }
}
