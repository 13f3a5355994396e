package com.sonmar.logoffload;

import static com.google.common.base.Verify.verify;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Bytes;
import com.sonmar.archive.Caches;
import com.sonmar.archive.ObjectStore;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import com.sonmar.log.DataEntry;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.metadata.ClusterInfo;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Committed log entries in the object store. A segment is a range of one shard: an index object, which names every table
 * that has entries in the range, and one object per table, which is deleted as soon as that table has no use for it.
 *
 * <p>An object's name determines the entries that any cut reads of it, so writers need no lease and segments may overlap. A reader trusts only
 * the index to say that a table has no entries; a missing object or a removed entry is an error. Methods block and are thread-safe.
 */
public final class OffloadStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(OffloadStore.class);
    private static final Pattern OBJECT_NAME = Pattern.compile("/(\\d+)-(\\d+)(?:-table(\\d+))?$");
    private static final Pattern BACKUP_INDEX_NAME = Pattern.compile("/index-(\\d{1,18})/[^/]+$");
    private static final int REQUEST_PARALLELISM = 16;
    private static final int ENTRY_OVERHEAD_BYTES = 80;
    private static final long LISTED_SEGMENT_BYTES = 96;

    /** A read fetches whole blocks, so it exceeds its requested size by about this much for each table. */
    private static final int BLOCK_BYTES = 128 << 10;

    /** A longer range is fetched with concurrent requests, since one connection is slower than a reader. */
    private static final int BLOCKS_PER_REQUEST = 8;

    private final ObjectStore store;
    private final String rootLocation;
    private final @Nullable Long backupVersion;
    private final Set<String> ignoredIndexLocations;

    /** The listed indexes that release 0.3 wrote for a backup. */
    private final Map<SegmentRange, String> backupIndexLocations = new ConcurrentHashMap<>();

    /** The last listing of each shard's segments, by start position. They grow for as long as a table's tiering is paused. */
    private final Cache<Integer, NavigableMap<Long, SegmentRange>> listings =
            Caches.<Integer, NavigableMap<Long, SegmentRange>>create(
                            HeapLimit.OFFLOAD_LISTINGS.getBytes(), listing -> LISTED_SEGMENT_BYTES * listing.size())
                    .synchronous();

    /** By location, the positions to which this process has reduced an object. */
    private final Map<String, RangeSet<Long>> retainedPositions = new ConcurrentHashMap<>();

    private final AsyncCache<String, Index> indexes = Caches.create(
            HeapLimit.OFFLOAD_INDEXES.getBytes(),
            index -> ENTRY_OVERHEAD_BYTES * (index.blocks().size() + 4L));

    /** @param blocks in order of their first position */
    private record Index(List<Block> blocks) {}

    /** Consecutive entries of one table, and their bytes in that table's object. */
    private record Block(long tableId, long firstPosition, long lastPosition, int startOffset, int endOffset) {}

    public OffloadStore(ObjectStore store, ClusterInfo cluster) {
        this(store, store.toLocation(cluster.getObjectPrefix() + "/log/"), null, Set.of());
    }

    private OffloadStore(
            ObjectStore store, String rootLocation, @Nullable Long backupVersion, Set<String> ignoredIndexLocations) {
        this.store = store;
        this.rootLocation = rootLocation;
        this.backupVersion = backupVersion;
        this.ignoredIndexLocations = ignoredIndexLocations;
    }

    /** Returns this log with the additional indexes that release 0.3 wrote for its backups up to {@code version}. */
    public OffloadStore forLegacyBackup(long version) {
        return new OffloadStore(store, rootLocation, version, ignoredIndexLocations);
    }

    /** Returns this log with listings that omit the indexes at {@code locations}. */
    public OffloadStore withoutIndexes(Set<String> locations) {
        return new OffloadStore(store, rootLocation, backupVersion, Set.copyOf(locations));
    }

    public OffloadedCuts getCuts() {
        return new OffloadedCuts(store, rootLocation + "cuts/");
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
        Collection<Block> blocks = new ConcurrentSkipListSet<>(Comparator.comparingLong(Block::firstPosition));
        runRequests(entriesByTable.entrySet().stream(), table -> {
            byte[] bytes = encodeBlocks(table.getValue(), blocks);
            if (retention.isNeeded(range, table.getKey())) {
                store.write(getEntriesLocation(range, table.getKey()), bytes);
            }
        });
        writeIndex(range, new Index(List.copyOf(blocks)));
    }

    /** Returns the object of one table's {@code entries}, and adds its blocks to {@code blocks}. */
    private static byte[] encodeBlocks(List<DataEntry> entries, Collection<Block> blocks) {
        List<byte[]> parts = new ArrayList<>();
        int offset = 0;
        for (int start = 0, end = 0; start < entries.size(); start = end) {
            for (long byteCount = 0; end < entries.size() && byteCount < BLOCK_BYTES; end++) {
                byteCount += getSizeInBytes(entries.get(end));
            }
            byte[] bytes = ChecksummedCodec.encodeObject(new BlockEntries(entries.subList(start, end), List.of()));
            DataEntry first = entries.get(start);
            blocks.add(new Block(
                    first.tableId(), first.position(), entries.get(end - 1).position(), offset, offset + bytes.length));
            parts.add(bytes);
            offset += bytes.length;
        }
        return Bytes.concat(parts.toArray(byte[][]::new));
    }

    /** Declares that {@code range}, whose entries are lost, has none. */
    public void writeEmptySegment(SegmentRange range) {
        writeIndex(range, new Index(List.of()));
    }

    /** Returns the segments of {@code shard} that readers use, in order of their start. */
    public List<SegmentRange> listRanges(int shard) {
        return List.copyOf(listSegments(shard).values());
    }

    /** Returns {@link #listRanges} of each shard, with concurrent requests. */
    public List<List<SegmentRange>> listRangesByShard(int shardCount) {
        Map<Integer, List<SegmentRange>> rangesByShard = Collections.synchronizedMap(new TreeMap<>());
        runRequests(IntStream.range(0, shardCount).boxed(), shard -> rangesByShard.put(shard, listRanges(shard)));
        return List.copyOf(rangesByShard.values());
    }

    /** Reads the indexes of {@code ranges}, and returns the corrupt ones by location. It skips those deleted since their listing. */
    public Map<String, SegmentRange> findCorruptIndexes(Stream<SegmentRange> ranges) {
        Map<String, SegmentRange> rangesByLocation = new ConcurrentHashMap<>();
        runRequests(ranges, range -> {
            try {
                readIndex(range);
            } catch (SonmarException e) {
                if (e.getState() == SqlState.DATA_CORRUPTED) {
                    rangesByLocation.put(getIndexLocation(range), range);
                } else if (e.getState() != SqlState.UNDEFINED_FILE) {
                    throw e;
                }
            }
        });
        return rangesByLocation;
    }

    /** Returns the absent objects of the segments {@code ranges} of {@code shard} that {@code retention} needs, by segment. */
    public Multimap<SegmentRange, String> findMissingObjects(
            int shard, List<SegmentRange> ranges, SegmentRetention retention) {
        Multimap<SegmentRange, String> missing = Multimaps.synchronizedMultimap(ArrayListMultimap.create());
        if (!ranges.isEmpty()) {
            Set<String> stored = Set.copyOf(store.list(rootLocation + shard + "/entries/"));
            runRequests(
                    ranges.stream().filter(retention::isNeeded),
                    range -> listNeededTables(range, retention).stream()
                            .map(tableId -> getEntriesLocation(range, tableId))
                            .filter(location -> !stored.contains(location))
                            .forEach(location -> missing.put(range, location)));
        }
        return missing;
    }

    /** Returns whether the stored index of {@code range} lists each of {@code entries} that lies in the range. */
    public boolean isIndexed(SegmentRange range, List<DataEntry> entries) {
        Map<Long, RangeSet<Long>> positionsByTable = new HashMap<>();
        for (Block block : readIndex(range).blocks()) {
            positionsByTable
                    .computeIfAbsent(block.tableId(), _ -> TreeRangeSet.create())
                    .add(Range.closed(block.firstPosition(), block.lastPosition()));
        }
        return entries.stream()
                .filter(entry -> entry.position() < range.end())
                .allMatch(entry -> positionsByTable
                        .getOrDefault(entry.tableId(), ImmutableRangeSet.of())
                        .contains(entry.position()));
    }

    public void deleteIndex(SegmentRange range) {
        store.delete(getIndexLocation(range));
    }

    /**
     * Copies what {@code retention} needs of the segment {@code range} to {@code target}, except {@code skippedLocations}. The copy
     * ends by {@code endPosition}, and its readers see no later entry.
     */
    public void copySegment(
            SegmentRange range,
            long endPosition,
            SegmentRetention retention,
            Collection<String> skippedLocations,
            OffloadStore target) {
        SegmentRange copy = new SegmentRange(range.shard(), range.start(), Math.min(range.end(), endPosition));
        for (long tableId : listNeededTables(range, retention)) {
            String location = getEntriesLocation(range, tableId);
            if (!skippedLocations.contains(location)) {
                store.write(target.getEntriesLocation(copy, tableId), store.read(location));
            }
        }
        target.writeIndex(
                copy,
                new Index(readIndex(range).blocks().stream()
                        .filter(block -> block.firstPosition() < copy.end())
                        .toList()));
    }

    /** Returns the first position from {@code position} on that no stored segment covers. */
    public long findFirstGap(int shard, long position) {
        return SegmentRange.findFirstGap(listRanges(shard), position);
    }

    /** Reads within one segment. It throws SQLSTATE 72000 if the requested entries are not stored. */
    public ReadResult readEntries(ReadRequest request) {
        SegmentRange range = findSegment(
                        listings.asMap().getOrDefault(request.shard(), Collections.emptyNavigableMap()),
                        request.fromPosition())
                .or(() -> findSegment(listSegments(request.shard()), request.fromPosition()))
                .orElseThrow(() -> createExpiredError(request, "no offloaded segment covers it"));
        try {
            return readSegment(range, request);
        } catch (SonmarException e) {
            if (e.getState() != SqlState.UNDEFINED_FILE) {
                throw e;
            }
            listings.invalidate(range.shard());
            throw createExpiredError(request, e.getMessage());
        }
    }

    /** Returns whether {@code shard} may have a stored entry of a table outside {@code positions}. */
    public boolean hasOtherEntries(int shard, long tableId, RangeSet<Long> positions) {
        return store.list(rootLocation + shard + "/entries/").stream()
                .map(OBJECT_NAME::matcher)
                .filter(name -> name.find() && Long.toString(tableId).equals(name.group(3)))
                .map(name -> toRange(shard, name))
                .filter(range -> !positions.encloses(range.toPositions()))
                .anyMatch(range -> {
                    try {
                        return readBlocks(range, listBlocks(range, tableId))
                                .anyMatch(block -> block.hasOtherEntries(positions));
                    } catch (SonmarException e) {
                        if (!ObjectStore.isDamage(e)) {
                            throw e;
                        }
                        return true;
                    }
                });
    }

    /** Deletes the objects of {@code shard} that {@code retention} does not need, and the entries beside those of a saved cut. */
    public void deleteSegments(int shard, SegmentRetention retention) {
        List<Runnable> rewrites = new ArrayList<>();
        List<String> unneededLocations = new ArrayList<>();
        for (String location : store.list(rootLocation + shard + "/")) {
            Matcher name = OBJECT_NAME.matcher(location);
            if (!name.find()) {
                continue;
            }
            SegmentRange range = toRange(shard, name);
            Long tableId = name.group(3) == null ? null : Long.valueOf(name.group(3));
            if (!(tableId == null ? retention.isNeeded(range) : retention.isNeeded(range, tableId))) {
                unneededLocations.add(location);
            } else if (tableId != null) {
                retention
                        .findSavedPositions(range, tableId)
                        .filter(positions -> !positions.encloses(range.toPositions()))
                        .ifPresent(positions -> rewrites.add(() -> retainEntries(range, tableId, positions)));
            }
        }
        runRequests(unneededLocations.stream(), store::delete);
        retainedPositions.keySet().removeAll(Set.copyOf(unneededLocations));
        // Each has a whole object in memory.
        rewrites.forEach(Runnable::run);
    }

    /** Rewrites a table's object without the entries outside {@code positions}, which may have erased rows. Each block keeps its byte range. */
    private void retainEntries(SegmentRange range, long tableId, RangeSet<Long> positions) {
        String location = getEntriesLocation(range, tableId);
        RangeSet<Long> keptPositions = ImmutableRangeSet.copyOf(positions.subRangeSet(range.toPositions()));
        if (keptPositions.equals(retainedPositions.get(location))) {
            return;
        }
        try {
            List<Block> blocks = listBlocks(range, tableId);
            byte[] stored = store.read(location);
            ByteBuffer rewritten =
                    ByteBuffer.allocate(blocks.isEmpty() ? 0 : blocks.getLast().endOffset());
            for (Block block : blocks) {
                byte[] bytes = Arrays.copyOfRange(stored, block.startOffset(), block.endOffset());
                BlockEntries entries = ChecksummedCodec.decodeObject(location, bytes, BlockEntries.class);
                rewritten.put(
                        entries.hasOtherEntries(keptPositions)
                                ? ChecksummedCodec.encodeObject(entries.retainEntries(keptPositions), bytes.length)
                                : bytes);
                verify(rewritten.position() == block.endOffset(), "a block of %s has changed its size", location);
            }
            if (!Arrays.equals(stored, rewritten.array())) {
                store.write(location, rewritten.array());
            }
            retainedPositions.put(location, keptPositions);
        } catch (SonmarException e) {
            if (!ObjectStore.isDamage(e)) {
                throw e;
            }
            // A writer that failed before the index has left the object. Readers use the segment that its successor
            // wrote.
            if (listSegments(range.shard()).get(range.start()) instanceof SegmentRange used
                    && used.end() > range.end()) {
                store.delete(location);
            } else {
                LOGGER.warn("Keeping all entries of {}: {}", location, e.getMessage());
            }
        }
    }

    private List<Block> listBlocks(SegmentRange range, long tableId) {
        return readIndex(range).blocks().stream()
                .filter(block -> block.tableId() == tableId)
                .toList();
    }

    private static SegmentRange toRange(int shard, Matcher name) {
        return new SegmentRange(shard, Long.parseLong(name.group(1)), Long.parseLong(name.group(2)));
    }

    private Index readIndex(SegmentRange range) {
        String location = getIndexLocation(range);
        return ChecksummedCodec.decodeObject(location, store.read(location), Index.class);
    }

    private List<Long> listNeededTables(SegmentRange range, SegmentRetention retention) {
        return readIndex(range).blocks().stream()
                .map(Block::tableId)
                .distinct()
                .filter(tableId -> retention.isNeeded(range, tableId))
                .toList();
    }

    private ReadResult readSegment(SegmentRange range, ReadRequest request) {
        Index index = Futures.getResult(indexes.get(getIndexLocation(range), _ -> readIndex(range)));
        Map<Long, List<Block>> blocksByTable = new TreeMap<>();
        long byteCount = 0;
        long end = range.end();
        for (Block block : index.blocks()) {
            if (block.lastPosition() < request.fromPosition()
                    || (request.tableId() instanceof Long tableId && tableId != block.tableId())) {
                continue;
            }
            if (byteCount >= request.maxBytes() && block.firstPosition() > request.fromPosition()) {
                end = block.firstPosition();
                break;
            }
            blocksByTable
                    .computeIfAbsent(block.tableId(), _ -> new ArrayList<>())
                    .add(block);
            byteCount += block.endOffset() - block.startOffset();
        }
        List<BlockEntries> contents = TaskGroup.mapConcurrently(
                        blocksByTable.values().stream()
                                .flatMap(blocks -> Lists.partition(blocks, BLOCKS_PER_REQUEST).stream())
                                .toList(),
                        REQUEST_PARALLELISM,
                        blocks -> readBlocks(range, blocks).toList())
                .stream()
                .flatMap(List::stream)
                .toList();
        end = contents.stream()
                .flatMap(block -> block.removedPositions().stream())
                .filter(position -> position >= request.fromPosition())
                .reduce(end, Math::min);
        if (end == request.fromPosition()) {
            throw createExpiredError(request, "no saved cut reads its entry");
        }
        Range<Long> positions = Range.closedOpen(request.fromPosition(), end);
        return new ReadResult(
                contents.stream()
                        .flatMap(block -> block.entries().stream())
                        .filter(entry -> positions.contains(entry.position()))
                        .sorted(Comparator.comparingLong(DataEntry::position))
                        .toList(),
                end);
    }

    /** Reads consecutive blocks of one table with one request. */
    private Stream<BlockEntries> readBlocks(SegmentRange range, List<Block> blocks) {
        if (blocks.isEmpty()) {
            return Stream.empty();
        }
        String location = getEntriesLocation(range, blocks.getFirst().tableId());
        int offset = blocks.getFirst().startOffset();
        byte[] bytes = store.readRange(location, offset, blocks.getLast().endOffset() - offset);
        return blocks.stream()
                .map(block -> Arrays.copyOfRange(bytes, block.startOffset() - offset, block.endOffset() - offset))
                .map(block -> ChecksummedCodec.decodeObject(location, block, BlockEntries.class));
    }

    private NavigableMap<Long, SegmentRange> listSegments(int shard) {
        NavigableMap<Long, SegmentRange> listing = new TreeMap<>();
        for (String location : store.list(rootLocation + shard + (backupVersion == null ? "/index/" : "/index"))) {
            Matcher name = OBJECT_NAME.matcher(location);
            if (!name.find() || ignoredIndexLocations.contains(location)) {
                continue;
            }
            SegmentRange range = toRange(shard, name);
            Matcher backupName = BACKUP_INDEX_NAME.matcher(location);
            if (backupVersion != null && backupName.find()) {
                if (Long.parseLong(backupName.group(1)) > backupVersion) {
                    continue;
                }
                backupIndexLocations.put(range, location);
            }
            listing.merge(range.start(), range, (other, _) -> other.end() > range.end() ? other : range);
        }
        listings.put(shard, listing);
        return listing;
    }

    private static Optional<SegmentRange> findSegment(NavigableMap<Long, SegmentRange> listing, long position) {
        return listing.headMap(position, true).descendingMap().values().stream()
                .filter(range -> range.end() > position)
                .findFirst();
    }

    private void writeIndex(SegmentRange range, Index index) {
        store.write(getIndexLocation(range), ChecksummedCodec.encodeObject(index));
    }

    private String getIndexLocation(SegmentRange range) {
        return backupIndexLocations.getOrDefault(
                range, rootLocation + range.shard() + "/index/" + range.start() + "-" + range.end());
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
