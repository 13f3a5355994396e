package com.sonmar.simulation.log;

import com.sonmar.log.AppendRequest;
import com.sonmar.log.AppendResult;
import com.sonmar.log.CutRound;
import com.sonmar.log.DataEntry;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.RequestRegistration;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What the clients of a simulation sent and got back. */
final class History {
    /** A write is identified by the first bytes of its payload; retries with an idempotency key share them. */
    record Append(long writeId, AppendRequest request, AppendResult result) {}

    /**
     * A cut round, with the lower bounds that had been observed when it was requested.
     *
     * @param minPositions from acknowledgements and from earlier rounds
     */
    record Round(List<Long> minPositions, long minBarrierVersion, CutRound result) {}

    record Read(ReadRequest request, ReadResult result) {}

    record Registration(String key, RequestRegistration result) {}

    final List<Append> appends = new ArrayList<>();
    final List<Round> rounds = new ArrayList<>();
    final List<Read> reads = new ArrayList<>();
    final List<Registration> registrations = new ArrayList<>();
    /** Each shard's data entries by position, as one reader saw them before they were trimmed. */
    final List<NavigableMap<Long, DataEntry>> logs;

    History(int shardCount) {
        logs = Stream.<NavigableMap<Long, DataEntry>>generate(TreeMap::new)
                .limit(shardCount)
                .toList();
    }

    static long getWriteId(byte[] payload) {
        return ByteBuffer.wrap(payload).getLong();
    }

    List<Long> listLoggedWriteIds() {
        return logs.stream()
                .flatMap(log -> log.values().stream())
                .map(entry -> getWriteId(entry.payload()))
                .toList();
    }
}
