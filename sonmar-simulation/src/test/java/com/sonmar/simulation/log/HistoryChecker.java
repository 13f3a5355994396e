package com.sonmar.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.DataEntry;
import com.sonmar.log.ReadRequest;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** One check for each promise of the log. */
final class HistoryChecker {
    private final History history;

    HistoryChecker(History history) {
        this.history = history;
    }

    void checkNoAcknowledgedWriteIsLost() {
        for (History.Append append : history.appends) {
            if (append.result() instanceof AppendResult.Committed(long position, long rowCount)) {
                DataEntry entry = history.logs.get(append.request().shard()).get(position);
                assertThat(entry).as("acknowledged %s", append).isNotNull();
                assertThat(entry.payload())
                        .as("acknowledged %s", append)
                        .isEqualTo(append.request().payload());
                assertThat(entry.rowCount()).isEqualTo(rowCount);
            }
        }
    }

    void checkNoWriteIsDuplicated() {
        assertThat(history.listLoggedWriteIds()).as("logged writes").doesNotHaveDuplicates();
    }

    /** This relies on the transport sending each request once. */
    void checkNoRefusedWriteIsLogged() {
        Set<Long> unexplainedIds = new HashSet<>(history.listLoggedWriteIds());
        history.appends.stream()
                .filter(append -> !(append.result() instanceof AppendResult.Refused))
                .forEach(append -> unexplainedIds.remove(append.writeId()));
        assertThat(unexplainedIds).as("logged writes that were refused").isEmpty();
    }

    void checkCutRoundsAreFreshAndMonotonic() {
        for (History.Round round : history.rounds) {
            for (int shard = 0; shard < history.logs.size(); shard++) {
                assertThat(round.result().positions().get(shard))
                        .as("shard %d of %s", shard, round)
                        .isGreaterThanOrEqualTo(round.minPositions().get(shard));
            }
            assertThat(round.result().barrierVersion())
                    .as("barrier of %s", round)
                    .isGreaterThanOrEqualTo(round.minBarrierVersion());
        }
    }

    void checkNoStaleWriteFollowsABarrier() {
        for (int shard = 0; shard < history.logs.size(); shard++) {
            NavigableMap<Long, Long> barrierVersionsByEnd = new TreeMap<>(Map.of(0L, 0L));
            for (History.Round round : history.rounds) {
                long version = round.result().barrierVersions().get(shard);
                Long other = barrierVersionsByEnd.putIfAbsent(
                        round.result().positions().get(shard), version);
                assertThat(other)
                        .as("barrier version at the same end as %s", round)
                        .isIn(null, version);
            }
            for (DataEntry entry : history.logs.get(shard).values()) {
                assertThat(entry.catalogVersion())
                        .as("catalog version of %s", entry)
                        .isGreaterThanOrEqualTo(barrierVersionsByEnd
                                .floorEntry(entry.position())
                                .getValue());
            }
        }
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

    private static List<?> describeEntries(List<DataEntry> entries) {
        return entries.stream()
                .map(entry -> List.of(entry.position(), entry.tableId(), ByteBuffer.wrap(entry.payload())))
                .toList();
    }

    void checkNoConditionalAppendMissesAChange() {
        Map<Long, AppendRequest> requestsByWriteId = new HashMap<>();
        history.appends.forEach(append -> requestsByWriteId.put(append.writeId(), append.request()));
        for (NavigableMap<Long, DataEntry> log : history.logs) {
            Map<List<Long>, Long> lastPositionsByKey = new HashMap<>();
            for (DataEntry entry : log.values()) {
                AppendRequest request = requestsByWriteId.get(History.getWriteId(entry.payload()));
                for (long keyHash : request.keyHashes()) {
                    Long lastPosition = lastPositionsByKey.put(List.of(entry.tableId(), keyHash), entry.position());
                    if (lastPosition != null && request.unchangedSincePosition() != null) {
                        assertThat(lastPosition)
                                .as("change before %s", entry)
                                .isLessThan(request.unchangedSincePosition());
                    }
                }
            }
        }
    }

    void checkFirstRegistrationWins() {
        Map<String, byte[]> digestsByKey = new HashMap<>();
        for (History.Registration registration : history.registrations) {
            byte[] digest = registration.result().digest();
            assertThat(digest)
                    .as("registration of %s", registration.key())
                    .isEqualTo(digestsByKey.computeIfAbsent(registration.key(), _ -> digest));
        }
    }
}
