package com.sonmar.union.tail;

import com.sonmar.archive.StoredColumns;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.union.ExcessBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Collects the versions that the changes of one shard remove. They come a few at a time from many chunks and row groups, and
 * leave in full batches. Not thread-safe.
 */
public final class RemovedRows {
    private final List<DataType> types;
    private final int shard;
    private final LongConsumer excessListener;
    private final List<EncodedBatch> batches = new ArrayList<>();
    private final List<Batch> pendingParts = new ArrayList<>();
    private final ArrayPool allocator = ArrayPool.createAllocating();
    private int pendingRowCount;
    private long pendingExcessBytes;

    /** @param excessListener receives the {@link ExcessBytes} of the versions, and may throw */
    public RemovedRows(TableDefinition table, List<Integer> columns, int shard, LongConsumer excessListener) {
        this.excessListener = excessListener;
        this.shard = shard;
        types = Stream.concat(
                        columns.stream()
                                .map(column ->
                                        StoredColumns.getColumn(table, column).type()),
                        Stream.of(DataType.BIGINT))
                .toList();
    }

    /** @param positions of the change that removes each of {@code versions} */
    public void addVersions(EncodedBatch versions, long[] positions) {
        if (pendingRowCount + positions.length > Batch.TARGET_ROW_COUNT || pendingExcessBytes >= TailChunk.MAX_BYTES) {
            flushParts();
        }
        List<Vector> vectors = new ArrayList<>(types.size());
        for (int column = 0; column < versions.columns().size(); column++) {
            Vector values = versions.decodeColumn(column, allocator);
            long excessBytes = ExcessBytes.computeExcess(values.getFlatSizeInBytes(), values.size());
            if (excessBytes > 0) {
                excessListener.accept(excessBytes);
                pendingExcessBytes += excessBytes;
            }
            vectors.add(values);
        }
        vectors.add(LongVector.of(positions));
        pendingParts.add(new Batch(vectors, positions.length));
        pendingRowCount += positions.length;
    }

    /** Returns the versions, each with the shard and the position of its change as its last columns. */
    public List<EncodedBatch> finishBatches() {
        flushParts();
        return batches;
    }

    private void flushParts() {
        if (pendingRowCount > 0) {
            List<Vector> vectors =
                    new ArrayList<>(Batch.concatenate(types, pendingParts).columns());
            vectors.add(vectors.size() - 1, TailChanges.repeatShard(shard, pendingRowCount));
            batches.add(EncodedBatch.of(new Batch(vectors, pendingRowCount)));
            pendingParts.clear();
            pendingRowCount = 0;
            pendingExcessBytes = 0;
        }
    }
}
