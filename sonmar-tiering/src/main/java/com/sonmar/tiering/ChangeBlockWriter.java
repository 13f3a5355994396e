package com.sonmar.tiering;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.ColumnConcatenator;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.codec.BatchCodec;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.memory.SpillableBytes;
import com.sonmar.common.memory.SpillableBytes.Placement;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Representation;
import com.sonmar.log.DataEntry;
import com.sonmar.log.entry.EncodedChanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives the rows of one shard's entries their offsets, and moves them off heap. Small entries are merged into one block. Not thread-safe. */
final class ChangeBlockWriter {
    /** Smaller entries are always merged, because an open block takes about 150 bytes of heap for each column. */
    private static final int MIN_BLOCK_ROW_COUNT = 128;

    /** Below this, the cache misses of reading one column of each block cost more than packing the rows again. */
    private static final int MIN_EFFICIENT_ROW_COUNT = 1024;

    /** An entry with fewer bits for each value has mostly constant columns, whose values could take 64 bits each after a merge. */
    private static final int MIN_BITS_PER_VALUE = 6;

    /** Entries are merged on the heap, until their decoded size reaches this. */
    private static final int MAX_MERGED_BYTES = 2 << 20;

    /** The heap that an open column takes without its values. */
    private static final int COLUMN_OVERHEAD_BYTES = 150;

    /** A larger dictionary is sized by its rows, and not by its longest value. */
    private static final int MAX_SMALL_DICTIONARY_BYTES = 256;

    private final TableDefinition table;
    private final long[] nextOffsets;
    private final SpillableMemory memory;
    private final ArrayPool allocator = ArrayPool.createAllocating();
    private final ColumnConcatenator concatenator = new ColumnConcatenator();

    private int minBlockRowCount = MIN_EFFICIENT_ROW_COUNT;

    /** The concatenation of {@code parts} is a {@link ChangeBlock}. */
    private record EncodedBlock(List<byte[]> parts, int rowCount, boolean isMerged) {}

