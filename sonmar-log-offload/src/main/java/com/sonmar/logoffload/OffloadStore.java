package com.sonmar.logoffload;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.sonmar.archive.Caches;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.DataEntry;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.metadata.ClusterInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Committed log entries in the object store. A segment is a range of one shard: an index object, which names every table
 * that has entries in the range, and one object per table, which is deleted as soon as that table has no use for it.
 *
 * <p>An object's name determines its content, so writers need no lease and segments may overlap. A reader trusts only
 * the index to say that a table has no entries; a missing object is an error. Methods block and are thread-safe.
 */
public final class OffloadStore {
    private static final Pattern OBJECT_NAME = Pattern.compile("/(\\d+)-(\\d+)(?:-table(\\d+))?$");
    private static final int REQUEST_PARALLELISM = 16;
    private static final double CACHE_FRACTION = 0.02;
    private static final int ENTRY_OVERHEAD_BYTES = 80;

    private final ObjectStore store;
    private final String rootLocation;

    /** The last listing of each shard's segments, by start position. */
    private final Map<Integer, NavigableMap<Long, SegmentRange>> listings = new ConcurrentHashMap<>();

    private final AsyncCache<String, Index> indexes = Caches.create(
            CACHE_FRACTION, index -> ENTRY_OVERHEAD_BYTES * (index.tableIds().size() + 4L));
    private final AsyncCache<String, TableEntries> tableEntries =
            Caches.create(CACHE_FRACTION, TableEntries::getSizeInBytes);

    private record Index(List<Long> tableIds) {}

    private record TableEntries(List<DataEntry> entries) {
        long getSizeInBytes() {
            return entries.stream().mapToLong(OffloadStore::getSizeInBytes).sum();
        }
    }

    public OffloadStore(ObjectStore store, ClusterInfo cluster) {
        this.store = store;
        rootLocation = store.toLocation(cluster.clusterId() + "/log/");
    }

    /** Returns about how much heap {@code entry} takes. */
    public static long getSizeInBytes(DataEntry entry) {
        return (long) ENTRY_OVERHEAD_BYTES + entry.payload().length;
    }

    /**
     * Stores a segment. The index is written last, so it implies that the needed entries are stored.
     *
     * @param entries all data entries of {@code range}, in order
     * @param retention selects the tables whose entries are stored
     */
    public void writeSegment(SegmentRange range, List<DataEntry> entries, SegmentRetention retention) {
        Map<Long, List<DataEntry>> entriesByTable =
                entries.stream().collect(Collectors.groupingBy(DataEntry::tableId, TreeMap::new, Collectors.toList()));
        runRequests(
                entriesByTable.keySet().stream().filter(tableId -> retention.isNeeded(range, tableId)),
                tableId -> store.write(
                        getEntriesLocation(range, tableId),
                        RecordCodec.encodeObject(new TableEntries(requireNonNull(entriesByTable.get(tableId))))));
        store.write(getIndexLocation(range), RecordCodec.encodeObject(new Index(List.copyOf(entriesByTable.keySet()))));
    }

    /** Declares that {@code range}, whose entries are lost, has none. */
    public void writeEmptySegment(SegmentRange range) {
        store.write(getIndexLocation(range), RecordCodec.encodeObject(new Index(List.of())));
    }

    /** Returns the end of the last stored segment, or 0. */
    public long findEnd(int shard) {
        return listSegments(shard).values().stream()
                .mapToLong(SegmentRange::end)
                .max()
                .orElse(0);
    }

    /** Returns the first position from {@code position} on that no stored segment covers. */
    public long findFirstGap(int shard, long position) {
        long end = position;
        for (SegmentRange range : listSegments(shard).values()) {
            if (range.start() <= end) {
                end = Math.max(end, range.end());
            }
        }
        return end;
    }

