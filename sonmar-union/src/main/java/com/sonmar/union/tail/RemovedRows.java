package com.sonmar.union.tail;

import com.sonmar.archive.StoredColumns;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.union.ExcessBytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the versions that the changes of one shard remove. They come a few at a time from many chunks and row groups, and
 * leave in full batches. Not thread-safe.
 */
public final class RemovedRows {
    private static final int INITIAL_CAPACITY = 32;

    private final int shard;
    private final LongConsumer excessListener;
    private final List<EncodedBatch> batches = new ArrayList<>();
    private final List<PendingColumn> pendingColumns = new ArrayList<>();
    private VectorBuilder pendingPositions = new VectorBuilder(DataType.BIGINT, INITIAL_CAPACITY);
    private final ArrayPool allocator = ArrayPool.createAllocating();
    private long pendingExcessBytes;

    /** @param excessListener receives the {@link ExcessBytes} of the versions, and may throw */
    public RemovedRows(TableDefinition table, List<Integer> columns, int shard, LongConsumer excessListener) {
        this.excessListener = excessListener;
        this.shard = shard;
        columns.forEach(column -> pendingColumns.add(
                new PendingColumn(StoredColumns.getColumn(table, column).type())));
    }

    /** @param positions of the change that removes each of {@code versions} */
    public void addVersions(EncodedBatch versions, long[] positions) {
        if (pendingPositions.size() + positions.length > Batch.TARGET_ROW_COUNT
                || pendingExcessBytes >= TailChunk.MAX_BYTES) {
            flushParts();
        }
        for (int column = 0; column < pendingColumns.size(); column++) {
            pendingColumns.get(column).addValues(versions, column);
        }
        for (long position : positions) {
            pendingPositions.appendLong(position);
        }
    }

    /** Returns the versions, each with the shard and the position of its change as its last columns. */
    public List<EncodedBatch> finishBatches() {
        flushParts();
        return batches;
    }

    private void flushParts() {
        int rowCount = pendingPositions.size();
        if (rowCount > 0) {
            List<Vector> vectors = new ArrayList<>();
            pendingColumns.forEach(column -> vectors.add(column.takeValues()));
            vectors.add(TailChanges.repeatShard(shard, rowCount));
            vectors.add(pendingPositions.build());
            batches.add(EncodedBatch.of(new Batch(vectors, rowCount)));
            pendingPositions = new VectorBuilder(DataType.BIGINT, INITIAL_CAPACITY);
            pendingExcessBytes = 0;
        }
    }

    private final class PendingColumn {
        private final DataType type;
        private final List<Batch> parts = new ArrayList<>();

        /** The values after {@link #parts}, which were appended without being decoded as a vector. */
        private @Nullable VectorBuilder builder;

        PendingColumn(DataType type) {
            this.type = type;
        }

        void addValues(EncodedBatch versions, int column) {
            if (versions.rows() instanceof int[] rows && type.getRepresentation() != Representation.OBJECT) {
                builder = builder != null ? builder : VectorBuilder.createWithDictionary(type, INITIAL_CAPACITY);
                if (versions.columns().get(column).tryAppendRows(rows, versions.rowCount(), builder)) {
                    return;
                }
            }
            Vector values = versions.decodeColumn(column, allocator);
            long excessBytes = ExcessBytes.computeExcess(values.getFlatSizeInBytes(), values.size());
            if (excessBytes > 0) {
                excessListener.accept(excessBytes);
                pendingExcessBytes += excessBytes;
            }
            if (builder != null && excessBytes == 0) {
                builder.appendAll(values);
            } else {
                finishBuilder();
                parts.add(Batch.of(values));
            }
        }

        Vector takeValues() {
            finishBuilder();
            Vector values = Batch.concatenate(List.of(type), parts).getColumn(0);
            parts.clear();
            return values;
        }

        private void finishBuilder() {
            if (builder != null && builder.size() > 0) {
                parts.add(Batch.of(builder.build()));
                builder = null;
            }
        }
    }
}
