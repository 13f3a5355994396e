package com.sonmar.execution.mirror;

import com.google.common.primitives.Ints;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.key.GroupIndex;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Rows that are each visible from one version until another. Changes belong to the newest version. Used by one thread at a time. */
final class VersionedRows {
    private static final int NEVER = Integer.MAX_VALUE;
    private static final int NO_ROW = -1;

    /** A builder has spare capacity. */
    private static final double CAPACITY_FACTOR = 1.5;

    private static final int MIN_COMPACTED_ROW_COUNT = 1024;

    private final List<DataType> types;
    private final EvaluationContext context;
    private final List<VectorBuilder> columns;
    private final Map<List<Expression>, Index> indexes = new HashMap<>();
    private final int minVersion;

    /** By row, and ascending. */
    private int[] firstVersions = {};

    /** By row, and exclusive. */
    private int[] endVersions = {};

    /** In the order of their removal. */
    private int[] removedRows = {};

    private int rowCount;
    private int removedCount;
    private long valueBytes;

    /** Versions before {@code minVersion} cannot be read. */
    VersionedRows(List<DataType> types, EvaluationContext context, int minVersion) {
        this.types = types;
        this.context = context;
        this.minVersion = minVersion;
        columns = Transforms.mapList(types, type -> new VectorBuilder(type, 0));
    }

    boolean hasVersion(int version) {
        return version >= minVersion;
    }

    int getLiveRowCount() {
        return rowCount - removedCount;
    }

    void addRows(Batch rows, int version) {
        int end = rowCount + rows.rowCount();
        firstVersions = ensureLength(firstVersions, end);
        endVersions = ensureLength(endVersions, end);
        Arrays.fill(firstVersions, rowCount, end, version);
        Arrays.fill(endVersions, rowCount, end, NEVER);
        for (int column = 0; column < columns.size(); column++) {
            columns.get(column).appendAll(rows.getColumn(column));
        }
        rowCount = end;
        valueBytes += Batches.getFlatSizeInBytes(rows);
    }

    void removeRows(int[] rows, int version) {
        removedRows = ensureLength(removedRows, removedCount + rows.length);
        for (int row : rows) {
            endVersions[row] = version;
            removedRows[removedCount++] = row;
        }
    }

    Batch selectRows(int[] rows) {
        return getAllRows().select(rows, rows.length);
    }

    /** Returns the rows of {@code version} that satisfy {@code predicate}, which is also evaluated on those of other versions. */
    int[] filterRows(int version, Expression predicate) {
        int[] rows = new int[rowCount];
        int count = ExpressionCompiler.compileFilter(predicate, context).selectRows(getAllRows(), null, rowCount, rows);
        return Arrays.stream(rows, 0, count)
                .filter(row -> isVisible(row, version))
                .toArray();
    }

    /** Returns the rows of {@code version} whose {@code keys} equal a row of {@code values}. NULL equals NULL. */
    int[] findRows(int version, List<Expression> keys, Batch values) {
        return values.rowCount() == 0
                ? new int[0]
                : indexes.computeIfAbsent(keys, Index::new).findRows(version, values);
    }

    /** Returns the rows that only one of the versions has. */
    int[] findChangedRows(int firstVersion, int secondVersion) {
        int earlier = Math.min(firstVersion, secondVersion);
        int later = Math.max(firstVersion, secondVersion);
        int start = rowCount;
        while (start > 0 && firstVersions[start - 1] > earlier) {
            start--;
        }
        return IntStream.concat(
                        IntStream.range(start, rowCount).filter(row -> isVisible(row, later)),
                        listRemovedRows(earlier).filter(row -> endVersions[row] <= later))
                .toArray();
    }

    /**
     * Returns these rows or, if most are removed, a copy without the versions whose rows were removed first. A step from one of
     * those to {@code version} would read a quarter of the rows. The version before {@code version} is always kept.
     */
    VersionedRows compactRows(int version) {
        if (removedCount < getLiveRowCount() + MIN_COMPACTED_ROW_COUNT) {
            return this;
        }
        int newMinVersion = Math.min(version - 1, endVersions[removedRows[removedCount - 1 - getLiveRowCount() / 4]]);
        int[] kept = IntStream.range(0, rowCount)
                .filter(row -> endVersions[row] > newMinVersion)
                .toArray();
        if (kept.length == rowCount) {
            return this;
        }
        VersionedRows compacted = new VersionedRows(types, context, newMinVersion);
        compacted.addRows(selectRows(kept), 0);
        for (int row = 0; row < kept.length; row++) {
            compacted.firstVersions[row] = firstVersions[kept[row]];
        }
        for (int index = 0; index < removedCount; index++) {
            int row = removedRows[index];
            if (endVersions[row] > newMinVersion) {
                compacted.removeRows(new int[] {Arrays.binarySearch(kept, row)}, endVersions[row]);
            }
        }
        return compacted;
    }

