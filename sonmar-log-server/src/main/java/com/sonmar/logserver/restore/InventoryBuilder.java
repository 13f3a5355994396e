package com.sonmar.logserver.restore;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.log.restore.RestoreProtocol;
import com.sonmar.log.restore.RestoreProtocol.EntryRange;
import com.sonmar.log.restore.RestoreProtocol.StoredRun;
import com.sonmar.logserver.storage.KeyBlock;
import com.sonmar.logserver.wal.Disk;
import com.sonmar.logserver.wal.EntryKey;
import com.sonmar.logserver.wal.EntryLocation;
import com.sonmar.logserver.wal.LogKind;
import com.sonmar.logserver.wal.SegmentScanner;
import com.sonmar.logserver.wal.ShardRecordFiles;
import com.sonmar.logserver.wal.WriteAheadLog;
import com.sonmar.metadata.CommitCopy;
import com.sonmar.metadata.RegisterCopy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects what a restore needs to know of a disk's entries, which may come in any order. */
public final class InventoryBuilder implements WriteAheadLog.ReplayVisitor {
    /** The table ID of the entries in which a release without a commit shard copied its registers. */
    private static final long REGISTER_TABLE_ID = 0;

    /** The payload of such an entry. Register versions start over with each {@code logId}. */
    private record RegisterPayload(String logId, RegisterCopy register) {}

    private record EpochKey(int shard, long epoch) {}

    private record RunKey(int shard, KeyRun run) {}

    private final RestoreProtocol.Scan request;
    private final Map<RunKey, BitSet> blocksByRun = new HashMap<>();
    private final Map<EpochKey, RangeSet<Long>> positions = new HashMap<>();
    private final Map<Long, CommitCopy> commits = new HashMap<>();
    private final Map<String, RegisterCopy> registers = new HashMap<>();

    private final Map<Integer, Long> firstPartIndexesByShard = new HashMap<>();
    private final RecordLocations recordLocations;
    private @Nullable Integer commitShard;

    private InventoryBuilder(RestoreProtocol.Scan request, RecordLocations recordLocations) {
        this.recordLocations = recordLocations;
        this.request = request;
    }

    /** Reads all of the disk of {@code node}, blocking, and adds its commit records to {@code recordLocations}. */
    public static RestoreProtocol.Inventory scanDisk(
            Disk disk, Replica node, RestoreProtocol.Scan request, RecordLocations recordLocations) throws IOException {
        InventoryBuilder builder = new InventoryBuilder(request, recordLocations);
        SegmentScanner.scanDisk(disk, builder);
        return builder.buildInventory(node, new ShardRecordFiles(disk).getRecords());
    }

    /** A data shard's copy of metadata is valid even in an uncommitted entry, because the metadata nodes committed it first. */
    @Override
    public void visitEntry(EntryKey key, byte[] entry, EntryLocation location) {
        if (key.kind() == LogKind.KEY_BLOCKS) {
            KeyRun run = KeyBlock.decodeEntry(entry).run();
            blocksByRun
                    .computeIfAbsent(new RunKey(key.shard(), run), _ -> new BitSet())
                    .set((int) (key.position() - run.firstBlockIndex()));
            return;
        }
        positions
                .computeIfAbsent(new EpochKey(key.shard(), key.epoch()), _ -> TreeRangeSet.create())
                .add(Range.closedOpen(key.position(), key.position() + 1));
        EntryHeader header = EntryCodec.decodeHeader(entry);
        if (header.kind() == EntryHeader.Kind.COMMIT) {
            commitShard = key.shard();
            recordLocations.addRecord(key.epoch(), key.position(), location);
        } else if (header.kind() == EntryHeader.Kind.PART) {
            firstPartIndexesByShard.merge(key.shard(), key.position(), Math::min);
        } else if (header.kind() == EntryHeader.Kind.BARRIER
                && header.catalogVersion() > request.catalogVersion()
                && entry.length > EntryCodec.HEADER_BYTES) {
            commits.computeIfAbsent(header.catalogVersion(), _ -> decodePayload(key, entry, CommitCopy.class));
        } else if (header.kind() == EntryHeader.Kind.DATA && header.tableId() == REGISTER_TABLE_ID) {
            RegisterPayload payload = decodePayload(key, entry, RegisterPayload.class);
            if (payload.logId().equals(request.logId())) {
                registers.merge(payload.register().name(), payload.register(), RegisterCopy::selectNewer);
            }
        }
    }

    private RestoreProtocol.Inventory buildInventory(Replica node, List<ShardRecord> records) {
        List<EntryRange> ranges = new ArrayList<>();
        positions.forEach((key, stored) -> stored.asRanges()
                .forEach(range -> ranges.add(
                        new EntryRange(key.shard(), key.epoch(), range.lowerEndpoint(), range.upperEndpoint()))));
        List<StoredRun> runs = new ArrayList<>();
        blocksByRun.forEach(
                (key, blocks) -> runs.add(new StoredRun(key.shard(), key.run(), listMissingBlocks(key.run(), blocks))));
        return new RestoreProtocol.Inventory(
                node,
                records,
                ranges,
                runs,
                List.copyOf(commits.values()),
                List.copyOf(registers.values()),
                firstPartIndexesByShard,
                commitShard);
    }

    private static List<Long> listMissingBlocks(KeyRun run, BitSet storedBlocks) {
        return IntStream.range(0, run.blockCount())
                .filter(partition -> !storedBlocks.get(partition))
                .mapToObj(partition -> run.firstBlockIndex() + partition)
                .toList();
    }

    private static <T extends Record> T decodePayload(EntryKey key, byte[] entry, Class<T> type) {
        return ChecksummedCodec.decodeObject(key.toString(), EntryCodec.copyPayload(entry), type);
    }
}
