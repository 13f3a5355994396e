package com.sonmar.tiering;

import com.google.common.primitives.Bytes;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.memory.SpillableBytes;
import com.sonmar.common.memory.SpillableBytes.Placement;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.DataEntry;
import com.sonmar.log.entry.EncodedChanges;
import com.sonmar.log.entry.RowChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Gives the rows of one shard's entries their offsets, and moves the entries off heap without decoding their columns. Not thread-safe. */
final class ChangeBlockWriter {
    /** Smaller entries are merged, because an open block takes about 150 bytes of heap for each column. */
    private static final int MIN_BLOCK_ROW_COUNT = 128;

    /** Entries are merged on the heap, until their decoded size reaches this. */
    private static final int MAX_MERGED_BYTES = 2 << 20;

    /** The heap that a decoded column takes without its values. */
    private static final int VECTOR_OVERHEAD_BYTES = 64;

    private final TableDefinition table;
    private final long[] nextOffsets;
    private final SpillableMemory memory;

    /** @param startOffsets by bucket */
    ChangeBlockWriter(TableDefinition table, long[] startOffsets, SpillableMemory memory) {
        this.table = table;
        this.memory = memory;
        nextOffsets = startOffsets.clone();
    }

    long getNextOffset(int bucket) {
        return nextOffsets[bucket];
    }

    /** Returns the changes of {@code entries}, which follow those of the previous call. */
    List<ChangeBlock> writeBlocks(List<DataEntry> entries) {
        List<byte[]> payloads = mergeSmallEntries(entries);
        if (payloads.isEmpty()) {
            return List.of();
        }
        List<byte[]> parts = new ArrayList<>();
        int[] rowCounts = new int[payloads.size()];
        int[] blockStarts = new int[payloads.size() + 1];
        for (int block = 0; block < payloads.size(); block++) {
            Batch hiddenColumns = assignOffsets(payloads.get(block));
            parts.add(payloads.get(block));
            parts.add(BatchCodec.encodeTransient(hiddenColumns));
            rowCounts[block] = hiddenColumns.rowCount();
            blockStarts[block + 1] = blockStarts[block] + payloads.get(block).length + parts.getLast().length;
        }
        byte[] bytes = Bytes.concat(parts.toArray(byte[][]::new));
        SpillableBytes buffer = memory.copyBytes(bytes, bytes.length, Placement.EVICTABLE);
        return IntStream.range(0, rowCounts.length)
                .filter(block -> rowCounts[block] > 0)
                .mapToObj(
                        block -> new ChangeBlock(buffer, blockStarts[block], blockStarts[block + 1], rowCounts[block]))
                .toList();
    }

    private Batch assignOffsets(byte[] payload) {
        int[] entryBuckets =
                EncodedChanges.openPayload(table, ByteSink.wrap(payload)).buckets();
        long[] buckets = new long[entryBuckets.length];
        long[] offsets = new long[entryBuckets.length];
        for (int row = 0; row < buckets.length; row++) {
            buckets[row] = entryBuckets[row];
            offsets[row] = nextOffsets[entryBuckets[row]]++;
        }
        return Batch.of(LongVector.of(buckets), LongVector.of(offsets));
    }

    private List<byte[]> mergeSmallEntries(List<DataEntry> entries) {
        List<byte[]> payloads = new ArrayList<>();
        List<RowChanges> parts = new ArrayList<>();
        long rowCount = 0;
        long mergedBytes = 0;
        for (DataEntry entry : entries) {
            RowChanges changes = entry.rowCount() < MIN_BLOCK_ROW_COUNT ? RowChanges.decode(table, entry) : null;
            long entryBytes = changes == null ? MAX_MERGED_BYTES : estimateFlatBytes(changes.rows());
            if (rowCount >= Batch.TARGET_ROW_COUNT || mergedBytes + entryBytes >= MAX_MERGED_BYTES) {
                flushParts(parts, payloads);
                rowCount = 0;
                mergedBytes = 0;
            }
            if (changes == null || entryBytes >= MAX_MERGED_BYTES) {
                payloads.add(entry.payload());
            } else {
                parts.add(changes);
                rowCount += entry.rowCount();
                mergedBytes += entryBytes;
            }
        }
        flushParts(parts, payloads);
        return payloads;
    }

    private void flushParts(List<RowChanges> parts, List<byte[]> payloads) {
        if (!parts.isEmpty()) {
            payloads.add(RowChanges.concatenate(table.getColumnTypes(), parts).encode(table));
            parts.clear();
        }
    }

    private static long estimateFlatBytes(Batch rows) {
        return rows.columns().stream()
                .mapToLong(column -> VECTOR_OVERHEAD_BYTES + column.getFlatSizeInBytes())
                .sum();
    }
}
