package com.sonmar.metadata.zookeeper;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.zookeeper.common.AtomicFileWritingIdiom;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.SnapStream;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies a stopped peer's files. ZooKeeper refuses to start on some corruption, and on other corruption skips the rest of
 * a log file, which leaves a server that is up to date by its zxid but lacks transactions.
 */
record PeerDisk(Path directory) {
    private static final Logger LOG = LoggerFactory.getLogger(PeerDisk.class);
    private static final int PROBE_BYTES = 1 << 20;
    private static final String DIVERGENCE_FILE_NAME = "diverged";

    /** Truncates a torn last log file, and returns the disk's status: {@code WAITING} or {@code DAMAGED}. */
    PeerStatus recoverStatus() throws IOException {
        completeReplacement();
        FileTxnSnapLog storage = new FileTxnSnapLog(directory.toFile(), directory.toFile());
        try {
            if (Files.exists(getDatabaseDirectory().resolve(DIVERGENCE_FILE_NAME))) {
                throw new IOException("its state has diverged from a leader's");
            }
            verifyLogs();
            DataTree tree = new DataTree();
            long zxid = loadDatabase(storage, tree);
            long epoch = readEpoch(QuorumPeer.CURRENT_EPOCH_FILENAME);
            long acceptedEpoch = readAcceptedEpoch();
            if (acceptedEpoch < epoch || (zxid < 0 && epoch > 0)) {
                throw new IOException("accepted epoch %d, current epoch %d and zxid 0x%x disagree"
                        .formatted(acceptedEpoch, epoch, zxid));
            }
            long joinedEpoch = PeerStatus.getJoinedEpoch(epoch, zxid);
            return new PeerStatus(PeerStatus.State.WAITING, joinedEpoch, zxid, PeerStatus.getEnsembleId(tree));
        } catch (IOException | RuntimeException e) {
            LOG.error(
                    "The database in {} is damaged, and will be copied from the other metadata servers", directory, e);
            return PeerStatus.DAMAGED_DISK;
        } finally {
            storage.close();
        }
    }

    /** Returns why a file of the size that a starting peer needs cannot be written, or null if it can. */
    @Nullable
    IOException probeWrite() {
        Path file = directory.resolve("write-probe");
        try {
            try {
                Files.write(file, new byte[PROBE_BYTES]);
            } finally {
                Files.deleteIfExists(file);
            }
            return null;
        } catch (IOException e) {
            return e;
        }
    }

    long readAcceptedEpoch() throws IOException {
        return readEpoch(QuorumPeer.ACCEPTED_EPOCH_FILENAME);
    }

    /** Raises both epoch files to at least {@code epoch}. ZooKeeper does not start with a transaction of a later epoch. */
    void raiseEpochs(long epoch) throws IOException {
        raiseEpoch(QuorumPeer.ACCEPTED_EPOCH_FILENAME, epoch);
        raiseEpoch(QuorumPeer.CURRENT_EPOCH_FILENAME, epoch);
    }

    private void raiseEpoch(String fileName, long epoch) throws IOException {
        if (readEpoch(fileName) < epoch) {
            new AtomicFileWritingIdiom(
                    getDatabaseDirectory().resolve(fileName).toFile(),
                    (Writer writer) -> writer.write(Long.toString(epoch)));
            forceFile(getDatabaseDirectory());
        }
    }

    /** Leaves the disk empty. The database replaces any earlier one in {@code damaged}, for inspection. */
    void discardDatabase() throws IOException {
        Path target = directory.resolve("damaged");
        deleteDirectory(target);
        Files.move(getDatabaseDirectory(), target, StandardCopyOption.ATOMIC_MOVE);
    }

    @FunctionalInterface
    interface DatabaseSource {
        void copyFiles(Path targetDirectory) throws IOException;
    }

    /** Replaces the database with a copy, unless that is damaged or has another history than {@code expected}. */
    void replaceDatabase(DatabaseSource source, PeerStatus expected) throws IOException {
        PeerDisk copy = new PeerDisk(directory.resolve("transfer"));
        deleteDirectory(copy.directory);
        try {
            Path database = Files.createDirectories(copy.getDatabaseDirectory());
            source.copyFiles(database);
            PeerStatus status = copy.recoverStatus();
            if (!status.equals(expected.withState(PeerStatus.State.WAITING))) {
                throw new IOException("the copy has status %s, expected %s".formatted(status, expected));
            }
            // This server has promised to follow no leader below its own accepted epoch.
            copy.raiseEpoch(QuorumPeer.ACCEPTED_EPOCH_FILENAME, readAcceptedEpoch());
            for (Path file : MoreFiles.listFiles(database)) {
                forceFile(file);
            }
            forceFile(database);
            Files.move(copy.directory, getVerifiedCopy().directory, StandardCopyOption.ATOMIC_MOVE);
            forceFile(directory);
            discardDatabase();
        } finally {
            completeReplacement();
            deleteDirectory(copy.directory);
        }
    }

