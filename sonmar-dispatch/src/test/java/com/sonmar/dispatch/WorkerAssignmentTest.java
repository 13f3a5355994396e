package com.sonmar.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.IntegerRange;
import com.sonmar.common.settings.Settings;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.Role;
import com.sonmar.rpc.NodeAddress;
import com.sonmar.union.Split;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerAssignmentTest {
    private static final Settings DEFAULTS = new Settings(Map.of());
    private static final NodeAddress ADDRESS = new NodeAddress("localhost", 0);
    private static final Member WORKER = new Member("worker", Role.WORKER, 1, "a", ADDRESS, ADDRESS);
    private static final List<Member> SCANNERS = IntStream.range(0, 32)
            .mapToObj(index -> new Member("scanner-" + index, Role.SCANNER, 1, "a", ADDRESS, ADDRESS))
            .toList();

    private final WorkerAssignment assignment = createWarmAssignment(List.of(WORKER), DEFAULTS);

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
            WorkerAssignment group = createWarmAssignment(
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
    void groupDividesAnyShardCountEvenly() {
        Settings settings = new Settings(Map.of("cache.replica-count", "1", "cache.worker-count", "16"));
        for (int workerCount = 1; workerCount <= ServingGroup.MAX_SIZE; workerCount++) {
            List<Member> workers = createNumberedWorkers(workerCount);
            for (int shardCount = 1; shardCount <= ServingGroup.MAX_SIZE; shardCount++) {
                ServingGroup group = new WorkerAssignment(workers, Map.of(), _ -> true, shardCount, settings)
                        .findGroup(workers.getFirst());
                Map<Member, Long> shardCounts = IntStream.range(0, shardCount)
                        .boxed()
                        .collect(Collectors.groupingBy(group::getShardOwner, Collectors.counting()));
                assertThat(Collections.max(shardCounts.values()))
                        .as("%d shards on %d workers", shardCount, workerCount)
                        .isEqualTo(Math.ceilDiv(shardCount, workerCount));
            }
        }
    }

    @Test
    void lossOfAWorkerLeavesTheOtherGroupUnchanged() {
        List<Member> workers = createWorkers(6);
        Member lost = workers.getFirst();
        WorkerAssignment before = createWarmAssignment(workers, DEFAULTS);
        ServingGroup otherGroup = before.findGroup(workers.get(1));
        ServingGroup otherGroupAfter =
                createWarmAssignment(workers.subList(1, 6), DEFAULTS).findGroup(workers.get(1));

        assertThat(otherGroup.getMembers()).hasSize(3).doesNotContain(lost);
        for (int key = 0; key < 64; key++) {
            assertThat(otherGroupAfter.getShardOwner(key)).isEqualTo(otherGroup.getShardOwner(key));
            assertThat(before.listViewOwners(key, _ -> true, 0)).hasSize(2);
            assertThat(before.listViewOwners(key, worker -> worker != lost, 0))
                    .contains(otherGroup.findViewOwner(key, _ -> true))
                    .doesNotContain(lost);
            if (before.findShardOwner(key, _ -> true).equals(lost)) {
                assertThat(before.findShardOwner(key, worker -> worker != lost))
                        .isEqualTo(otherGroup.getShardOwner(key));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 12, 16})
    void lossAndReturnOfAWorkerMoveOnlyItsOwnShards(int shardCount) {
        List<Member> workers = createNumberedWorkers(12);
        for (Member lost : workers) {
            Map<Member, WorkerStatuses.Report> reports = createReports(workers, shardCount, DEFAULTS);
            ServingGroup before =
                    new WorkerAssignment(workers, reports, _ -> true, shardCount, DEFAULTS).findGroup(lost);
            Map<Member, WorkerStatuses.Report> remaining = Maps.filterKeys(reports, worker -> worker != lost);
            ServingGroup after = new WorkerAssignment(
                            workers.stream().filter(remaining::containsKey).toList(),
                            remaining,
                            _ -> true,
                            shardCount,
                            DEFAULTS)
                    .findGroup(lost);
            ServingGroup returned =
                    new WorkerAssignment(workers, remaining, _ -> true, shardCount, DEFAULTS).findGroup(lost);
            List<Member> owners = IntStream.range(0, shardCount)
                    .mapToObj(after::getShardOwner)
                    .toList();
            for (int shard = 0; shard < shardCount; shard++) {
                if (before.getShardOwner(shard) == lost) {
                    assertThat(after.getTakeoverDelay(shard)).isEqualTo(ServingGroup.RESTART_TIMEOUT);
                    assertThat(Collections.frequency(owners, owners.get(shard)))
                            .isLessThanOrEqualTo(Math.ceilDiv(shardCount, 5));
                } else {
                    assertThat(owners.get(shard)).isEqualTo(before.getShardOwner(shard));
                }
                assertThat(returned.getShardOwner(shard)).isEqualTo(before.getShardOwner(shard));
                assertThat(returned.getTakeoverDelay(shard)).isZero();
            }
        }
    }

    /** Workers 1 and 4 are in different groups, and have different shards. They are first suspected, and then leave the membership. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void groupsServeEachOthersLostShardsAndViews(boolean areRegistered) {
        List<Member> workers = createNumberedWorkers(12);
        List<Member> lost = List.of(workers.get(0), workers.get(3));
        Predicate<Member> isAvailable = worker -> !lost.contains(worker);
        WorkerAssignment before = createWarmAssignment(workers, DEFAULTS);
        Predicate<Member> isListed = isAvailable.or(_ -> areRegistered);
        WorkerAssignment after = new WorkerAssignment(
                workers.stream().filter(isListed).toList(),
                Maps.filterKeys(createReports(workers, DEFAULTS), isListed::test),
                isAvailable,
                ServingGroup.MAX_SIZE,
                DEFAULTS);
        for (int key = 0; key < 1000; key++) {
            List<Member> stateHolders = before.listViewOwners(key, _ -> true, 0).stream()
                    .filter(isAvailable)
                    .toList();
            assertThat(after.listViewOwners(key, isAvailable, 0).subList(0, stateHolders.size()))
                    .isEqualTo(stateHolders);
        }
        for (Member worker : lost) {
            for (int slot : before.findGroup(worker).listPlannedSlots(worker)) {
                assertThat(after.findGroup(worker).findShardOwner(slot, isAvailable))
                        .isEqualTo(before.getReplicas(worker).getFirst());
            }
        }
    }

    @Test
    void shardWithoutAHolderGoesAtOnceToTheWorkerThatTakesItOver() {
        List<Member> workers = createNumberedWorkers(12);
        List<Member> remaining = workers.subList(2, 12);
        Member lost = workers.getFirst();
        ServingGroup before = createWarmAssignment(workers, DEFAULTS).findGroup(lost);
        ServingGroup after = new WorkerAssignment(
                        remaining,
                        Maps.filterKeys(createReports(workers, DEFAULTS), remaining::contains),
                        _ -> true,
                        ServingGroup.MAX_SIZE,
                        DEFAULTS)
                .findGroup(lost);
        for (int slot : before.listPlannedSlots(lost)) {
            assertThat(after.getTakeoverDelay(slot)).isZero();
            assertThat(before.findShardOwner(slot, remaining::contains)).isEqualTo(after.getShardOwner(slot));
        }
    }

    @Test
    void returnedWorkerGetsNoWorkUntilItIsWarm() {
        List<Member> workers = createWorkers(4);
        Member returned = workers.getFirst();
        Map<Member, WorkerStatuses.Report> reports = createReports(workers, DEFAULTS);
        reports.remove(returned);
        WorkerAssignment cold = new WorkerAssignment(workers, reports, _ -> true, ServingGroup.MAX_SIZE, DEFAULTS);
        assertThat(countViews(cold, List.of(returned), Duration.ofHours(1).toNanos()))
                .isZero();
        for (int shard = 0; shard < ServingGroup.MAX_SIZE; shard++) {
            assertThat(cold.findShardOwner(shard, _ -> true)).isNotEqualTo(returned);
            assertThat(cold.findGroup(returned).findShardOwner(shard, _ -> true))
                    .isNotEqualTo(returned);
        }
    }

    @Test
    void warmWorkerTakesItsViewsBackGradually() {
        List<Member> workers = createWorkers(4);
        List<Member> returned = workers.subList(0, 1);
        Map<Member, WorkerStatuses.Report> reports = createReports(workers, DEFAULTS);
        reports.computeIfPresent(returned.getFirst(), (_, report) -> new WorkerStatuses.Report(report.status(), 0));
        WorkerAssignment warm = new WorkerAssignment(workers, reports, _ -> true, ServingGroup.MAX_SIZE, DEFAULTS);
        long finalViewCount = countViews(createWarmAssignment(workers, DEFAULTS), returned, 0);
        long rampNanos = ServingGroup.RAMP_PERIOD.toNanos();
        assertThat(countViews(warm, returned, rampNanos / 2)).isBetween(finalViewCount / 3, finalViewCount * 2 / 3);
        assertThat(countViews(warm, returned, rampNanos)).isEqualTo(finalViewCount);
    }

    @Test
    void unresponsiveWorkerGetsNoViewsOrLookupsWhileAnotherIsWarm() {
        List<Member> workers = createWorkers(4);
        Member paused = workers.getFirst();
        WorkerAssignment assignment = new WorkerAssignment(
                workers,
                createReports(workers, DEFAULTS),
                worker -> !worker.equals(paused),
                ServingGroup.MAX_SIZE,
                DEFAULTS);
        assertThat(countViews(assignment, assignment.findGroup(paused).getMembers(), 0))
                .isZero();
        for (int shard = 0; shard < ServingGroup.MAX_SIZE; shard++) {
            assertThat(assignment.findShardOwner(shard, _ -> true)).isNotEqualTo(paused);
        }
        assertThat(assignment.assignSplits(createDailyFiles(64, 1000), List.of(), _ -> true))
                .hasSize(3)
                .doesNotContainKey(paused);
    }

    /** The workers are first 4, and then 6 or 2, of which none has loaded anything yet. */
    @ParameterizedTest
    @ValueSource(ints = {6, 2})
    void formerOwnersServeUntilThePlannedOnesAreWarm(int workerCount) {
        WorkerAssignment before = createWarmAssignment(createWorkers(4), DEFAULTS);
        WorkerAssignment after = new WorkerAssignment(
                createWorkers(workerCount),
                createReports(createWorkers(4), DEFAULTS),
                _ -> true,
                ServingGroup.MAX_SIZE,
                DEFAULTS);
        for (int key = 0; key < 64; key++) {
            assertThat(after.listViewOwners(key, _ -> true, 0)).isEqualTo(before.listViewOwners(key, _ -> true, 0));
            for (Member worker : createWorkers(2)) {
                assertThat(after.findGroup(worker).getShardOwner(key))
                        .isEqualTo(before.findGroup(worker).getShardOwner(key));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 6, 12, 16})
    void consecutivelyNumberedWorkersAreReplicasOfEachOther(int workerCount) {
        List<Member> workers = createNumberedWorkers(workerCount);
        WorkerAssignment warm = createWarmAssignment(workers, DEFAULTS);
        for (int index = 0; index < workerCount; index++) {
            assertThat(warm.getReplicas(workers.get(index))).containsExactly(workers.get(index ^ 1));
        }
    }

    @Test
    void workerWithOtherShardsOrWithoutRowsIsNoReplica() {
        List<Member> workers = createNumberedWorkers(4);
        assertThat(createWarmAssignment(workers.subList(0, 3), DEFAULTS).getReplicas(workers.getFirst()))
                .isEmpty();
        Map<Member, WorkerStatuses.Report> reports = createReports(workers, DEFAULTS);
        reports.remove(workers.get(1));
        WorkerAssignment loading = new WorkerAssignment(workers, reports, _ -> true, ServingGroup.MAX_SIZE, DEFAULTS);
        assertThat(loading.getReplicas(workers.getFirst())).isEmpty();
        assertThat(loading.getReplicas(workers.get(1))).isEmpty();
        assertThat(loading.getReplicas(workers.get(2))).containsExactly(workers.get(3));
    }

    private static List<Member> createNumberedWorkers(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> new Member("worker-" + number, Role.WORKER, 1, "a", ADDRESS, ADDRESS, number))
                .toList();
    }

    private static WorkerAssignment createWarmAssignment(List<Member> workers, Settings settings) {
        return new WorkerAssignment(
                workers, createReports(workers, settings), _ -> true, ServingGroup.MAX_SIZE, settings);
    }

    /** Returns the reports of workers that have long held their planned shards. */
    private static Map<Member, WorkerStatuses.Report> createReports(List<Member> workers, Settings settings) {
        return createReports(workers, ServingGroup.MAX_SIZE, settings);
    }

    private static Map<Member, WorkerStatuses.Report> createReports(
            List<Member> workers, int shardCount, Settings settings) {
        WorkerAssignment planned = new WorkerAssignment(workers, Map.of(), _ -> true, shardCount, settings);
        return new HashMap<>(Maps.toMap(
                workers,
                worker -> new WorkerStatuses.Report(
                        new WorkerStatus(
                                worker.incarnation(),
                                planned.findGroup(worker).listPlannedSlots(worker),
                                true,
                                planned.findGroup(worker).getHomeOwnerNames()),
                        -ServingGroup.RAMP_PERIOD.toNanos())));
    }

    private static long countViews(WorkerAssignment assignment, List<Member> workers, long nowNanos) {
        return IntStream.range(0, 1000)
                .mapToObj(key -> assignment.listViewOwners(key, _ -> true, nowNanos))
                .filter(owners -> workers.contains(owners.getFirst()))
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