    long getSizeInBytes() {
        return (long) (CAPACITY_FACTOR * valueBytes)
                + (long) Integer.BYTES * (2L * firstVersions.length + removedRows.length)
                + indexes.values().stream().mapToLong(Index::getSizeInBytes).sum();
    }

    /** Returns the rows of {@code version} that a later one has removed. */
    private IntStream listRemovedRows(int version) {
        int start = removedCount;
        while (start > 0 && endVersions[removedRows[start - 1]] > version) {
            start--;
        }
        return Arrays.stream(removedRows, start, removedCount).filter(row -> firstVersions[row] <= version);
    }

    private boolean isVisible(int row, int version) {
        return firstVersions[row] <= version && version < endVersions[row];
    }

    private Batch getAllRows() {
        return new Batch(Transforms.mapList(columns, VectorBuilder::build), rowCount);
    }

    private static int[] ensureLength(int[] array, int length) {
        return Ints.ensureCapacity(array, length, length / 2);
    }

    /** A list of rows for each key. A lookup adds the new rows first, and unlinks the removed ones that it passes. */
    private final class Index {
        private final Projection keys;
        private final GroupIndex keyIds;
        private int[] keyIdsByRow = {};
        private int[] firstRows = {};
        private int[] nextRows = {};
        private int indexedRowCount;

        Index(List<Expression> keys) {
            this.keys = new Projection(keys, context);
            keyIds = new GroupIndex(ColumnMapping.getTypes(keys));
        }

        int[] findRows(int version, Batch values) {
            addNewRows();
            BitSet selectedKeys = new BitSet();
            IntStream.Builder rows = IntStream.builder();
            int[] ids = keyIds.findAll(values);
            for (int index = 0; index < values.rowCount(); index++) {
                if (ids[index] != GroupIndex.ABSENT && !selectedKeys.get(ids[index])) {
                    selectedKeys.set(ids[index]);
                    addLiveRows(ids[index], version, rows);
                }
            }
            listRemovedRows(version)
                    .filter(row -> selectedKeys.get(keyIdsByRow[row]))
                    .forEach(rows);
            return rows.build().toArray();
        }

        long getSizeInBytes() {
            return keyIds.getSizeInBytes() + (long) Integer.BYTES * (2L * nextRows.length + firstRows.length);
        }

        private void addLiveRows(int key, int version, IntConsumer output) {
            int previous = NO_ROW;
            for (int row = firstRows[key]; row != NO_ROW; row = nextRows[row]) {
                if (endVersions[row] == NEVER) {
                    previous = row;
                    if (firstVersions[row] <= version) {
                        output.accept(row);
                    }
                } else if (previous == NO_ROW) {
                    firstRows[key] = nextRows[row];
                } else {
                    nextRows[previous] = nextRows[row];
                }
            }
        }

        private void addNewRows() {
            while (indexedRowCount < rowCount) {
                int end = Math.min(rowCount, indexedRowCount + Batch.TARGET_ROW_COUNT);
                int[] ids = new int[end - indexedRowCount];
                int keyCount = keyIds.size();
                keyIds.addAll(keys.evaluate(getAllRows().slice(indexedRowCount, end)), ids);
                keyIdsByRow = ensureLength(keyIdsByRow, rowCount);
                nextRows = ensureLength(nextRows, rowCount);
                firstRows = ensureLength(firstRows, keyIds.size());
                Arrays.fill(firstRows, keyCount, keyIds.size(), NO_ROW);
                for (int id : ids) {
                    keyIdsByRow[indexedRowCount] = id;
                    nextRows[indexedRowCount] = firstRows[id];
                    firstRows[id] = indexedRowCount++;
                }
            }
        }
    }
}
