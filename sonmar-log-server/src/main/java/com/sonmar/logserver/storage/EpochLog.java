package com.sonmar.logserver.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.RangeSet;
import com.sonmar.log.TableListing;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.wal.EntryKey;
import com.sonmar.logserver.wal.EntryLocation;
import com.sonmar.logserver.wal.LogId;
import com.sonmar.logserver.wal.LogKind;
import com.sonmar.logserver.wal.ReplayTarget.VerifiedEntry;
import com.sonmar.logserver.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copy of one log of an epoch. It may have gaps, and entries past the epoch's sealed end. */
public final class EpochLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(EpochLog.class);

    private static final byte[] SKIPPED_ENTRY = {};

    /** What a skipped entry counts towards a read's size, which bounds the read's time on the loop. */
    private static final int SKIPPED_ENTRY_BYTES = 512;

    private static final int MAX_REWRITE_BYTES = 1 << 20;

    /**
     * The entries of one read.
     *
     * @param toPosition gives the position in this log of each number from {@code start} to {@code end}, or -1 to end the read
     * @param tableId unless it is null, an empty array may replace an entry of another table, which is then not read
     */
    public record Selection(
            long start,
            long end,
            LongUnaryOperator toPosition,
            @Nullable Long tableId) {
        public static Selection ofRange(long fromPosition, long endPosition) {
            return new Selection(fromPosition, endPosition, LongUnaryOperator.identity(), null);
        }
    }

    /** Receives each entry when it is stored or replayed, some of them repeatedly. */
    interface Listener {
        void onEntry(long position, byte[] entry);
    }

    private final LogKind kind;
    private final int shard;
    private final long epoch;
    private final EventLoop loop;
    private final WriteAheadLog wal;
    private final EntryCache cache;
    private final PositionIndex index = new PositionIndex();
    private final Map<Long, byte[]> unsyncedEntries = new HashMap<>();
    private final Listener listener;
    private long highestEnd;
    private boolean hasBeenRead;

    /** The end of the entries that have turned out corrupt. */
    private long corruptEnd;

    EpochLog(
            LogKind kind,
            int shard,
            long epoch,
            EventLoop loop,
            WriteAheadLog wal,
            EntryCache cache,
            Listener listener) {
        this.kind = kind;
        this.shard = shard;
        this.epoch = epoch;
        this.loop = loop;
        this.wal = wal;
        this.cache = cache;
        this.listener = listener;
    }

    public long getEpoch() {
        return epoch;
    }

    public LogKind getKind() {
        return kind;
    }

    long getIndexBytes() {
        return index.getHeapBytes();
    }

    public long getFirstPosition() {
        return index.getFirstPosition();
    }

    /** Returns the end of the fsynced entries with no gap. It falls when an entry turns out to be corrupt. */
    public long getDurableEnd() {
        return index.getContiguousEnd();
    }

    /** Returns the end of all that was ever stored, whether or not it is fsynced and intact. */
    public long getHighestEnd() {
        return highestEnd;
    }

    /** Returns the first position that is neither fsynced nor about to be. */
    public long getFirstMissingPosition() {
        long position = getDurableEnd();
        while (hasEntry(position)) {
            position++;
        }
        return position;
    }

    public boolean hasEntry(long position) {
        return unsyncedEntries.containsKey(position) || index.hasPosition(position);
    }

    public boolean isInMemory(long position) {
        return unsyncedEntries.containsKey(position) || cache.hasEntry(toKey(position));
    }

    private byte @Nullable [] findInMemory(long position) {
        byte[] entry = unsyncedEntries.get(position);
        return entry != null ? entry : cache.findEntry(toKey(position));
    }

    /** Stores a leader's new entry at the highest end. */
    public void appendEntry(byte[] entry) {
        cache.putEntry(toKey(highestEnd), entry);
        storeEntry(highestEnd, entry);
    }

    /** Is like {@link #storeEntries}, for a leader's new entries. They displace others from the cache only if this copy has readers. */
    public void storeReplicatedEntries(long firstPosition, List<byte[]> entries) {
        for (int offset = 0; hasBeenRead && offset < entries.size(); offset++) {
            if (firstPosition + offset >= highestEnd) {
                cache.putEntry(toKey(firstPosition + offset), entries.get(offset));
            }
        }
        storeEntries(firstPosition, entries);
    }

    /** Stores copies from another node, except those that are present or trimmed. */
    public void storeEntries(long firstPosition, List<byte[]> entries) {
        long position = firstPosition;
        for (byte[] entry : entries) {
            if (position >= getFirstPosition() && !hasEntry(position)) {
                storeEntry(position, entry);
            }
            position++;
        }
    }

    private void storeEntry(long position, byte[] entry) {
        registerEntry(position, entry);
        unsyncedEntries.put(position, entry);
        wal.append(toKey(position), entry, location -> {
            unsyncedEntries.remove(position);
            index.putLocation(position, location, EntryCodec.decodeHeader(entry).tableId());
        });
    }

    void restoreEntry(long position, byte[] entry, EntryLocation location) {
        registerEntry(position, entry);
        index.putLocation(position, location, EntryCodec.decodeHeader(entry).tableId());
    }

    /** Counts the entries that a segment's summary lists as durable, until its verification shows otherwise. */
    void addUnverifiedEntries(int segmentId, RangeSet<Long> positions) {
        index.addUnverifiedPositions(segmentId, positions);
        highestEnd = Math.max(highestEnd, positions.span().upperEndpoint());
    }

    void finishVerification(int segmentId, RangeSet<Long> positions, List<VerifiedEntry> intactEntries) {
        index.finishVerification(segmentId, positions, intactEntries);
    }

    private void registerEntry(long position, byte[] entry) {
        listener.onEntry(position, entry);
        highestEnd = Math.max(highestEnd, position + 1);
    }

    void discardBefore(long position) {
        index.discardBefore(position);
        highestEnd = Math.max(highestEnd, position);
    }

    /**
     * Passes consecutive entries from {@code fromPosition} on to {@code callback}, on the loop and at once if they are
     * in memory. They stop at {@code endPosition}, after {@code maxBytes}, before a further unverified segment, or at a
     * missing entry, so there may be none.
     */
    public void readEntries(long fromPosition, long endPosition, int maxBytes, Consumer<List<byte[]>> callback) {
        readEntries(Selection.ofRange(fromPosition, endPosition), maxBytes, _ -> true, callback);
    }

    /** {@code admission} gets the entries' total size before they are read. If it returns false, {@code callback} gets none. */
    public void readEntries(
            Selection selection, int maxBytes, LongPredicate admission, Consumer<List<byte[]>> callback) {
        hasBeenRead = true;
        Long tableId = selection.tableId();
        List<EntryKey> keys = new ArrayList<>();
        Map<EntryKey, byte[]> entries = new HashMap<>();
        Map<EntryKey, EntryLocation> locations = new LinkedHashMap<>();
        long byteCount = 0;
        long skippedBytes = 0;
        for (long number = selection.start();
                number < selection.end() && byteCount + skippedBytes < maxBytes;
                number++) {
            long position = selection.toPosition().applyAsLong(number);
            if (position < 0) {
                break;
            }
            EntryKey key = toKey(position);
            keys.add(key);
            if (tableId != null && index.hasOtherTable(position, tableId)) {
                entries.put(key, SKIPPED_ENTRY);
                skippedBytes += SKIPPED_ENTRY_BYTES;
                continue;
            }
            byte[] entry = findInMemory(position);
            EntryLocation location = entry == null ? index.findLocation(position) : null;
            if (entry != null) {
                entries.put(key, entry);
                byteCount += entry.length;
            } else if (location != null) {
                locations.put(key, location);
                byteCount += location.entryBytes();
            } else if (number == selection.start()
                    && index.findUnverifiedSegment(position) instanceof Integer segmentId) {
                wal.runAfterVerification(segmentId, () -> readEntries(selection, maxBytes, admission, callback));
                return;
            } else {
                break;
            }
        }
        if (!admission.test(byteCount)) {
            callback.accept(List.of());
            return;
        }
        if (locations.isEmpty()) {
            callback.accept(listEntries(keys, entries));
            return;
        }
        loop.handleResult(
                wal.readEntries(locations),
                diskEntries -> {
                    entries.putAll(diskEntries);
                    locations.keySet().removeAll(diskEntries.keySet());
                    locations.forEach(this::forgetCorruptEntry);
                    callback.accept(listEntries(keys, entries));
                },
                failure -> {
                    throw failure;
                });
    }

    /**
     * Passes consecutive commit records from {@code fromPosition} on to {@code callback}, if the summaries of unverified segments have
     * them. A start thus replays the records without a scan of the parts between them.
     */
    public void readSummaryCopies(long fromPosition, long endPosition, int maxBytes, Consumer<List<byte[]>> callback) {
        if (index.findUnverifiedSegment(fromPosition) == null) {
            callback.accept(List.of());
            return;
        }
        Iterator<Integer> segmentIds = LongStream.range(fromPosition, endPosition)
                .mapToObj(position -> Optional.ofNullable(index.findUnverifiedSegment(position)))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .iterator();
        loop.handleResult(
                wal.readSummaryCopies(new LogId(kind, shard, epoch), segmentIds, maxBytes),
                copies -> callback.accept(LongStream.range(fromPosition, endPosition)
                        .takeWhile(copies::containsKey)
                        .mapToObj(position -> requireNonNull(copies.get(position)))
                        .toList()),
                failure -> {
                    throw failure;
                });
    }

    /** Like {@link #readEntries}, for only the tables of the entries. */
    public void listTables(long fromPosition, long endPosition, Consumer<TableListing> callback) {
        if (!isTableKnown(fromPosition) && index.findUnverifiedSegment(fromPosition) instanceof Integer segmentId) {
            wal.runAfterVerification(segmentId, () -> listTables(fromPosition, endPosition, callback));
            return;
        }
        Map<Integer, Long> endsByTableHash = new HashMap<>();
        long position = fromPosition;
        for (; position < endPosition && isTableKnown(position); position++) {
            byte[] entry = unsyncedEntries.get(position);
            endsByTableHash.put(
                    entry == null
                            ? index.getTableHash(position)
                            : Long.hashCode(EntryCodec.decodeHeader(entry).tableId()),
                    position + 1);
        }
        callback.accept(new TableListing(endsByTableHash, position));
    }

    private boolean isTableKnown(long position) {
        return unsyncedEntries.containsKey(position) || index.findLocation(position) != null;
    }

    /** Returns whether an entry before {@code endPosition} has turned out corrupt, and is not replaced yet. */
    public boolean hasCorruptEntry(long endPosition) {
        return getDurableEnd() < Math.min(corruptEnd, endPosition);
    }

    /** Appends those of {@code positions} again that are in the segment and still readable, and forgets its others. */
    void rewriteEntries(int segmentId, Iterator<Long> positions, Runnable onCompletion) {
        Map<EntryKey, EntryLocation> locations = new LinkedHashMap<>();
        for (long byteCount = 0; byteCount < MAX_REWRITE_BYTES && positions.hasNext(); ) {
            long position = positions.next();
            if (index.findLocation(position) instanceof EntryLocation location && location.segmentId() == segmentId) {
                locations.put(toKey(position), location);
                byteCount += location.entryBytes();
            }
        }
        if (locations.isEmpty()) {
            onCompletion.run();
            return;
        }
        loop.handleResult(
                wal.readEntries(locations),
                entries -> {
                    locations.forEach((key, location) -> {
                        if (entries.get(key) instanceof byte[] entry) {
                            long tableId = EntryCodec.decodeHeader(entry).tableId();
                            wal.append(
                                    key, entry, newLocation -> index.putLocation(key.position(), newLocation, tableId));
                        } else {
                            forgetCorruptEntry(key, location);
                        }
                    });
                    wal.runAfterSync(() -> rewriteEntries(segmentId, positions, onCompletion));
                },
                failure -> {
                    throw failure;
                });
    }

    /** The gap makes the node copy the entry again. A segment that was reclaimed during the read is not corrupt. */
    private void forgetCorruptEntry(EntryKey key, EntryLocation location) {
        if (location.equals(index.findLocation(key.position()))) {
            LOGGER.warn("{} at {} is corrupt and will be copied from another replica", key, location);
            index.removeLocation(key.position());
            corruptEnd = Math.max(corruptEnd, key.position() + 1);
        }
    }

    private static List<byte[]> listEntries(List<EntryKey> keys, Map<EntryKey, byte[]> entriesByKey) {
        return keys.stream().map(entriesByKey::get).takeWhile(Objects::nonNull).toList();
    }

    private EntryKey toKey(long position) {
        return new EntryKey(kind, shard, epoch, position);
    }
}
