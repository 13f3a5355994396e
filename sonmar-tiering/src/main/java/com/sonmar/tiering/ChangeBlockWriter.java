package com.sonmar.tiering;

import com.google.common.primitives.Bytes;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.DataEntry;
import com.sonmar.log.entry.EncodedChanges;
import com.sonmar.log.entry.RowChanges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Gives the rows of one shard's entries their offsets, and moves the entries off heap without decoding their columns. Not thread-safe. */
final class ChangeBlockWriter {
    /** Smaller entries are merged, because an open block takes about 150 bytes of heap for each column. */
    private static final int MIN_BLOCK_ROW_COUNT = 128;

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
        ByteBuffer buffer = memory.allocateImmutable(bytes, bytes.length).asByteBuffer();
        return IntStream.range(0, rowCounts.length)
                .filter(block -> rowCounts[block] > 0)
                .mapToObj(block -> new ChangeBlock(
                        buffer.slice(blockStarts[block], blockStarts[block + 1] - blockStarts[block]),
                        rowCounts[block]))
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
        for (int start = 0, end = 0; start < entries.size(); start = end) {
            long rowCount = 0;
            while (end < entries.size()
                    && entries.get(end).rowCount() < MIN_BLOCK_ROW_COUNT
                    && rowCount < Batch.TARGET_ROW_COUNT) {
                rowCount += entries.get(end++).rowCount();
            }
            end = Math.max(end, start + 1);
            payloads.add(
                    end == start + 1
                            ? entries.get(start).payload()
                            : RowChanges.concatenate(
                                            table.getColumnTypes(),
                                            Transforms.mapList(
                                                    entries.subList(start, end),
                                                    entry -> RowChanges.decode(table, entry)))
                                    .encode(table));
        }
        return payloads;
    }
}
