package com.sonmar.ingest.mutation;

import com.google.common.collect.Lists;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.ingest.append.WriteMemoryPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads the rows that keys have at a cut. Their size is unknown until they are read, so it holds a bounded number of bytes. */
final class StoredRowReader {
    static final int MAX_KEYS_PER_READ = 32_768;
    static final long MAX_HELD_BYTES = 16 << 20;

    private final CutEvaluator cut;
    private final TableDefinition table;

    StoredRowReader(CutEvaluator cut) {
        this.cut = cut;
        table = cut.getTable();
    }

    /** Returns those of {@code keys} that have a row. It reads only the key columns. */
    Set<RowKey> findStoredKeys(List<RowKey> keys) {
        List<Integer> keyColumns =
                IntStream.range(0, table.primaryKey().size()).boxed().toList();
        Set<RowKey> storedKeys = new HashSet<>();
        scanKeys(keys, table.primaryKey(), keyColumns, rows -> {
            for (int row = 0; row < rows.rowCount(); row++) {
                storedKeys.add(RowKey.of(table, keyColumns, rows, row));
            }
        });
        return storedKeys;
    }

    /** Returns the value of {@code column}, which is held as an integer and is never NULL, for those of {@code keys} that have a row. */
    Map<RowKey, Long> readIntegers(List<RowKey> keys, int column) {
        int keySize = table.primaryKey().size();
        return readValues(
                keys, List.of(column), row -> ((LongVector) row.batch().getColumn(keySize)).values()[row.row()]);
    }

    /** Returns the result of {@code convert} for those of {@code keys} that have a row. It gets the key's columns, and then {@code columns}. */
    <T> Map<RowKey, T> readValues(List<RowKey> keys, List<Integer> columns, Function<RowReference, T> convert) {
        List<Integer> keyColumns =
                IntStream.range(0, table.primaryKey().size()).boxed().toList();
        Map<RowKey, T> values = new HashMap<>();
        scanKeys(
                keys,
                Stream.concat(table.primaryKey().stream(), columns.stream()).toList(),
                keyColumns,
                rows -> {
                    for (int row = 0; row < rows.rowCount(); row++) {
                        values.put(RowKey.of(table, keyColumns, rows, row), convert.apply(new RowReference(rows, row)));
                    }
                });
        return values;
    }

    /**
     * Passes each of {@code keys} to {@code consumer} once, with a map that has its row if it is one of {@code readKeys}. There is
     * one call unless the rows exceed {@link #MAX_HELD_BYTES}, and each has its keys in the order of {@code keys}.
     *
     * @param readsHiddenColumns whether each row ends with {@link CutEvaluator#HIDDEN_COLUMNS}
     */
    void forEachRowBatch(
            List<RowKey> keys,
            List<RowKey> readKeys,
            boolean readsHiddenColumns,
            WriteMemoryPool.Reservation memory,
            BiConsumer<List<RowKey>, Map<RowKey, RowReference>> consumer) {
        List<Integer> columns = new ArrayList<>(
                IntStream.range(0, table.columns().size()).boxed().toList());
        if (readsHiddenColumns) {
            columns.addAll(CutEvaluator.HIDDEN_COLUMNS);
        }
        List<RowKey> remainingKeys = new ArrayList<>(keys);
        Map<RowKey, RowReference> heldRows = new HashMap<>();
        try (WriteMemoryPool.Reservation heldMemory = memory.createChild()) {
            scanKeys(readKeys, columns, table.primaryKey(), rows -> {
                long byteCount = rows.getSizeInBytes();
                if (!heldRows.isEmpty() && heldMemory.getSizeInBytes() + byteCount > MAX_HELD_BYTES) {
                    consumer.accept(
                            remainingKeys.stream().filter(heldRows::containsKey).toList(), heldRows);
                    remainingKeys.removeIf(heldRows::containsKey);
                    heldRows.clear();
                    heldMemory.releaseAll();
                }
                heldMemory.reserve(byteCount);
                for (int row = 0; row < rows.rowCount(); row++) {
                    heldRows.put(RowKey.of(table, rows, row), new RowReference(rows, row));
                }
            });
            consumer.accept(remainingKeys, heldRows);
        }
    }

    /** {@code keyColumns} has the index of each primary key column in {@code columns}. */
    private void scanKeys(
            List<RowKey> keys, List<Integer> columns, List<Integer> keyColumns, Consumer<Batch> consumer) {
        List<List<RowKey>> keyBatches = new ArrayList<>();
        SizePartitioner.partitionElements(
                keys,
                SizePartitioner.MAX_BATCH_BYTES,
                RowKey::getStringBytes,
                batch -> keyBatches.addAll(Lists.partition(batch, MAX_KEYS_PER_READ)));
        for (List<RowKey> readKeys : keyBatches) {
            Set<RowKey> requestedKeys = new HashSet<>(readKeys);
            cut.runPlan(RowKey.restrictPlan(new PlanNode.Scan(table, columns), keyColumns, readKeys), batch -> {
                Batch rows = RowReference.filterRows(
                        batch, row -> requestedKeys.contains(RowKey.of(table, keyColumns, batch, row)));
                if (rows.rowCount() > 0) {
                    consumer.accept(rows);
                }
            });
        }
    }
}
