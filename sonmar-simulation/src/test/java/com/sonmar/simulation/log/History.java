package com.sonmar.simulation.log;

import com.sonmar.log.Barrier;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.CutPositions;
import com.sonmar.log.CutRound;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogState;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the clients of a simulation sent and got back. */
final class History {
    /** Its ID starts each payload, and is its outcomes, its registers' values and its barrier's commit ID. */
    record Commit(long id, List<LogPart> parts, CommitRequest request, CommitResult result) {}

    /**
     * A cut round, with the lower bounds that had been observed when it was requested.
     *
     * @param minPositions from acknowledgements, reads and earlier rounds
     * @param reportedCommitIds the commits whose outcomes duplicates have just received
     */
    record Round(
            int clientIndex,
            List<Long> minPositions,
            long minBarrierVersion,
            List<Long> reportedCommitIds,
            CutRound result) {}

    record Read(ReadRequest request, ReadResult result) {}

    record StateRead(List<Long> minPositions, LogState result) {}

    /** @param minPositions the requested ones, raised to those of all trims that were requested before the reply */
    record CutSearch(List<Long> requestedPositions, List<Long> minPositions, CutPositions result) {}

    final List<Commit> commits = new ArrayList<>();
    final List<Round> rounds = new ArrayList<>();
    final List<Read> reads = new ArrayList<>();
    final List<StateRead> stateReads = new ArrayList<>();
    final List<CutSearch> cutSearches = new ArrayList<>();

    /** The replies to {@code writeBarrier}. */
    final List<Barrier> barriers = new ArrayList<>();

    /** The reads that failed as trimmed although no trim had been requested beyond their position. */
    final List<ReadRequest> lostReads = new ArrayList<>();

    /** Each shard's data entries by position, as one reader saw them before they were trimmed. */
    final List<NavigableMap<Long, DataEntry>> logs;

    History(int shardCount) {
        logs = Stream.<NavigableMap<Long, DataEntry>>generate(TreeMap::new)
                .limit(shardCount)
                .toList();
    }

    static long getCommitId(byte[] bytes) {
        return ByteBuffer.wrap(bytes).getLong();
    }

    static boolean isAtLeast(List<Long> positions, List<Long> minPositions) {
        return IntStream.range(0, positions.size()).allMatch(shard -> positions.get(shard) >= minPositions.get(shard));
    }
}
