package com.sonmar.metadata.zookeeper;

import java.io.IOException;
import java.util.function.LongSupplier;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.TxnLog.TxnIterator;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.txn.TxnDigest;
import org.jspecify.annotations.Nullable;

/**
 * Finds transactions that a snapshot and the logs after it lack. The zxids of an epoch are consecutive. The end of an epoch
 * has no mark, so a gap there shows only in the digest of the whole tree, which the leader has put into each transaction.
 */
final class ReplayCheck {
    private final LongSupplier snapshotZxid;
    private long lastZxid = -1;
    private @Nullable TxnDigest lastDigest;
    private @Nullable String gap;

    /** {@code snapshotZxid} is called at the first transaction, when the snapshot has been chosen. */
    ReplayCheck(LongSupplier snapshotZxid) {
        this.snapshotZxid = snapshotZxid;
    }

    void addTransaction(long zxid, @Nullable TxnDigest digest) {
        long previousZxid = lastZxid < 0 ? snapshotZxid.getAsLong() : lastZxid;
        if (zxid > previousZxid + 1 && ZxidUtils.getEpochFromZxid(zxid) == ZxidUtils.getEpochFromZxid(previousZxid)) {
            gap = "the transactions between zxids 0x%x and 0x%x are missing".formatted(previousZxid, zxid);
        }
        lastZxid = zxid;
        // A failed request is logged without a digest, and leaves the tree as it was.
        if (digest != null) {
            lastDigest = digest;
        }
    }

    /** Adds the logged transactions that lead up to a snapshot which no transaction follows, for their last digest. */
    void addPrecedingTransactions(FileTxnSnapLog storage) throws IOException {
        if (lastZxid >= 0) {
            return;
        }
        long endZxid = snapshotZxid.getAsLong();
        try (TxnIterator log = storage.readTxnLog(endZxid, false)) {
            for (boolean hasNext = log.getHeader() != null; hasNext; hasNext = log.next()) {
                long zxid = log.getHeader().getZxid();
                // A leader's snapshot leaves a gap in the log, across which no digest holds.
                if (log.getDigest() != null || zxid != lastZxid + 1) {
                    lastDigest = log.getDigest();
                }
                lastZxid = zxid;
            }
        }
        if (lastZxid != endZxid) {
            lastDigest = null;
        }
    }

    /** Only the last digest counts, because a snapshot may already hold some of the transactions after its zxid. */
    void checkResult(DataTree tree) throws IOException {
        if (gap != null) {
            throw new IOException(gap);
        }
        if (lastDigest != null && lastDigest.getTreeDigest() != tree.getTreeDigest()) {
            throw new IOException(VerifiedDatabase.describeMismatch(lastZxid, tree, lastDigest));
        }
    }
}
