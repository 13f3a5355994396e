package com.sonmar.logserver.restore;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.restore.LoggedRegisterStore;
import com.sonmar.log.restore.RestoreProtocol;
import com.sonmar.log.restore.RestoreProtocol.EntryRange;
import com.sonmar.logserver.wal.EntryKey;
import com.sonmar.logserver.wal.EntryLocation;
import com.sonmar.logserver.wal.WriteAheadLog;
import com.sonmar.metadata.CommitCopy;
import com.sonmar.metadata.RegisterCopy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects what a restore needs to know of a disk's entries, which may come in any order. */
final class InventoryBuilder implements WriteAheadLog.ReplayVisitor {
    private record EpochKey(int shard, long epoch) {}

    private final RestoreProtocol.Scan request;
    private final Map<EpochKey, RangeSet<Long>> positions = new HashMap<>();
    private final Map<Long, CommitCopy> commits = new HashMap<>();
    private final Map<String, RegisterCopy> registers = new HashMap<>();

    InventoryBuilder(RestoreProtocol.Scan request) {
        this.request = request;
    }

    /** A copy of metadata is valid even in an uncommitted entry, because the metadata nodes committed it first. */
    @Override
    public void visitEntry(EntryKey key, byte[] entry, EntryLocation location) {
        positions
                .computeIfAbsent(new EpochKey(key.shard(), key.epoch()), _ -> TreeRangeSet.create())
                .add(Range.closedOpen(key.position(), key.position() + 1));
        EntryHeader header = EntryCodec.decodeHeader(entry);
        if (header.kind() == EntryHeader.Kind.BARRIER
                && header.catalogVersion() > request.catalogVersion()
                && entry.length > EntryCodec.HEADER_BYTES) {
            commits.computeIfAbsent(header.catalogVersion(), _ -> decodePayload(key, entry, CommitCopy.class));
        } else if (header.kind() == EntryHeader.Kind.DATA && header.tableId() == LoggedRegisterStore.TABLE_ID) {
            LoggedRegisterStore.Payload payload = decodePayload(key, entry, LoggedRegisterStore.Payload.class);
            if (payload.logId().equals(request.logId())) {
                registers.merge(payload.register().name(), payload.register(), RegisterCopy::selectNewer);
            }
        }
    }

    RestoreProtocol.Inventory buildInventory(Replica node, List<ShardRecord> records) {
        List<EntryRange> ranges = new ArrayList<>();
        positions.forEach((key, stored) -> stored.asRanges()
                .forEach(range -> ranges.add(
                        new EntryRange(key.shard(), key.epoch(), range.lowerEndpoint(), range.upperEndpoint()))));
        return new RestoreProtocol.Inventory(
                node, records, ranges, List.copyOf(commits.values()), List.copyOf(registers.values()));
    }

    private static <T extends Record> T decodePayload(EntryKey key, byte[] entry, Class<T> type) {
        return ChecksummedCodec.decodeObject(key.toString(), EntryCodec.copyPayload(entry), type);
    }
}
