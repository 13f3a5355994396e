package com.sonmar.tiering;

import static java.util.Objects.requireNonNull;

import com.sonmar.archive.Archive;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogRegister;
import com.sonmar.log.LogState;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogBackup;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.RegisterCopy;
import com.sonmar.metadata.TableHistory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Backs up the cluster at one cut: it copies the log up to the cut, and then publishes the catalog and the registers of that cut.
 * Expiry deletes nothing that the newest backup refers to, because it first stores one at or above the horizon. Methods block, and
 * any number of nodes may run them at once.
 */
final class BackupWriter {
    private final MetadataClient metadata;
    private final LogClient log;
    private final Archive archive;
    private final LogOffloader offloader;
    private final StoreVerifier storeVerifier;
    private final BackupStore backups;

    /** A catalog version that this process has seen backed up. */
    private final AtomicLong storedVersion = new AtomicLong();

    BackupWriter(
            MetadataClient metadata,
            LogClient log,
            Archive archive,
            LogOffloader offloader,
            StoreVerifier storeVerifier) {
        this.metadata = metadata;
        this.log = log;
        this.archive = archive;
        this.offloader = offloader;
        this.storeVerifier = storeVerifier;
        backups = new BackupStore(archive.getStore());
    }

    /** Returns the tables' histories, once no restore can need what is expired in them. */
    List<TableHistory> readBackedUpHistory() {
        List<TableHistory> histories = metadata.getCatalogStore().readHistory();
        long horizon = metadata.getCatalogStore().getCachedHorizon();
        if (storedVersion.get() < horizon) {
            backups.listBackups(metadata.getClusterInfo())
                    .forEach(name -> storedVersion.accumulateAndGet(name.version(), Math::max));
        }
        if (storedVersion.get() < horizon) {
            writeBackup(false);
        }
        return histories;
    }

    /**
     * Returns once the newest backup has all that was acknowledged before the call. It needs nothing that the result does not retain.
     *
     * @param repairsSegments see {@link LogOffloader.CopyRequest}
     */
    synchronized LogRetention writeBackup(boolean repairsSegments) {
        storeVerifier.verifyStore();
        CatalogStore catalogStore = metadata.getCatalogStore();
        LogRetention retention = LogRetention.readRetention(catalogStore, log, archive);
        // A register moves from the metadata nodes to the log, so it is read in that order.
        Map<String, RegisterCopy> registers = new TreeMap<>();
        metadata.getRegisterStore().copyRegisters().forEach(copy -> registers.put(copy.name(), copy));
        // The catalog is read before the cut, so that no snapshot is ahead of the cut.
        Catalog catalog = catalogStore.readLatest();
        if (catalog.getVersion() == 0) {
            // An unused cluster stores none, so that a restore need not choose between it and the bucket's real
            // cluster.
            return retention;
        }
        Futures.getResult(log.writeBarrier(catalog.getContentVersion()));
        LogState state = Futures.getResult(log.readState());
        for (LogRegister register : state.registers()) {
            registers.put(register.name(), new RegisterCopy(register.name(), 0, requireNonNull(register.value())));
        }
        CatalogBackup backup;
        try {
            backup = catalogStore.createBackup(
                    metadata.getClusterInfo(),
                    Math.max(catalog.getVersion(), state.cut().barrierVersion()));
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return writeBackup(repairsSegments);
        }
        offloader.copyLog(state.cut(), retention, repairsSegments);
        backups.writeBackup(backup.withCut(
                new CatalogBackup.LogCut(state.cut().positions(), List.copyOf(registers.values()), false)));
        storedVersion.accumulateAndGet(backup.getVersion(), Math::max);
        return retention;
    }
}
