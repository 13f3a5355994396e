package com.sonmar.metadata.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import java.io.DataInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.zip.Adler32;
import java.util.zip.CheckedInputStream;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the snapshot and logs that a serving peer needs for its next start, and replaces them with a snapshot of its
 * tree if one is damaged. The peer serves meanwhile, so a false positive costs only that snapshot.
 */
final class DatabaseScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(DatabaseScrubber.class);
    private static final long MIN_INTERVAL_SECONDS = 10;
    private static final long MEAN_BYTES_PER_SECOND = 2 << 20;
    private static final String SNAPSHOT_END = "\0\0\0\1/";

    private final PeerDisk disk;
    private final FailStopStorage storage;

    /** The last committed transaction of each log file in the previous pass. */
    private Map<File, Long> expectedZxids = Map.of();

    private long nextPassNanos = System.nanoTime();
    private volatile boolean isDamaged;

    @FunctionalInterface
    interface TransactionWriter {
        /** Returns after this peer has applied a new transaction. */
        void writeTransaction() throws ExecutionException, InterruptedException;
    }

    DatabaseScrubber(PeerDisk disk, FailStopStorage storage) {
        this.disk = disk;
        this.storage = storage;
    }

    boolean isDue() {
        return System.nanoTime() - nextPassNanos >= 0;
    }

    /** Returns whether damage was found and is not yet repaired. */
    boolean isDamaged() {
        return isDamaged;
    }

    /** Runs one pass. It changes no file after {@code server} has shut down, as it does before each election. */
    void scrubFiles(ZooKeeperServer server, TransactionWriter writer)
            throws IOException, ExecutionException, InterruptedException {
        scheduleNextPass(0);
        try {
            scheduleNextPass(verifyFiles(server.getLastProcessedZxid()));
        } catch (IOException e) {
            if (Thread.currentThread().isInterrupted() || !server.isRunning()) {
                return;
            }
            LOG.error("Rewriting the database in {} from memory: {}", disk.directory(), e.toString());
            isDamaged = true;
        }
        if (isDamaged) {
            replaceFiles(server, writer);
            isDamaged = false;
        }
    }

    /** Returns whether the epoch file {@code fileName} is readable and holds {@code epoch}. */
    boolean hasEpoch(String fileName, long epoch) {
        try (InputStream input =
                UncachedInputStream.openFile(disk.getDatabaseDirectory().resolve(fileName))) {
            return new String(input.readAllBytes(), UTF_8).equals(Long.toString(epoch));
        } catch (IOException e) {
            return false;
        }
    }

    private void scheduleNextPass(long byteCount) {
        long seconds = Math.max(MIN_INTERVAL_SECONDS, byteCount / MEAN_BYTES_PER_SECOND);
        nextPassNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    }

    /** Returns the size of the verified files. */
    private long verifyFiles(long appliedZxid) throws IOException {
        // A leader may truncate the transactions after appliedZxid, and those after the last fsync may be incomplete.
        long durableZxid = Math.min(appliedZxid, storage.getSyncedZxid());
        Map<File, Long> lastZxids = new HashMap<>();
        List<File> logs = disk.listFiles(FileTxnLog.LOG_FILE_PREFIX);
        for (File log : logs) {
            try {
                LogScan scan = LogScan.scanFile(log.toPath(), UncachedInputStream::openFile);
                if (!log.equals(logs.getLast())) {
                    scan.checkIntact();
                }
                lastZxids.put(log, Math.min(appliedZxid, scan.lastZxid()));
            } catch (NoSuchFileException e) {
                LOG.debug("{} was removed during the pass", log);
            }
        }
        long snapshotZxid = storage.getSnapshotZxid();
        for (Map.Entry<File, Long> expected : expectedZxids.entrySet()) {
            if (expected.getValue() > Math.max(snapshotZxid, lastZxids.getOrDefault(expected.getKey(), -1L))) {
                throw new IOException("%s has lost zxid 0x%x".formatted(expected.getKey(), expected.getValue()));
            }
        }
        if (durableZxid > lastZxids.values().stream().reduce(snapshotZxid, Math::max)) {
            throw new IOException("the log is corrupt or missing at or before zxid 0x%x".formatted(durableZxid));
        }
        Path snapshot = disk.getDatabaseDirectory().resolve(Util.makeSnapshotName(snapshotZxid));
        verifySnapshot(snapshot);
        expectedZxids = lastZxids;
        return Files.size(snapshot) + logs.stream().mapToLong(File::length).sum();
    }

    /** A snapshot ends with the Adler-32 checksum of all earlier bytes, and {@link #SNAPSHOT_END}. */
    private static void verifySnapshot(Path snapshot) throws IOException {
        long contentBytes = Math.max(0, Files.size(snapshot) - Long.BYTES - SNAPSHOT_END.length());
        try (DataInputStream input = new DataInputStream(UncachedInputStream.openFile(snapshot))) {
            Adler32 checksum = new Adler32();
            ByteStreams.skipFully(new CheckedInputStream(input, checksum), contentBytes);
            if (input.readLong() != checksum.getValue()
                    || !new String(input.readAllBytes(), UTF_8).equals(SNAPSHOT_END)) {
                throw new IOException(snapshot + " is corrupt");
            }
        }
    }

    private void replaceFiles(ZooKeeperServer server, TransactionWriter writer)
            throws IOException, ExecutionException, InterruptedException {
        Files.createDirectories(disk.getDatabaseDirectory());
        PeerDisk.forceFile(disk.directory());
        // Snapshots are deleted first, so that a crash leaves none without the logs that follow it.
        List<File> oldFiles = new ArrayList<>(disk.listFiles(FileSnap.SNAPSHOT_FILE_PREFIX));
        oldFiles.removeIf(file -> Util.getZxidFromName(file.getName(), FileSnap.SNAPSHOT_FILE_PREFIX) < 0);
        oldFiles.addAll(disk.listFiles(FileTxnLog.LOG_FILE_PREFIX));
        synchronized (server) {
            checkRunning(server);
            storage.rollLog();
        }
        // The tree then holds all transactions of oldFiles, and the new log starts at or before the snapshot's zxid.
        writer.writeTransaction();
        // A shutdown takes this monitor. It applies uncommitted transactions to the tree, which a leader may then
        // replace.
        synchronized (server) {
            checkRunning(server);
            File snapshot = server.takeSnapshot(true, false);
            verifySnapshot(snapshot.toPath());
            oldFiles.remove(snapshot);
            for (File file : oldFiles) {
                Files.deleteIfExists(file.toPath());
            }
        }
        PeerDisk.forceFile(disk.getDatabaseDirectory());
    }

    private static void checkRunning(ZooKeeperServer server) throws IOException {
        if (!server.isRunning()) {
            throw new IOException("the peer left its quorum during the repair");
        }
    }
}
