package com.sonmar.incremental.segment;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.collect.Transforms;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.incremental.request.Medium;
import com.sonmar.incremental.request.ResidentRows;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.request.TableIdentity;
import com.sonmar.incremental.time.TimeColumn;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.log.LogReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the partitions of a worker's append-only tables on its disk, so that its next process maps them instead of loading them. The
 * files are a cache: one that is missing, old or damaged costs only time. Thread-safe.
 */
public final class SegmentDirectory {
    /** A smaller store loads within about a second. */
    public static final long MIN_STORE_BYTES = 32 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentDirectory.class);

    /** After a longer stop, windows have left the saved times. */
    private static final Duration MAX_AGE = TimeColumn.RECENT_PERIOD;

    /** A new process keeps the files of stores that it has not opened yet for this long. */
    private static final Duration STARTUP_PERIOD = Duration.ofMinutes(2);

    /** The files take at most one in this many bytes of the space that would be free without them. */
    private static final int FREE_BYTES_PER_SAVED_BYTE = 4;

    private final Path root;
    private final String logId;
    private final LogReader log;
    private final long minStoreBytes;
    private final long startNanos = System.nanoTime();
    private final ConcurrentMap<String, StoreFiles> filesByName = new ConcurrentHashMap<>();
    private final Set<String> savedNames = new HashSet<>();
    private long savedBytes;

    /** A store below {@code minStoreBytes} is not saved. */
    public SegmentDirectory(Path root, String logId, LogReader log, long minStoreBytes) {
        this.root = root;
        this.logId = logId;
        this.log = log;
        this.minStoreBytes = minStoreBytes;
    }

    /** Describes what each store held when it was saved. */
    public List<ResidentRows> listSavedRows() {
        return listNames().stream()
                .flatMap(name -> getFiles(name).readManifest(MAX_AGE).stream())
                .map(StoreManifest::rows)
                .toList();
    }

    /** Saves up to {@code maxBytes} of {@code stores}, and deletes the files of all others. One thread calls it. */
    void saveStores(Collection<SegmentStore> stores, Duration activePeriod, long maxBytes) {
        Map<String, SegmentStore> storesByName = new TreeMap<>();
        stores.stream()
                .filter(store -> !store.getSource().getTable().isKeyed()
                        && listPartitions(store).stream()
                                        .mapToLong(Partition::getSizeInBytes)
                                        .sum()
                                >= minStoreBytes)
                .sorted(Comparator.comparingLong(
                        store -> store.getSource().getCut().catalogVersion()))
                .forEachOrdered(store -> storesByName.put(getName(store.getSource()), store));
        long limitBytes = Math.min(
                maxBytes,
                (requireNonNull(root.toAbsolutePath().getParent()).toFile().getUsableSpace() + savedBytes)
                        / FREE_BYTES_PER_SAVED_BYTE);
        savedBytes = 0;
        storesByName.forEach((name, store) -> {
            try {
                savedBytes += getFiles(name)
                        .savePartitions(
                                store.getSource(),
                                store.describeRows(activePeriod),
                                listPartitions(store),
                                limitBytes - savedBytes);
            } catch (IOException e) {
                // An interrupt closes the file that is being written, and the next process needs the others.
                Futures.checkInterrupted();
                LOGGER.warn(
                        "Cannot save the rows of table {}: {}",
                        store.getSource().getTable().name(),
                        e.toString());
                deleteFiles(name);
            }
        });
        boolean isStarting = System.nanoTime() - startNanos < STARTUP_PERIOD.toNanos();
        savedNames.addAll(storesByName.keySet());
        listNames().stream()
                .filter(name -> !storesByName.containsKey(name) && (savedNames.remove(name) || !isStarting))
                .forEach(this::deleteFiles);
    }

    /** Adds the saved partitions that are still valid to the new {@code store}, with the changes since their positions. */
    void restorePartitions(SegmentStore store) {
        StoreSource source = store.getSource();
        String name = getName(source);
        if (Files.exists(root.resolve(name))
                && getFiles(name).readManifest(MAX_AGE).orElse(null) instanceof StoreManifest manifest
                && manifest.shards().equals(source.getShards())) {
            try {
                restorePartitions(store, getFiles(name), manifest);
            } catch (SonmarException e) {
                LOGGER.warn(
                        "Cannot use the saved rows of table {}: {}",
                        source.getTable().name(),
                        e.getMessage());
            }
        }
    }

    private void restorePartitions(SegmentStore store, StoreFiles files, StoreManifest manifest) {
        long beginNanos = System.nanoTime();
        StoreSource source = store.getSource();
        TableCut savedCut = manifest.rows().cut();
        TimeRanges changedTimes = savedCut.findChangedTimes(source.getCut());
        List<StoreManifest.SavedPartition> valid = manifest.partitions().stream()
                .filter(partition -> !changedTimes.overlaps(partition.start(), partition.end() - 1))
                .toList();
        // A row costs about as much from the log as from a data file.
        if (!TableIdentity.of(savedCut.getDefinition()).equals(TableIdentity.of(source.getTable()))
                || StoreManifest.countArchivedChanges(source) - manifest.archivedChangeCount()
                        >= valid.stream()
                                .mapToLong(StoreManifest.SavedPartition::rowCount)
                                .sum()) {
            return;
        }
        ColumnTranslation translation = new ColumnTranslation(savedCut.getDefinition(), source.getTable());
        List<Partition> mapped =
                Transforms.mapList(files.mapPartitions(manifest, valid), translation::translatePartition);
        if (!mapped.isEmpty()) {
            source.recordResidentRows(manifest.rows());
            store.addPastPartitions(mapped, new PastChanges(source, log));
            LOGGER.info(
                    "Mapped {} of {} saved partitions of table {} in {} ms",
                    mapped.size(),
                    manifest.partitions().size(),
                    source.getTable().name(),
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beginNanos));
        }
    }

    private static List<Partition> listPartitions(SegmentStore store) {
        return store.getPartitions().getPartitions().stream()
                .filter(partition -> partition.medium() == Medium.MEMORY)
                .toList();
    }

    private static String getName(StoreSource source) {
        return "%d-%08x".formatted(source.getTable().id(), source.getShards().hashCode());
    }

    private StoreFiles getFiles(String name) {
        return filesByName.computeIfAbsent(name, _ -> new StoreFiles(root.resolve(name), logId));
    }

    private List<String> listNames() {
        return List.of(Objects.requireNonNullElse(root.toFile().list(), new String[0]));
    }

    private void deleteFiles(String name) {
        try {
            getFiles(name).deleteFiles();
            filesByName.remove(name);
        } catch (IOException e) {
            LOGGER.warn("Cannot delete {}: {}", root.resolve(name), e.toString());
        }
    }
}
