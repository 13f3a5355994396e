package com.sonmar.tiering;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveReader;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.keyed.KeyLocator;
import com.sonmar.log.LogClient;
import com.sonmar.logoffload.OffloadStore;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import com.sonmar.tiering.summary.CrashGuard;
import com.sonmar.tiering.summary.RoundSummarizer;
import com.sonmar.tiering.summary.SummaryLimits;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** What the tasks of one tiering node share. */
record TieringContext(
        Settings settings,
        MetadataClient metadata,
        LogClient log,
        OffloadStore offloadStore,
        BackupWriter backups,
        StoreVerifier storeVerifier,
        Archive archive,
        ArchiveReader reader,
        SpillableMemory memory,
        KeyLocator keyLocator,
        WriterPool writerPool,
        CrashGuard crashGuard,
        IdleTableDetector idleTables,
        RecentValue<Map<Long, TableHistory>> histories,
        Semaphore sweepPermits,
        Semaphore firstRoundPermits,
        MeterRegistry meterRegistry) {
    String getTableLocation(long tableId) {
        return ObjectLocations.getTableLocation(
                archive.getStore(), metadata.getClusterInfo().getObjectPrefix(), tableId);
    }

    ObjectCollector createCollector(long tableId, Supplier<Optional<String>> awaitIdleLease) {
        return new ObjectCollector(metadata, archive, backups::readBackedUpHistory, tableId, awaitIdleLease);
    }

    /** Ends the pins that have lost their lease, and advances the horizon. */
    void advanceHorizon() {
        metadata.getPinRegistry().endAbandonedPins(this::writeNewBarrier);
        metadata.getPinRegistry().advanceHorizon();
    }

    DataFileWriter createWriter(ObjectLocations locations, TableDefinition table, int shard) {
        return new DataFileWriter(archive.getStore(), locations, table, shard, writerPool.getBufferBytes());
    }

    RoundSummarizer createSummarizer(ObjectLocations locations, TableEntry base) {
        return new RoundSummarizer(
                archive, reader, writerPool, locations, SummaryLimits.create(writerPool, settings), base);
    }

    private void writeNewBarrier() {
        Futures.getResult(
                log.writeBarrier(metadata.getCatalogStore().addContentVersion().getContentVersion()));
    }
}
