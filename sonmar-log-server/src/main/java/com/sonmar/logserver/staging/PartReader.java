package com.sonmar.logserver.staging;

import com.google.common.primitives.Longs;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.TableListing;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.SealedEpoch;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.logserver.commit.CommitIndex;
import com.sonmar.logserver.commit.CommitState;
import com.sonmar.logserver.replication.EntryReader;
import com.sonmar.logserver.replication.Shard;
import com.sonmar.logserver.storage.EntryStore;
import com.sonmar.logserver.storage.EpochLog;
import com.sonmar.logserver.storage.PositionMap;
import com.sonmar.logserver.wal.EntryKey;
import com.sonmar.logserver.wal.LogKind;
import com.sonmar.rpc.ReplyReservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongBiFunction;

/**
 * Serves the reads of a data shard by position, on any node that has the parts. A committed record names a part's epoch and staging
 * index, so that copy is final. Before the first record, a position is an index in a sealed epoch.
 */
public record PartReader(EntryReader reader, EntryStore store, CommitIndex index) {
    /** Bounds the time of a listing on the loop. */
    private static final int MAX_LISTED_ENTRY_COUNT = 4096;

    /** A listing is for a committed position, which this node may not have indexed yet. */
    private static final Duration MAX_LISTING_WAIT = Duration.ofMillis(200);

    public CompletableFuture<ClientProtocol.ReadReply> read(
            Shard<?> shard, ReadRequest request, ReplyReservation reservation) {
        long fromPosition = request.fromPosition();
        return index.awaitPosition(request.shard(), fromPosition, request.maxWait())
                .thenCompose(_ -> {
                    ShardRecord record = shard.getRecord();
                    PositionMap map = getPositionMap(record, fromPosition);
                    if (fromPosition >= map.getEndPosition()) {
                        return CompletableFuture.completedFuture(
                                new ClientProtocol.ReadReply(List.of(), fromPosition, List.of()));
                    }
                    return fromPosition < map.getStartPosition()
                            ? readLegacyEntries(record, map, request, reservation)
                            : readParts(record, map, request, reservation);
                });
    }

    public CompletableFuture<TableListing> listTables(Shard<?> shard, long fromPosition) {
        return index.awaitPosition(shard.getRecord().shard(), fromPosition, MAX_LISTING_WAIT)
                .thenCompose(_ -> listIndexedTables(shard.getRecord(), fromPosition))
                .thenApply(listing -> {
                    if (listing.nextPosition() == fromPosition) {
                        throw SqlState.CANNOT_CONNECT_NOW.toException(
                                "this node has no committed entry at position %d", fromPosition);
                    }
                    return listing;
                });
    }

    private CompletableFuture<TableListing> listIndexedTables(ShardRecord record, long fromPosition) {
        PositionMap map = getPositionMap(record, fromPosition);
        long maxEndPosition = fromPosition + MAX_LISTED_ENTRY_COUNT;
        if (fromPosition < map.getStartPosition()) {
            SealedEpoch past = getSealedEpoch(record, fromPosition);
            CompletableFuture<TableListing> result = new CompletableFuture<>();
            store.getEpoch(record.shard(), past.number())
                    .entries()
                    .listTables(
                            fromPosition,
                            Longs.min(maxEndPosition, past.endPosition(), map.getStartPosition()),
                            result::complete);
            return result;
        }
        Map<Integer, Long> endsByTableHash = new HashMap<>();
        long position = fromPosition;
        for (; position < Math.min(maxEndPosition, map.getEndPosition()); position++) {
            endsByTableHash.put(Long.hashCode(map.getTableId(position)), position + 1);
        }
        return CompletableFuture.completedFuture(new TableListing(endsByTableHash, position));
    }

