package com.sonmar.incremental.segment;

import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.time.TimeRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Both sides of a copy of partitions between the stores of two workers. */
final class PartitionCopier {
    /** A reply ends with the partition that reaches this size. */
    private static final long TARGET_REPLY_BYTES = 8L * SegmentWriter.MAX_ROW_COUNT;

    /** A larger partition is not sent, since a reply is on the heap three times. */
    private static final long MAX_PARTITION_BYTES = 3 * TARGET_REPLY_BYTES;

    private PartitionCopier() {}

    static PartitionPeers.Reply createReply(PartitionMap partitions, PartitionPeers.Request request) {
        List<PartitionCopy> copies = new ArrayList<>();
        long byteCount = 0;
        for (Partition partition : partitions.findPartitions(request.times())) {
            if (byteCount < TARGET_REPLY_BYTES
                    && partition.medium() == Medium.MEMORY
                    && request.times().encloses(partition.start(), partition.end() - 1)
                    && partition.columns().containsAll(request.columns())
                    && partition.getSizeInBytes() <= MAX_PARTITION_BYTES) {
                copies.add(PartitionCopy.of(partition));
                byteCount += partition.getSizeInBytes();
            }
        }
        return new PartitionPeers.Reply(copies, false);
    }

    /**
     * Passes the partitions within {@code times} of the first peer that has any to {@code consumer}, in order. Returns false instead
     * if a peer is reading some of those times.
     */
    static boolean copyPartitions(
            StoreSource source, TimeRanges times, List<Integer> columns, Consumer<PartitionCopy> consumer) {
        for (Function<PartitionPeers.Request, PartitionPeers.Reply> peer :
                source.getContext().peers().listPeers()) {
            TimeRanges remaining = times;
            PartitionPeers.Reply reply;
            do {
                reply = peer.apply(new PartitionPeers.Request(source.getCut(), source.getShards(), remaining, columns));
                for (PartitionCopy copy : reply.partitions()) {
                    consumer.accept(copy);
                    remaining = remaining.intersect(TimeRanges.of(copy.end(), TimeRanges.MAX_TIME));
                }
            } while (!reply.partitions().isEmpty() && !remaining.isEmpty());
            if (!remaining.equals(times)) {
                return true;
            }
            if (reply.isReading()) {
                return false;
            }
        }
        return true;
    }
}