    /** An entry whose columns are decoded, except for those of longs. */
    private record MeasuredEntry(EncodedChanges changes, long flatBytes) {}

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
        List<EncodedBlock> encodedBlocks = encodeBlocks(entries);
        if (encodedBlocks.isEmpty()) {
            return List.of();
        }
        byte[] bytes = Bytes.concat(
                encodedBlocks.stream().flatMap(block -> block.parts().stream()).toArray(byte[][]::new));
        SpillableBytes buffer = memory.copyBytes(bytes, bytes.length, Placement.EVICTABLE);
        List<ChangeBlock> blocks = new ArrayList<>();
        int start = 0;
        for (EncodedBlock block : encodedBlocks) {
            int end =
                    start + block.parts().stream().mapToInt(part -> part.length).sum();
            if (block.rowCount() > 0) {
                blocks.add(new ChangeBlock(buffer, start, end, block.rowCount(), block.isMerged()));
            }
            start = end;
        }
        return blocks;
    }

    private List<EncodedBlock> encodeBlocks(List<DataEntry> entries) {
        List<EncodedBlock> blocks = new ArrayList<>();
        List<EncodedChanges> pendingEntries = new ArrayList<>();
        long rowCount = 0;
        long mergedBytes = 0;
        for (DataEntry entry : entries) {
            EncodedChanges changes = EncodedChanges.openPayload(table, ByteSink.wrap(entry.payload()));
            int entryRowCount = changes.buckets().length;
            MeasuredEntry measured = isMergeable(entryRowCount, entry.payload().length) ? measureEntry(changes) : null;
            long entryBytes = measured == null ? MAX_MERGED_BYTES : measured.flatBytes();
            if (rowCount + entryRowCount > Batch.TARGET_ROW_COUNT || mergedBytes + entryBytes >= MAX_MERGED_BYTES) {
                flushEntries(pendingEntries, blocks);
                rowCount = 0;
                mergedBytes = 0;
            }
            if (measured == null || entryBytes >= MAX_MERGED_BYTES) {
                blocks.add(new EncodedBlock(
                        List.of(entry.payload(), assignOffsets(changes.buckets())), entryRowCount, false));
            } else if (entryRowCount > 0) {
                pendingEntries.add(measured.changes());
                rowCount += entryRowCount;
                mergedBytes += entryBytes;
            }
        }
        flushEntries(pendingEntries, blocks);
        return blocks;
    }

    private boolean isMergeable(int rowCount, long payloadBytes) {
        return rowCount < MIN_BLOCK_ROW_COUNT
                || (rowCount < minBlockRowCount
                        && payloadBytes * Byte.SIZE
                                >= (long) MIN_BITS_PER_VALUE
                                        * rowCount
                                        * table.columns().size());
    }

    /** Returns the encoded batch of the rows' buckets and offsets. */
    private byte[] assignOffsets(int[] rowBuckets) {
        long[] buckets = new long[rowBuckets.length];
        long[] offsets = new long[rowBuckets.length];
        for (int row = 0; row < buckets.length; row++) {
            buckets[row] = rowBuckets[row];
            offsets[row] = nextOffsets[rowBuckets[row]]++;
        }
        return BatchCodec.encodeTransient(Batch.of(LongVector.of(buckets), LongVector.of(offsets)));
    }

    private MeasuredEntry measureEntry(EncodedChanges changes) {
        EncodedBatch rows = changes.rows();
        List<EncodedColumn> columns = new ArrayList<>(rows.columns());
        // The columns of longs are decoded one at a time, into one array.
        long flatBytes = (long) COLUMN_OVERHEAD_BYTES * columns.size();
        for (int column = 0; column < columns.size(); column++) {
            if (table.getColumnType(column).getRepresentation() != Representation.LONG) {
                Vector vector = rows.decodeColumn(column, allocator);
                columns.set(column, EncodedColumn.of(vector));
                flatBytes += estimateFlatBytes(vector);
            }
        }
        return new MeasuredEntry(
                new EncodedChanges(rows.withColumns(columns), changes.buckets(), changes.deletes()), flatBytes);
    }

    private static long estimateFlatBytes(Vector vector) {
        return vector instanceof DictionaryVector encoded
                        && encoded.dictionary().getSizeInBytes() <= MAX_SMALL_DICTIONARY_BYTES
                ? (long) (Integer.BYTES + encoded.findMaxEntryLength()) * vector.size()
                : vector.getFlatSizeInBytes();
    }

    private void flushEntries(List<EncodedChanges> entries, List<EncodedBlock> blocks) {
        if (entries.isEmpty()) {
            return;
        }
        int[] buckets =
                Ints.concat(entries.stream().map(EncodedChanges::buckets).toArray(int[][]::new));
        boolean[] deletes = concatenateDeletes(entries, buckets.length);
        List<EncodedBatch> batches = Transforms.mapList(entries, EncodedChanges::rows);
        List<byte[]> parts = new ArrayList<>();
        for (int column = 0; column < table.columns().size(); column++) {
            parts.add(encodeColumn(removeNullsOfDeletes(
                    concatenator.readColumn(batches, column, table.getColumnType(column)), deletes)));
        }
        parts.add(encodeColumn(new LongVector(new long[buckets.length], deletes, buckets.length)));
        parts.add(assignOffsets(buckets));
        blocks.add(new EncodedBlock(parts, buckets.length, true));
        entries.clear();
    }

    private byte[] encodeColumn(Vector vector) {
        if (!(vector instanceof BytesVector)) {
            return BatchCodec.encodeTransient(Batch.of(vector));
        }
        // Plain text is compressed again, which costs more than the merge of a larger entry saves.
        minBlockRowCount = MIN_BLOCK_ROW_COUNT;
        return BatchCodec.encode(Batch.of(vector));
    }

    private static boolean @Nullable [] concatenateDeletes(List<EncodedChanges> entries, int rowCount) {
        boolean[] deletes = null;
        int start = 0;
        for (EncodedChanges entry : entries) {
            if (entry.deletes() instanceof boolean[] entryDeletes) {
                deletes = deletes == null ? new boolean[rowCount] : deletes;
                System.arraycopy(entryDeletes, 0, deletes, start, entry.buckets().length);
            }
            start += entry.buckets().length;
        }
        return deletes;
    }

    /** Only the key of a delete is read, and a column without null flags is faster at each later step. */
    private static Vector removeNullsOfDeletes(Vector vector, boolean @Nullable [] deletes) {
        int size = vector.size();
        if (deletes == null
                || !(vector.nulls() instanceof boolean[] nulls)
                || !Arrays.equals(nulls, 0, size, deletes, 0, size)) {
            return vector;
        }
        return switch (vector) {
            case LongVector longs -> new LongVector(longs.values(), null, size);
            case DictionaryVector encoded -> new DictionaryVector(encoded.dictionary(), encoded.indexes(), null, size);
            default -> vector;
        };
    }
}
