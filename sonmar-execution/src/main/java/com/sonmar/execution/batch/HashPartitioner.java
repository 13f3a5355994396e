package com.sonmar.execution.batch;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorHashes;
import com.sonmar.execution.memory.Cancellation;
import com.sonmar.execution.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;

/**
 * Divides rows by the hash of their keys.
 *
 * @param level selects the bits of the hash, so that a partition of one level can be divided at the next
 */
public record HashPartitioner(int level) {
    public static final int PARTITION_COUNT = 32;

    /** Beyond this level, a partition is large because its keys are equal. */
    public static final int MAX_LEVEL = 2;

    private static final int BITS_PER_LEVEL = Integer.numberOfTrailingZeros(PARTITION_COUNT);

    /** Passes each partition that has rows to {@code consumer}, starting at a random one so that threads rarely meet. */
    public void splitRows(Batch rows, List<Vector> keys, ObjIntConsumer<Batch> consumer) {
        long[] hashes = VectorHashes.hashRows(keys, rows.rowCount());
        int shift = level * BITS_PER_LEVEL;
        int[] counts = new int[PARTITION_COUNT];
        for (long hash : hashes) {
            counts[(int) (hash >>> shift) & (PARTITION_COUNT - 1)]++;
        }
        int[][] rowsByPartition = new int[PARTITION_COUNT][];
        Arrays.setAll(rowsByPartition, partition -> new int[counts[partition]]);
        Arrays.fill(counts, 0);
        for (int row = 0; row < hashes.length; row++) {
            int partition = (int) (hashes[row] >>> shift) & (PARTITION_COUNT - 1);
            rowsByPartition[partition][counts[partition]++] = row;
        }
        // A fixed-width column is divided whole while it is in the CPU cache, and a wider one only when it is needed.
        Vector[][] parts = new Vector[PARTITION_COUNT][rows.columns().size()];
        for (int column = 0; column < rows.columns().size(); column++) {
            for (int partition = 0;
                    partition < PARTITION_COUNT && rows.getColumn(column) instanceof LongVector longs;
                    partition++) {
                parts[partition][column] = longs.select(rowsByPartition[partition], counts[partition]);
            }
        }
        int first = ThreadLocalRandom.current().nextInt(PARTITION_COUNT);
        for (int step = 0; step < PARTITION_COUNT; step++) {
            int partition = (first + step) % PARTITION_COUNT;
            int count = counts[partition];
            if (count > 0) {
                consumer.accept(
                        count == hashes.length ? rows : selectRows(rows, rowsByPartition[partition], parts[partition]),
                        partition);
            }
        }
    }

    /** {@code selectedColumns} has the columns that were already selected, and null for the others. */
    private static Batch selectRows(Batch batch, int[] rows, Vector[] selectedColumns) {
        List<Vector> columns = new ArrayList<>(selectedColumns.length);
        for (int column = 0; column < selectedColumns.length; column++) {
            columns.add(
                    selectedColumns[column] == null
                            ? batch.getColumn(column).select(rows, rows.length)
                            : selectedColumns[column]);
        }
        return new Batch(columns, rows.length);
    }

    /** Runs {@code action} on each partition, on as many threads as partitions of {@code partitionBytes} fit the budget. */
    public static void forEachPartition(long partitionBytes, MemoryBudget budget, IntConsumer action) {
        int threadCount = Math.clamp(
                budget.getLimitBytes() / 4 / Math.max(1, partitionBytes),
                1,
                Runtime.getRuntime().availableProcessors());
        Cancellation.runConcurrently(PARTITION_COUNT, threadCount, action);
    }
}
