package com.sonmar.metadata.zookeeper;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.jute.InputArchive;
import org.apache.jute.Record;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.txn.TxnDigest;
import org.apache.zookeeper.txn.TxnHeader;
import org.jspecify.annotations.Nullable;

/** A running peer's database, which reports when its digest differs from the leader's. ZooKeeper itself only logs that. */
final class VerifiedDatabase extends BoundedDatabase {
    /**
     * A leader's snapshot may hold some of the transactions that follow it, so the digests differ until all of those are
     * applied. The peer has received them by the end of its synchronization, which has a shorter limit than this. It must
     * pass both on the local clock and in the transactions' times: a paused peer applies old transactions late, and the
     * leader's clock may jump.
     */
    private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(15);

    private final Consumer<String> listener;
    private final Ticker ticker;

    /** When the leader's snapshot arrived; null if there was none, or a digest has matched since. */
    private volatile @Nullable Long snapshotNanos;

    /** The leader's time of the first transaction after the snapshot; null until it is applied. */
    private volatile @Nullable Long firstTransactionMillis;

    /** {@code listener} gets a description of each mismatch, before the next transaction is applied. */
    VerifiedDatabase(FileTxnSnapLog storage, Ticker ticker, Consumer<String> listener) {
        super(storage);
        this.ticker = ticker;
        this.listener = listener;
    }

    static String describeMismatch(long zxid, DataTree tree, TxnDigest expected) {
        return "the tree's digest after zxid 0x%x is %d, but the leader's was %d"
                .formatted(zxid, tree.getTreeDigest(), expected.getTreeDigest());
    }

    @Override
    public void deserializeSnapshot(InputArchive archive) throws IOException {
        super.deserializeSnapshot(archive);
        firstTransactionMillis = null;
        snapshotNanos = ticker.read();
    }

    @Override
    public DataTree.ProcessTxnResult processTxn(TxnHeader header, Record transaction, @Nullable TxnDigest digest) {
        DataTree.ProcessTxnResult result = super.processTxn(header, transaction, digest);
        if (digest == null) {
            return result;
        }
        if (digest.getTreeDigest() == getDataTree().getTreeDigest()) {
            snapshotNanos = null;
        } else if (!isConverging(header.getTime())) {
            listener.accept(describeMismatch(header.getZxid(), getDataTree(), digest));
        }
        return result;
    }

    private boolean isConverging(long transactionMillis) {
        long startMillis = Objects.requireNonNullElse(firstTransactionMillis, transactionMillis);
        firstTransactionMillis = startMillis;
        return snapshotNanos instanceof Long startNanos
                && (ticker.read() - startNanos <= CONVERGENCE_TIMEOUT.toNanos()
                        || Math.abs(transactionMillis - startMillis) <= CONVERGENCE_TIMEOUT.toMillis());
    }
}