    /** Installs the verified copy once the database is discarded, also after a crash between the two renames. */
    private void completeReplacement() throws IOException {
        Path copy = getVerifiedCopy().getDatabaseDirectory();
        if (Files.notExists(getDatabaseDirectory()) && Files.exists(copy)) {
            Files.move(copy, getDatabaseDirectory(), StandardCopyOption.ATOMIC_MOVE);
            forceFile(directory);
        }
        deleteDirectory(getVerifiedCopy().directory);
    }

    private PeerDisk getVerifiedCopy() {
        return new PeerDisk(directory.resolve("verified-transfer"));
    }

    /** Fsyncs a file or directory. */
    static void forceFile(Path path) throws IOException {
        // The interrupt that stops a peer would fail a FileChannel, and ZooKeeper exits after a failed snapshot.
        try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static void deleteDirectory(Path path) throws IOException {
        if (Files.exists(path)) {
            MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** Leaves the disk empty, and returns the database's new directory. It may be the only copy of another cluster's metadata. */
    Path moveForeignDatabase() throws IOException {
        Path database = getDatabaseDirectory();
        Path target = Files.createTempDirectory(directory, "foreign-").resolve(database.getFileName());
        return Files.move(database, target, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Makes the database damaged for good. Its files may lack the transaction that has shown the divergence. */
    void markDiverged() throws IOException {
        Files.write(getDatabaseDirectory().resolve(DIVERGENCE_FILE_NAME), new byte[0]);
    }

    /**
     * Each log file must hold valid frames and then zeros. The last one is cut at its first invalid frame, which a crash
     * can leave. If corruption left it, the result is an old disk, and {@link RestartGuard} allows for that.
     */
    private void verifyLogs() throws IOException {
        List<File> files = listFiles(FileTxnLog.LOG_FILE_PREFIX);
        for (File file : files) {
            // An interrupt would fail the stream of a channel, and the file would count as damaged.
            LogScan scan = LogScan.scanFile(file.toPath(), path -> new FileInputStream(path.toFile()));
            long validLength = scan.validLength();
            if (!file.equals(files.getLast())) {
                scan.checkIntact();
            } else if (validLength <= LogScan.LOG_HEADER_BYTES) {
                Files.delete(file.toPath());
            } else if (!scan.isIntact()) {
                LOG.warn("Truncating {} at its first invalid frame, byte {}", file, validLength);
                try (FileChannel channel = FileChannel.open(file.toPath(), StandardOpenOption.WRITE)) {
                    channel.truncate(validLength).force(true);
                }
            }
        }
    }

    /** Returns the last zxid, or -1 if the disk is empty. */
    private long loadDatabase(FileTxnSnapLog storage, DataTree tree) throws IOException {
        if (storage.findMostRecentSnapshot() == null) {
            if (!listFiles(FileTxnLog.LOG_FILE_PREFIX).isEmpty()) {
                throw new IOException("there is a transaction log but no complete snapshot");
            }
            return -1;
        }
        List<File> snapshots = listFiles("snapshot");
        Set<Long> unreplayedZxids = new HashSet<>();
        snapshots.forEach(snapshot -> unreplayedZxids.add(Util.getZxidFromName(snapshot.getName(), "snapshot")));
        ReplayCheck replay = new ReplayCheck(() -> storage.getLastSnapshotInfo().zxid);
        long lastZxid = storage.restore(tree, new HashMap<>(), (header, _, digest) -> {
            unreplayedZxids.remove(header.getZxid());
            replay.addTransaction(header.getZxid(), digest);
        });
        replay.addPrecedingTransactions(storage);
        replay.checkResult(tree);
        // ZooKeeper falls back to an older snapshot, although no log leads up to one that a leader sent.
        for (File snapshot : snapshots) {
            long zxid = Util.getZxidFromName(snapshot.getName(), "snapshot");
            if (zxid > storage.getLastSnapshotInfo().zxid
                    && (SnapStream.isValidSnapshot(snapshot) || (zxid <= lastZxid && unreplayedZxids.contains(zxid)))) {
                throw new IOException(snapshot + " is corrupt");
            }
        }
        return lastZxid;
    }

    private long readEpoch(String fileName) throws IOException {
        Path file = getDatabaseDirectory().resolve(fileName);
        return Files.exists(file) ? Long.parseLong(Files.readString(file)) : 0;
    }

    /** Returns the logs or the snapshots in ascending order of zxid. */
    List<File> listFiles(String prefix) throws IOException {
        try (Stream<Path> paths = Files.list(getDatabaseDirectory())) {
            return Util.sortDataDir(
                    paths.map(Path::toFile)
                            .filter(file -> file.getName().startsWith(prefix + "."))
                            .toArray(File[]::new),
                    prefix,
                    true);
        }
    }

    Path getDatabaseDirectory() {
        return directory.resolve(FileTxnSnapLog.version + FileTxnSnapLog.VERSION);
    }
}