    /** Throws SQLSTATE 72000 if {@code position} is trimmed. */
    private PositionMap getPositionMap(ShardRecord record, long position) {
        CommitState state = index.findState();
        if (state == null) {
            throw index.createStaleError();
        }
        PositionMap map = index.getPositionMap(record.shard());
        boolean isMapped = map.getStartPosition() <= position && position < map.getEndPosition();
        // While this node replays the records, the shard's record may show a later trim than the state.
        long stagingIndex = isMapped ? map.getIndex(position) : position;
        if (position < state.getTrimPosition(record.shard())
                || (position < map.getEndPosition() && stagingIndex < record.trimPosition())) {
            throw SqlState.SNAPSHOT_TOO_OLD.toException(
                    "position %d of log shard %d is trimmed; the log starts at %d",
                    position, record.shard(), Math.max(position + 1, state.getTrimPosition(record.shard())));
        }
        return map;
    }

    private static SealedEpoch getSealedEpoch(ShardRecord record, long position) {
        return record.findSealedEpoch(position)
                .orElseThrow(() -> SqlState.CANNOT_CONNECT_NOW.toException(
                        "this node has no record of the seal after position %d of shard %d", position, record.shard()));
    }

    /** Reads as long as the parts are in one epoch. A trim during a wait for the disk may advance the start of {@code map}. */
    private CompletableFuture<ClientProtocol.ReadReply> readParts(
            ShardRecord record, PositionMap map, ReadRequest request, ReplyReservation reservation) {
        long fromPosition = request.fromPosition();
        long epoch = map.getEpoch(fromPosition);
        var selection = new EpochLog.Selection(
                fromPosition,
                map.getEndPosition(),
                position -> position >= map.getStartPosition() && map.getEpoch(position) == epoch
                        ? map.getIndex(position)
                        : -1,
                request.tableId());
        EntryKey firstKey = new EntryKey(LogKind.ENTRIES, record.shard(), epoch, map.getIndex(fromPosition));
        return reader.readCommitted(firstKey, selection, request.maxBytes(), reservation)
                .thenApply(entries -> {
                    if (fromPosition < map.getStartPosition()) {
                        throw SqlState.CANNOT_CONNECT_NOW.toException(
                                "position %d was trimmed during the read", fromPosition);
                    }
                    return selectEntries(
                            request, entries, EntryHeader.Kind.PART, (position, _) -> map.getCatalogVersion(position));
                });
    }

    private CompletableFuture<ClientProtocol.ReadReply> readLegacyEntries(
            ShardRecord record, PositionMap map, ReadRequest request, ReplyReservation reservation) {
        long fromPosition = request.fromPosition();
        SealedEpoch past = getSealedEpoch(record, fromPosition);
        var selection = new EpochLog.Selection(
                fromPosition,
                Math.min(past.endPosition(), map.getStartPosition()),
                LongUnaryOperator.identity(),
                request.tableId());
        return reader.readCommitted(
                        new EntryKey(LogKind.ENTRIES, record.shard(), past.number(), fromPosition),
                        selection,
                        request.maxBytes(),
                        reservation)
                .thenApply(entries ->
                        selectEntries(request, entries, EntryHeader.Kind.DATA, (_, header) -> header.catalogVersion()));
    }

    private ClientProtocol.ReadReply selectEntries(
            ReadRequest request,
            List<byte[]> entries,
            EntryHeader.Kind kind,
            ToLongBiFunction<Long, EntryHeader> getCatalogVersion) {
        List<ClientProtocol.PositionedEntry> selectedEntries = new ArrayList<>();
        Long tableId = request.tableId();
        long position = request.fromPosition();
        for (byte[] entry : entries) {
            EntryHeader header = entry.length == 0 ? null : EntryCodec.decodeHeader(entry);
            if (header != null && header.kind() == kind && (tableId == null || tableId == header.tableId())) {
                selectedEntries.add(new ClientProtocol.PositionedEntry(
                        position, getCatalogVersion.applyAsLong(position, header), entry));
            }
            position++;
        }
        List<Long> cutPositions =
                tableId == null && index.findState() instanceof CommitState state ? state.getPositions() : List.of();
        return new ClientProtocol.ReadReply(selectedEntries, position, cutPositions);
    }
}
