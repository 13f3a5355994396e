package com.sonmar.metadata.zookeeper;

import java.io.File;
import java.io.IOException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * A peer's files, which refuse every write after the first that fails. By itself ZooKeeper rejoins the quorum with the
 * database in its memory, and continues its log after the transactions that it could not write.
 */
final class FailStopStorage extends FileTxnSnapLog {
    private static final int RETAINED_SNAPSHOT_COUNT = 3;

    private final File directory;
    private final Object removalLock = new Object();
    private volatile @Nullable IOException failure;
    private volatile long appendedZxid = -1;
    private volatile long syncedZxid = -1;

    private interface Write {
        void run() throws IOException;
    }

    FailStopStorage(File directory) throws IOException {
        super(directory, directory);
        this.directory = directory;
    }

    @Nullable
    IOException getFailure() {
        return failure;
    }

    /** Returns the last transaction that this instance has logged and fsynced, or -1 if there is none. */
    long getSyncedZxid() {
        return syncedZxid;
    }

    /** Returns the zxid of the snapshot that was last loaded or saved. ZooKeeper sets it before it renames the file. */
    long getSnapshotZxid() throws IOException {
        synchronized (removalLock) {
            SnapshotInfo snapshot = getLastSnapshotInfo();
            if (snapshot == null) {
                throw new IOException("no snapshot is loaded");
            }
            return snapshot.zxid;
        }
    }

    @Override
    public boolean append(Request request) throws IOException {
        checkNoFailure();
        try {
            boolean isAppended = super.append(request);
            if (isAppended) {
                appendedZxid = request.getHdr().getZxid();
            }
            return isAppended;
        } catch (IOException e) {
            throw recordFailure(e);
        }
    }

    @Override
    public void commit() throws IOException {
        long zxid = appendedZxid;
        runWrite(super::commit);
        syncedZxid = zxid;
    }

    @Override
    public void rollLog() throws IOException {
        runWrite(super::rollLog);
    }

    /** Ignores {@code isSynced}, which ZooKeeper sets only for a leader's copy: older files are removed on the strength of each snapshot. */
    @Override
    public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean isSynced) throws IOException {
        checkNoFailure();
        try {
            File snapshot;
            synchronized (removalLock) {
                snapshot = super.save(tree, sessions, true);
            }
            PeerDisk.forceFile(getSnapDir().toPath());
            removeOldFiles();
            return snapshot;
        } catch (IOException e) {
            throw recordFailure(e);
        }
    }

    /** Keeps the newest valid snapshots and the logs that follow them. */
    void removeOldFiles() throws IOException {
        synchronized (removalLock) {
            PurgeTxnLog.purge(directory, directory, RETAINED_SNAPSHOT_COUNT);
        }
    }

    private void runWrite(Write write) throws IOException {
        checkNoFailure();
        try {
            write.run();
        } catch (IOException e) {
            throw recordFailure(e);
        }
    }

    private void checkNoFailure() throws IOException {
        if (failure != null) {
            throw new IOException("an earlier write failed", failure);
        }
    }

    /** Refuses all later writes, and returns {@code cause}. */
    IOException recordFailure(IOException cause) {
        failure = cause;
        return cause;
    }
}
