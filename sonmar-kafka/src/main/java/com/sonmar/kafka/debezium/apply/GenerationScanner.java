package com.sonmar.kafka.debezium.apply;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Value;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryOptions;
import com.sonmar.coordinator.QueryRunner;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.ingest.format.InputRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Tells a table's rows from before a snapshot by their {@code _offset}, which each write of a key increases. */
public record GenerationScanner(CutResolver cuts, QueryRunner queries, long tableId) {
    private static final QueryOptions OPTIONS = new QueryOptions(null, "UTC", false);

    /** One version of a row. {@code keyTexts} are the values of its primary key in PostgreSQL's text format, in UTC. */
    public record StoredRow(int bucket, long offset, List<String> keyTexts) {}

    /** Returns the least recently written row of each bucket that has rows, or an imported one. */
    public Set<StoredRow> readOldestRows() {
        TextFormat format = new TextFormat("UTC");
        Map<Integer, StoredRow> rowsByBucket = new HashMap<>();
        scanRows(true, (table, rows) -> {
            for (int row = 0; row < rows.rowCount(); row++) {
                int bucket = getBucket(rows, row);
                StoredRow oldest = rowsByBucket.get(bucket);
                if (oldest == null || getOffset(rows, row) < oldest.offset()) {
                    rowsByBucket.put(bucket, toStoredRow(table, rows, row, format));
                }
            }
        });
        return Set.copyOf(rowsByBucket.values());
    }

    /** Passes on, in lists that are not empty, the rows from {@code bucketStarts} on, and all rows of the other buckets. */
    public void scanRowsFrom(Map<Integer, Long> bucketStarts, Consumer<List<StoredRow>> action) {
        TextFormat format = new TextFormat("UTC");
        scanRows(true, (table, rows) -> {
            List<StoredRow> selected = IntStream.range(0, rows.rowCount())
                    .filter(row -> getOffset(rows, row) >= bucketStarts.getOrDefault(getBucket(rows, row), -1L))
                    .mapToObj(row -> toStoredRow(table, rows, row, format))
                    .toList();
            if (!selected.isEmpty()) {
                action.accept(selected);
            }
        });
    }

    /** Returns, for each bucket, an {@code _offset} above those of its rows. The list is empty for an empty table. */
    public List<Long> readBucketEnds() {
        List<Long> ends = new ArrayList<>();
        scanRows(false, (table, rows) -> {
            if (ends.isEmpty() && rows.rowCount() > 0) {
                ends.addAll(Collections.nCopies(table.bucketCount(), 0L));
            }
            for (int row = 0; row < rows.rowCount(); row++) {
                int bucket = getBucket(rows, row);
                ends.set(bucket, Math.max(ends.get(bucket), getOffset(rows, row) + 1));
            }
        });
        return ends;
    }

    /** Passes on deletes of the rows below {@code bucketEnds}, in batches of at most about {@code maxBatchBytes}. */
    public void scanEarlierRows(
            List<Long> bucketEnds, long maxBatchBytes, BiConsumer<TableDefinition, InputRows> action) {
        scanRows(true, (table, rows) -> {
            int[] selected = IntStream.range(0, rows.rowCount())
                    .filter(row -> getOffset(rows, row) < bucketEnds.get(getBucket(rows, row)))
                    .toArray();
            Batch keys = rows.select(selected, selected.length);
            long byteCount =
                    keys.getSizeInBytes() + (long) Long.BYTES * table.columns().size() * keys.rowCount();
            int maxRowCount =
                    Math.clamp(maxBatchBytes * keys.rowCount() / Math.max(1, byteCount), 1, Integer.MAX_VALUE);
            for (int start = 0; start < keys.rowCount(); start += maxRowCount) {
                action.accept(
                        table, toDeletes(table, keys.slice(start, Math.min(keys.rowCount(), start + maxRowCount))));
            }
        });
    }

    /** The columns are {@code _bucket}, {@code _offset}, and the primary key if {@code readsKeys}. */
    private void scanRows(boolean readsKeys, BiConsumer<TableDefinition, Batch> action) {
        try (PinnedCut cut = cuts.resolveFreshCut()) {
            TableDefinition table = cut.getCatalog().getTable(tableId).definition();
            List<Integer> columns = Lists.newArrayList(HiddenColumn.BUCKET.getIndex(), HiddenColumn.OFFSET.getIndex());
            if (readsKeys) {
                columns.addAll(table.primaryKey());
            }
            queries.run(new PlanNode.Scan(table, columns), cut, OPTIONS).forEach(rows -> action.accept(table, rows));
        }
    }

    private static StoredRow toStoredRow(TableDefinition table, Batch rows, int row, TextFormat format) {
        List<String> keyTexts = new ArrayList<>();
        for (int column : table.primaryKey()) {
            keyTexts.add(format.format(table.getColumnType(column), rows.getColumn(2 + keyTexts.size()), row));
        }
        return new StoredRow(getBucket(rows, row), getOffset(rows, row), keyTexts);
    }

    private static int getBucket(Batch rows, int row) {
        return ((Number) requireNonNull(rows.getColumn(0).getObject(row))).intValue();
    }

    /** Returns -1 for an imported row. */
    private static long getOffset(Batch rows, int row) {
        return rows.getColumn(1).getObject(row) instanceof Long offset ? offset : -1;
    }

    private static InputRows toDeletes(TableDefinition table, Batch keys) {
        List<Vector> columns = new ArrayList<>();
        for (int column = 0; column < table.columns().size(); column++) {
            int keyIndex = table.primaryKey().indexOf(column);
            columns.add(
                    keyIndex < 0
                            ? VectorBuilder.repeat(Value.ofNull(table.getColumnType(column)), keys.rowCount())
                            : keys.getColumn(2 + keyIndex));
        }
        boolean[] deletes = new boolean[keys.rowCount()];
        Arrays.fill(deletes, true);
        return new InputRows(new Batch(columns, keys.rowCount()), deletes);
    }
}
