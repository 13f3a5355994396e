package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.log.entry.RowChanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs of rows with distinct keys. It holds them in small compressed blocks, so that the merge has at most one
 * decoded block for each run.
 */
final class ReorderBuffer {
    private static final long MAX_BLOCK_BYTES = 256 << 10;

    private final TableDefinition table;
    private final WriteMemoryPool.Reservation memory;
    private final Map<RowKey, Block> blocksByKey = new HashMap<>();

    ReorderBuffer(TableDefinition table, WriteMemoryPool.Reservation memory) {
        this.table = table;
        this.memory = memory;
    }

    /** Adds {@code run}, which has no deletes, and whose rows are in the order that {@link #drainRows} is given. */
    void addRows(InputRows run) {
        SizePartitioner<RowReference> blocks = SizePartitioner.createForRows(table, MAX_BLOCK_BYTES, this::addBlock);
        for (int row = 0; row < run.rows().rowCount(); row++) {
            blocks.addElement(new RowReference(run.rows(), row));
        }
        blocks.flushElements();
    }

    /** Outputs all rows in the order of {@code keys}, which may include keys without a row, and releases their memory. */
    void drainRows(List<RowKey> keys, Consumer<InputRows> output) {
        SizePartitioner<RowReference> batches = SizePartitioner.createForRows(
                table, SizePartitioner.MAX_BATCH_BYTES, rows -> output.accept(new InputRows(rows, null)));
        for (RowKey key : keys) {
            if (blocksByKey.remove(key) instanceof Block block) {
                batches.addElement(block.takeNextRow());
            }
        }
        batches.flushElements();
    }

    private void addBlock(Batch rows) {
        byte[] payload = new RowChanges(rows, new int[rows.rowCount()], null).encode(table);
        memory.reserve(payload.length);
        Block block = new Block(payload, rows.getSizeInBytes());
        for (int row = 0; row < rows.rowCount(); row++) {
            blocksByKey.put(RowKey.of(table, rows, row), block);
        }
    }

    private final class Block {
        private final byte[] payload;
        private final long decodedBytes;
        private @Nullable Batch decodedRows;
        private int nextRow;

        Block(byte[] payload, long decodedBytes) {
            this.payload = payload;
            this.decodedBytes = decodedBytes;
        }

        RowReference takeNextRow() {
            if (nextRow == 0) {
                memory.reserve(decodedBytes);
                decodedRows = RowChanges.decode(table, payload).rows();
            }
            RowReference row = new RowReference(requireNonNull(decodedRows), nextRow++);
            if (nextRow == row.batch().rowCount()) {
                memory.release(payload.length + decodedBytes);
            }
            return row;
        }
    }
}
