package com.sonmar.incremental.segment;

import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.time.TimeRanges;
import java.util.List;
import java.util.function.Function;

/** The workers of other serving groups that have this worker's shards. Copying their partitions costs far less than writing them. */
@FunctionalInterface
public interface PartitionPeers {
    /** Returns a call to each peer. A call that fails returns {@link Reply#NONE}. */
    List<Function<Request, Reply>> listPeers();

    /** Asks the store of exactly {@code shards} for its first partitions that are within {@code times} and have {@code columns}. */
    record Request(TableCut cut, List<Integer> shards, TimeRanges times, List<Integer> columns) {}

    /**
     * @param partitions in order of time
     * @param isReading whether the peer is reading some of the times from the archive, and so has sent no partition
     */
    record Reply(List<PartitionCopy> partitions, boolean isReading) {
        public static final Reply NONE = new Reply(List.of(), false);
        static final Reply READING = new Reply(List.of(), true);
    }
}
