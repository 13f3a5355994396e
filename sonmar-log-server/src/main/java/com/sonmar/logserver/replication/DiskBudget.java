package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.Replica;
import java.util.HashMap;
import java.util.Map;

/**
 * What this node's leaders may still send to each disk. A heartbeat's figure is out of date when it arrives, and every
 * node appends, so each takes an equal share and subtracts what it has appended since.
 */
final class DiskBudget {
    /** The frame header of an entry and the stored record of its key. */
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** A node's headroom, which accounts for this node's appends up to {@code completedBytes}. */
    private record Report(long shareBytes, long completedBytes) {}

    private final Map<String, Report> reportsByNode = new HashMap<>();
    private long startedBytes;
    private long completedBytes;

    long getCompletedBytes() {
        return completedBytes;
    }

    /** {@code completedBytesAtRequest} is the result of {@link #getCompletedBytes} when the status was requested. */
    void addReport(PeerProtocol.NodeStatus status, int nodeCount, long completedBytesAtRequest) {
        reportsByNode.put(
                status.replica().name(), new Report(status.headroomBytes() / nodeCount, completedBytesAtRequest));
    }

    void startAppend(int entryBytes) {
        startedBytes += entryBytes + ENTRY_OVERHEAD_BYTES;
    }

    void completeAppend(int entryBytes) {
        completedBytes += entryBytes + ENTRY_OVERHEAD_BYTES;
    }

    /** Returns false if the entry alone exceeds the share, so that waiting for the next report is of no use. */
    boolean fitsInShare(Replica replica, int entryBytes) {
        Report report = reportsByNode.get(replica.name());
        return report == null || entryBytes + ENTRY_OVERHEAD_BYTES <= report.shareBytes();
    }

    boolean fitsInRemainingShare(Replica replica, int entryBytes) {
        Report report = reportsByNode.get(replica.name());
        return report == null
                || startedBytes - report.completedBytes() + entryBytes + ENTRY_OVERHEAD_BYTES <= report.shareBytes();
    }
}
