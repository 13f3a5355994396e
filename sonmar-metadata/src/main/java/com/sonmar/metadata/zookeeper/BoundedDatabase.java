package com.sonmar.metadata.zookeeper;

import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * A database that bounds its cache of committed transactions by their size. ZooKeeper itself keeps the last 500 of any size, each
 * in up to three copies. A follower that needs an evicted transaction gets a snapshot.
 */
class BoundedDatabase extends ZKDatabase {
    static final long MAX_CACHED_BYTES = 4 << 20;

    /** The serialized size of each transaction in {@code committedLog}. Both fields are guarded by {@code logLock}. */
    private final Deque<Integer> transactionSizes = new ArrayDeque<>();

    private long cachedBytes;

    BoundedDatabase(FileTxnSnapLog storage) {
        super(storage);
    }

    @Override
    public void addCommittedProposal(Request request) {
        byte[] data = request.getSerializeData();
        logLock.writeLock().lock();
        try {
            // ZooKeeper removes only the oldest transactions, or all of them.
            boolean isNew = committedLog.isEmpty() || request.zxid > maxCommittedLog;
            super.addCommittedProposal(request);
            if (isNew) {
                transactionSizes.addLast(data == null ? 0 : data.length);
                cachedBytes += transactionSizes.getLast();
            }
            while (transactionSizes.size() > committedLog.size()) {
                cachedBytes -= transactionSizes.removeFirst();
            }
            while (cachedBytes > MAX_CACHED_BYTES && transactionSizes.size() > 1) {
                cachedBytes -= transactionSizes.removeFirst();
                committedLog.remove();
                minCommittedLog = committedLog.element().getZxid();
            }
        } finally {
            logLock.writeLock().unlock();
        }
    }
}
