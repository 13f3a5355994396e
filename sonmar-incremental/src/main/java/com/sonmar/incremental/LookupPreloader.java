package com.sonmar.incremental;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.common.batch.ObjectVector;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.keyed.KeyRanges;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.RowRun;
import com.sonmar.union.Split;
import com.sonmar.union.SplitReader;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a worker's recent key lookups in each new snapshot, while the gateways are still loading that. Their next executions then
 * find its deletion vectors, footers, key indexes and columns in the caches. Thread-safe.
 */
public final class LookupPreloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(LookupPreloader.class);
    private static final int ENTRY_BYTES = 1 << 10;
    private static final int RANGE_BYTES = 128;
    private static final int MAX_BYTES = 2 << 20;
    private static final int MAX_CONCURRENT_LOOKUP_COUNT = 16;
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(90);

    private final Archive archive;
    private final SplitReader reader;
    private final Cache<Lookup, Target> targets = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_BYTES)
            .weigher((Lookup lookup, Target _) -> lookup.estimateSizeInBytes())
            .expireAfterWrite(IDLE_TIMEOUT)
            .build();

    private record Lookup(long tableId, List<Integer> columns, ScanBounds bounds) {
        int estimateSizeInBytes() {
            return Ints.saturatedCast(ENTRY_BYTES
                    + bounds.ranges().values().stream()
                            .flatMap(List::stream)
                            .mapToLong(range -> RANGE_BYTES
                                    + 2 * ObjectVector.estimateSize(range.low().object()))
                            .sum());
        }
    }

    /** The table and the shards that a lookup's last execution has read on this worker. */
    private record Target(TableEntry table, BitSet shards) {}

    public LookupPreloader(Archive archive, SplitReader reader) {
        this.archive = archive;
        this.reader = reader;
    }

    /** Ignores a scan that is no lookup of primary keys. */
    public void recordScan(TableEntry table, Fragment fragment, List<Split> splits) {
        if (KeyRanges.listPoints(fragment.table(), fragment.table().primaryKey(), fragment.bounds()) == null) {
            return;
        }
        BitSet shards = new BitSet();
        for (Split split : splits) {
            shards.set(
                    switch (split) {
                        case Split.Tail tail -> tail.range().shard();
                        case Split.File file -> file.file().shard();
                    });
        }
        targets.put(
                new Lookup(fragment.table().id(), fragment.columns(), fragment.bounds()), new Target(table, shards));
    }

    /** Runs the lookups whose tables have another snapshot in {@code tablesById} than at their last execution. */
    public void preloadLookups(LongFunction<Optional<TableEntry>> tablesById) {
        try (TaskGroup tasks = new TaskGroup(MAX_CONCURRENT_LOOKUP_COUNT)) {
            targets.asMap()
                    .forEach((lookup, target) -> tablesById
                            .apply(lookup.tableId)
                            .filter(table -> table.getSnapshotId() != target.table.getSnapshotId()
                                    && table.definition().hasSameLayout(target.table.definition()))
                            .ifPresent(table -> tasks.submit(() -> preloadLookup(lookup, table, target.shards))));
            tasks.awaitCompletion();
        } catch (SonmarException e) {
            LOGGER.debug("Cannot preload the key lookups: {}", e.getMessage());
        }
    }

    private void preloadLookup(Lookup lookup, TableEntry table, BitSet shards) {
        for (ArchiveFile file : archive.loadSnapshot(table).planFiles(lookup.bounds)) {
            if (shards.get(file.shard())) {
                for (RowRun run : reader.open(table, new Split.File(file, null), lookup.bounds)
                        .runs()) {
                    try (MemoryReservation _ = run.reserveMemory(lookup.columns)) {
                        run.fetchRows(lookup.columns).scanRows(_ -> {});
                    }
                }
            }
        }
    }
}
