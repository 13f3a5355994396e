package com.sonmar.logserver.replication;

import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.wal.ShardRecordFiles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies each shard's newest record to this node's disk, in the background. A seal adds a node to a shard's holders only
 * once a quorum of the present ones has a durable copy that names it. A restore that lacks at most one holder of its
 * newest copy therefore knows every node that can have acknowledged an entry.
 */
public final class RecordCopies {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordCopies.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final EventLoop loop;
    private final Executor writeExecutor;
    private final ShardRecordFiles files;
    private final Map<Integer, ShardRecord> newestRecords = new TreeMap<>();
    private Map<Integer, ShardRecord> durableRecords;
    private boolean isWriting;
    private boolean hasReportedFailure;

    public RecordCopies(EventLoop loop, Executor writeExecutor, ShardRecordFiles files) {
        this.loop = loop;
        this.writeExecutor = writeExecutor;
        this.files = files;
        files.getRecords().forEach(record -> newestRecords.put(record.shard(), record));
        durableRecords = Map.copyOf(newestRecords);
    }

    /** Returns how many holders of {@code record} must have a copy that names a node before a seal may add it. */
    static int getQuorumSize(ShardRecord record) {
        return Math.min(2, record.getHolders().size());
    }

    /** Stores {@code record} with {@code addedNodes} among its holders, and with those of earlier calls for its version. */
    void storeRecord(ShardRecord record, List<Replica> addedNodes) {
        ShardRecord previous = newestRecords.get(record.shard());
        if (previous != null && ShardRecord.OLDEST_FIRST.compare(record, previous) < 0) {
            // After a restart, a delayed announcement can precede the current record.
            return;
        }
        ShardRecord base = previous != null && previous.isSameVersion(record) ? previous : record;
        ShardRecord copy = base.withPossibleHolders(addedNodes);
        if (!copy.equals(previous)) {
            newestRecords.put(record.shard(), copy);
            writeChanges();
        }
    }

    /** Returns the holders in the durable copy of the version of {@code record}, or none without such a copy. */
    List<String> listDurableHolderNames(ShardRecord record) {
        ShardRecord copy = durableRecords.get(record.shard());
        return copy != null && copy.isSameVersion(record)
                ? copy.getHolders().stream().map(Replica::name).toList()
                : List.of();
    }

    /** Returns the epoch of the durable copy, or 0 if there is none. */
    long getDurableEpoch(int shard) {
        ShardRecord copy = durableRecords.get(shard);
        return copy == null ? 0 : copy.epoch().number();
    }

    private void writeChanges() {
        if (isWriting || newestRecords.equals(durableRecords)) {
            return;
        }
        isWriting = true;
        Map<Integer, ShardRecord> records = new TreeMap<>(newestRecords);
        loop.handleResult(
                files.writeRecords(writeExecutor, List.copyOf(records.values())),
                _ -> {
                    durableRecords = records;
                    hasReportedFailure = false;
                    finishWrite();
                },
                failure -> {
                    if (!hasReportedFailure) {
                        LOGGER.warn("cannot store the copies of the shard records: {}", failure.getMessage());
                    }
                    hasReportedFailure = true;
                    loop.schedule(RETRY_DELAY, this::finishWrite);
                });
    }

    private void finishWrite() {
        isWriting = false;
        writeChanges();
    }
}
