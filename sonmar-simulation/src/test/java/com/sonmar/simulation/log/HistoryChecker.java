package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import com.sonmar.log.Barrier;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.CutPositions;
import com.sonmar.log.CutRound;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogRegister;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.TableKeys;
import com.sonmar.log.protocol.Proposal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One check for each promise of the log. Every commit has a part, so the logs show which commits took effect. */
final class HistoryChecker {
    private final History history;
    private final Map<Long, History.Commit> commitsById = new HashMap<>();
    private final Map<Long, List<LoggedPart>> loggedPartsByCommit = new HashMap<>();
    private final Set<List<Long>> cuts = new HashSet<>();

    private record LoggedPart(int shard, DataEntry entry) {}

    HistoryChecker(History history) {
        this.history = history;
        for (History.Commit commit : history.commits) {
            commitsById.put(commit.id(), commit);
            if (commit.result() instanceof CommitResult.Committed(List<Long> positions)) {
                cuts.add(positions);
            }
        }
        streamCuts().forEach(cut -> cuts.add(cut.positions()));
        for (int shard = 0; shard < history.logs.size(); shard++) {
            for (DataEntry entry : history.logs.get(shard).values()) {
                loggedPartsByCommit
                        .computeIfAbsent(History.getCommitId(entry.payload()), _ -> new ArrayList<>())
                        .add(new LoggedPart(shard, entry));
            }
        }
    }

    void checkNoAcknowledgedWriteIsLost() {
        for (History.Commit commit : history.commits) {
            if (commit.result() instanceof CommitResult.Committed(List<Long> positions)) {
                assertThat(isIncluded(commit.id(), positions))
                        .as("acknowledged %s", commit)
                        .isTrue();
            }
        }
        loggedPartsByCommit
                .keySet()
                .forEach(id -> assertThat(commitsById.get(id))
                        .as("the request of logged commit %d", id)
                        .isNotNull());
    }

    void checkNoWriteIsDuplicated() {
        assertThat(history.logs.stream()
                        .flatMap(log -> log.values().stream())
                        .map(entry -> ByteBuffer.wrap(entry.payload()))
                        .toList())
                .as("logged parts")
                .doesNotHaveDuplicates();
    }

    void checkCommitsAreWholeAndOrdered() {
        loggedPartsByCommit.forEach((id, loggedParts) -> assertThat(loggedParts.stream()
                        .map(part -> List.of(
                                part.shard(),
                                part.entry().tableId(),
                                part.entry().rowCount(),
                                ByteBuffer.wrap(part.entry().payload())))
                        .toList())
                .as("the parts of commit %d", id)
                .isEqualTo(commitsById.get(id).parts().stream()
                        .sorted(Comparator.comparingInt(LogPart::shard))
                        .map(part ->
                                List.of(part.shard(), part.tableId(), part.rowCount(), ByteBuffer.wrap(part.payload())))
                        .toList()));
    }

    /** Cuts are totally ordered, so the first one that includes a part of a commit has to include all. */
    void checkNoCutSplitsACommit() {
        List<List<Long>> sortedCuts = cuts.stream()
                .sorted(Comparator.comparingLong(Proposal::sumPositions))
                .toList();
        List<Long> previous = Collections.nCopies(history.logs.size(), 0L);
        for (List<Long> cut : sortedCuts) {
            assertThat(History.isAtLeast(cut, previous))
                    .as("cut %s follows cut %s", cut, previous)
                    .isTrue();
            for (int shard = 0; shard < cut.size(); shard++) {
                Collection<DataEntry> entries = history.logs
                        .get(shard)
                        .subMap(previous.get(shard), cut.get(shard))
                        .values();
                assertThat((long) entries.size())
                        .as("the entries of shard %d up to cut %s", shard, cut)
                        .isEqualTo(cut.get(shard) - previous.get(shard));
                for (DataEntry entry : entries) {
                    assertThat(isIncluded(History.getCommitId(entry.payload()), cut))
                            .as("cut %s has the whole commit of %s", cut, entry)
                            .isTrue();
                }
            }
            previous = cut;
        }
    }

    /** A timeout is only a refusal if the transport sends each request once. */
    void checkNoRefusedWriteIsLogged(boolean hasDuplication) {
        for (History.Commit commit : listLoggedCommits()) {
            boolean isRejected = switch (commit.result()) {
                case CommitResult.Refused refused -> !hasDuplication || refused.reason() != RefusalReason.UNAVAILABLE;
                case CommitResult.Duplicate _ -> true;
                case CommitResult.Committed _, CommitResult.Unknown _ -> false;
            };
            assertThat(isRejected).as("logged %s", commit).isFalse();
        }
    }