    /** Reads within one segment. It throws SQLSTATE 72000 if the requested entries are not stored. */
    public ReadResult readEntries(ReadRequest request) {
        SegmentRange range = findSegment(
                        listings.getOrDefault(request.shard(), Collections.emptyNavigableMap()), request.fromPosition())
                .or(() -> findSegment(listSegments(request.shard()), request.fromPosition()))
                .orElseThrow(() -> createExpiredError(request, "no offloaded segment covers it"));
        List<DataEntry> entries = new ArrayList<>();
        long byteCount = 0;
        for (DataEntry entry : loadEntries(range, request)) {
            if (!entries.isEmpty() && byteCount >= request.maxBytes()) {
                return new ReadResult(entries, entry.position());
            }
            entries.add(entry);
            byteCount += entry.payload().length;
        }
        return new ReadResult(entries, range.end());
    }

    /** Deletes the objects of {@code shard} that {@code retention} does not need. */
    public void deleteSegments(int shard, SegmentRetention retention) {
        runRequests(
                store.list(rootLocation + shard + "/").stream().filter(location -> {
                    Matcher name = OBJECT_NAME.matcher(location);
                    return name.find()
                            && !(name.group(3) == null
                                    ? retention.isNeeded(toRange(shard, name))
                                    : retention.isNeeded(toRange(shard, name), Long.parseLong(name.group(3))));
                }),
                store::delete);
    }

    private static SegmentRange toRange(int shard, Matcher name) {
        return new SegmentRange(shard, Long.parseLong(name.group(1)), Long.parseLong(name.group(2)));
    }

    private List<DataEntry> loadEntries(SegmentRange range, ReadRequest request) {
        try {
            return loadObject(indexes, getIndexLocation(range), Index.class).tableIds().stream()
                    .filter(tableId -> request.tableId() == null || tableId.equals(request.tableId()))
                    .flatMap(tableId ->
                            loadObject(tableEntries, getEntriesLocation(range, tableId), TableEntries.class)
                                    .entries()
                                    .stream())
                    .filter(entry -> entry.position() >= request.fromPosition())
                    .sorted(Comparator.comparingLong(DataEntry::position))
                    .toList();
        } catch (SonmarException e) {
            if (e.getState() != SqlState.UNDEFINED_FILE) {
                throw e;
            }
            listings.remove(range.shard());
            throw createExpiredError(request, e.getMessage());
        }
    }

    private <T extends Record> T loadObject(AsyncCache<String, T> cache, String location, Class<T> type) {
        return Futures.getResult(
                cache.get(location, _ -> RecordCodec.decodeObject(location, store.read(location), type)));
    }

    private NavigableMap<Long, SegmentRange> listSegments(int shard) {
        NavigableMap<Long, SegmentRange> listing = new TreeMap<>();
        for (String location : store.list(rootLocation + shard + "/index/")) {
            Matcher name = OBJECT_NAME.matcher(location);
            if (name.find()) {
                SegmentRange range = toRange(shard, name);
                listing.merge(range.start(), range, (other, _) -> other.end() > range.end() ? other : range);
            }
        }
        listings.put(shard, listing);
        return listing;
    }

    private static Optional<SegmentRange> findSegment(NavigableMap<Long, SegmentRange> listing, long position) {
        return listing.headMap(position, true).descendingMap().values().stream()
                .filter(range -> range.end() > position)
                .findFirst();
    }

    private String getIndexLocation(SegmentRange range) {
        return rootLocation + range.shard() + "/index/" + range.start() + "-" + range.end();
    }

    private String getEntriesLocation(SegmentRange range, long tableId) {
        return rootLocation + range.shard() + "/entries/" + range.start() + "-" + range.end() + "-table" + tableId;
    }

    private static SonmarException createExpiredError(ReadRequest request, String reason) {
        return SqlState.SNAPSHOT_TOO_OLD.toException(
                "position %d of log shard %d is trimmed: %s", request.fromPosition(), request.shard(), reason);
    }

    private static <T> void runRequests(Stream<T> inputs, Consumer<T> request) {
        try (TaskGroup requests = new TaskGroup(REQUEST_PARALLELISM)) {
            inputs.forEach(input -> requests.submit(() -> request.accept(input)));
            requests.awaitCompletion();
        }
    }
}