    void checkEachKeyCommitsOnce() {
        Map<String, Long> commitIdsByKey = new HashMap<>();
        for (History.Commit commit : listLoggedCommits()) {
            for (String key : commit.request().outcomesByKey().keySet()) {
                assertThat(commitIdsByKey.put(key, commit.id()))
                        .as("another commit of key %s", key)
                        .isNull();
            }
        }
        for (History.Commit commit : history.commits) {
            if (commit.result() instanceof CommitResult.Duplicate(Map<String, byte[]> outcomesByKey)) {
                assertThat(outcomesByKey)
                        .isNotEmpty()
                        .allSatisfy((key, outcome) -> assertThat(History.getCommitId(outcome))
                                .as("the outcome of key %s", key)
                                .isEqualTo(commitIdsByKey.get(key)));
            }
        }
    }

    void checkCutRoundsAreFreshAndMonotonic() {
        for (History.Round round : history.rounds) {
            List<Long> positions = round.result().positions();
            assertThat(History.isAtLeast(positions, round.minPositions()))
                    .as("positions of %s", round)
                    .isTrue();
            assertThat(round.reportedCommitIds()).as("commits in %s", round).allMatch(id -> isIncluded(id, positions));
            assertThat(round.result().barrierVersion())
                    .as("barrier of %s", round)
                    .isGreaterThanOrEqualTo(round.minBarrierVersion());
        }
        assertThat(history.stateReads)
                .allMatch(read -> History.isAtLeast(read.result().cut().positions(), read.minPositions()));
    }

    void checkTableVersionsShowNewEntries() {
        Map<Integer, CutRound> previousByClient = new HashMap<>();
        for (History.Round round : history.rounds) {
            CutRound current = round.result();
            CutRound previous = previousByClient.put(round.clientIndex(), current);
            for (int shard = 0; previous != null && shard < history.logs.size(); shard++) {
                for (DataEntry entry : history.logs
                        .get(shard)
                        .subMap(
                                previous.positions().get(shard),
                                current.positions().get(shard))
                        .values()) {
                    assertThat(current.tableVersions().getVersion(entry.tableId()))
                            .as("the table version after %s", entry)
                            .isGreaterThan(previous.tableVersions().getVersion(entry.tableId()));
                }
            }
        }
    }

    void checkNoStaleWriteFollowsABarrier() {
        for (int shard = 0; shard < history.logs.size(); shard++) {
            NavigableMap<Long, Long> barrierVersionsByEnd = new TreeMap<>(Map.of(0L, 0L));
            for (CutPositions cut : streamCuts().toList()) {
                barrierVersionsByEnd.merge(cut.positions().get(shard), cut.barrierVersion(), Math::max);
            }
            long minVersion = 0;
            for (DataEntry entry : history.logs.get(shard).values()) {
                CommitRequest request =
                        commitsById.get(History.getCommitId(entry.payload())).request();
                minVersion = Math.max(
                        minVersion,
                        barrierVersionsByEnd.floorEntry(entry.position()).getValue());
                assertThat(entry.catalogVersion())
                        .as("catalog version of %s", entry)
                        .isGreaterThanOrEqualTo(minVersion)
                        .isEqualTo(
                                request.barrier() == null
                                        ? request.contentVersion()
                                        : request.barrier().version());
                minVersion = Math.max(
                        minVersion,
                        request.barrier() == null ? 0 : request.barrier().version());
            }
        }
    }

    void checkNoWritePrecedesItsBarrier() {
        for (int shard = 0; shard < history.logs.size(); shard++) {
            for (CutPositions cut : streamCuts().toList()) {
                Map.Entry<Long, DataEntry> last =
                        history.logs.get(shard).lowerEntry(cut.positions().get(shard));
                if (last != null) {
                    assertThat(last.getValue().catalogVersion())
                            .as("catalog version of %s in %s", last.getValue(), cut)
                            .isLessThanOrEqualTo(cut.barrierVersion());
                }
            }
        }
    }

    void checkBarriersNameTheirCommits() {
        Map<Long, Long> commitIdsByVersion = new HashMap<>();
        for (History.Commit commit : listLoggedCommits()) {
            if (commit.request().barrier() instanceof Barrier barrier) {
                assertThat(commitIdsByVersion.put(barrier.version(), commit.id()))
                        .as("another commit of %s", barrier)
                        .isNull();
                streamCuts()
                        .filter(cut -> cut.barrierVersion() < barrier.version())
                        .forEach(cut -> assertThat(isIncluded(commit.id(), cut.positions()))
                                .as("%s lacks %s", cut, barrier)
                                .isFalse());
            }
        }
        assertThat(history.barriers)
                .allMatch(barrier ->
                        barrier.commitId() == commitIdsByVersion.getOrDefault(barrier.version(), Barrier.NO_COMMIT_ID));
    }

    void checkReadsAreIdentical() {
        for (History.Read read : history.reads) {
            ReadRequest request = read.request();
            List<DataEntry> expectedEntries = history
                    .logs
                    .get(request.shard())
                    .subMap(request.fromPosition(), read.result().nextPosition())
                    .values()
                    .stream()
                    .filter(entry -> request.tableId() == null || request.tableId() == entry.tableId())
                    .toList();
            assertThat(describeEntries(read.result().entries()))
                    .as("result of %s", request)
                    .isEqualTo(describeEntries(expectedEntries));
        }
    }

    void checkSearchesFindTheFirstCut() {
        for (History.CutSearch search : history.cutSearches) {
            List<Long> found = search.result().positions();
            assertThat(History.isAtLeast(found, search.requestedPositions()))
                    .as("%s", search)
                    .isTrue();
            assertThat(cuts)
                    .as("cuts before that of %s", search)
                    .noneMatch(cut -> History.isAtLeast(cut, search.minPositions()) && !History.isAtLeast(cut, found));
        }
    }

    /** Two commits are ordered by any shard in which both have a part, and a commit has one in the shard of each key that it reads. */
    void checkNoConditionMissesAChange() {
        for (History.Commit commit : listLoggedCommits()) {
            for (CommitCondition condition : commit.request().conditions()) {
                for (LoggedPart part : loggedPartsByCommit.get(commit.id())) {
                    long sincePosition = Math.min(
                            condition.sincePositions().get(part.shard()),
                            part.entry().position());
                    for (DataEntry entry : history.logs
                            .get(part.shard())
                            .subMap(sincePosition, part.entry().position())
                            .values()) {
                        History.Commit earlier = commitsById.get(History.getCommitId(entry.payload()));
                        assertThat(earlier != commit
                                        && entry.tableId() == condition.keys().tableId()
                                        && writesAny(earlier.request(), condition.keys()))
                                .as("%s precedes %s", earlier, commit)
                                .isFalse();
                    }
                }
            }
        }
    }

    void checkRegistersChangeWithTheirCommits() {
        Map<String, NavigableMap<Long, Long>> commitIdsByRegister = new HashMap<>();
        for (History.Commit commit : listLoggedCommits()) {
            for (LogRegister register : commit.request().registers()) {
                assertThat(commitIdsByRegister
                                .computeIfAbsent(register.name(), _ -> new TreeMap<>())
                                .put(register.version(), commit.id()))
                        .as("another commit of %s", register)
                        .isNull();
            }
        }
        commitIdsByRegister.forEach((name, idsByVersion) -> assertThat(idsByVersion.lastKey())
                .as("the versions of %s", name)
                .isEqualTo(idsByVersion.size()));
        for (History.StateRead read : history.stateReads) {
            Map<String, Long> expectedIds = new HashMap<>();
            commitIdsByRegister.forEach((name, idsByVersion) -> idsByVersion.descendingMap().values().stream()
                    .filter(id -> isIncluded(id, read.result().cut().positions()))
                    .findFirst()
                    .ifPresent(id -> expectedIds.put(name, id)));
            assertThat(read.result().registers().stream()
                            .collect(Collectors.toMap(
                                    LogRegister::name, register -> History.getCommitId(register.value()))))
                    .as("the registers at %s", read.result().cut())
                    .isEqualTo(expectedIds);
        }
    }

    /** {@code request} has a part of the table of {@code keys}. */
    private static boolean writesAny(CommitRequest request, TableKeys keys) {
        long[] writtenHashes = request.writtenKeys().stream()
                .filter(written -> written.tableId() == keys.tableId())
                .findFirst()
                .map(TableKeys::keyHashes)
                .orElse(null);
        return writtenHashes == null
                || keys.keyHashes() == null
                || Arrays.stream(keys.keyHashes()).anyMatch(hash -> Longs.contains(writtenHashes, hash));
    }

    private boolean isIncluded(long commitId, List<Long> cut) {
        List<LoggedPart> parts = loggedPartsByCommit.get(commitId);
        return parts != null
                && parts.stream()
                                .filter(part -> part.entry().position() < cut.get(part.shard()))
                                .count()
                        >= commitsById.get(commitId).parts().size();
    }

    private List<History.Commit> listLoggedCommits() {
        return history.commits.stream()
                .filter(commit -> loggedPartsByCommit.containsKey(commit.id()))
                .toList();
    }

    private Stream<CutPositions> streamCuts() {
        return Streams.concat(
                history.rounds.stream()
                        .map(round -> new CutPositions(
                                round.result().positions(), round.result().barrierVersion())),
                history.stateReads.stream().map(read -> read.result().cut()),
                history.cutSearches.stream().map(History.CutSearch::result));
    }

    private static List<?> describeEntries(List<DataEntry> entries) {
        return entries.stream()
                .map(entry -> List.of(
                        entry.position(), entry.tableId(), entry.catalogVersion(), ByteBuffer.wrap(entry.payload())))
                .toList();
    }
}
