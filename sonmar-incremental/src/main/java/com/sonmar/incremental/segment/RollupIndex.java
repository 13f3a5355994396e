package com.sonmar.incremental.segment;

import com.sonmar.common.batch.ArrayPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SegmentRollup}s of one segment. One is built once the reads that it would have served have tested as many rows as the
 * segment has. Thread-safe.
 */
final class RollupIndex {
    private static final int MAX_CELL_COUNT = 4096;
    private static final int MIN_ROWS_PER_CELL = 32;
    private static final int MAX_TOTAL_COUNT = 4;
    private static final int MAX_MISS_COUNT = 32;

    /** The misses, and the objects around each rollup's totals. */
    static final int OVERHEAD_BYTES = 1 << 10;

    private final List<SegmentRollup> rollups = new CopyOnWriteArrayList<>();

    /** The rows that reads have tested because no rollup had their columns. */
    private final Map<RollupColumns, Long> rowCountsByMiss = new HashMap<>();

    private boolean isBuilding;

    /** Returns whether a rollup of {@code columns} is small enough to be built. */
    static boolean isAffordable(Segment segment, RollupColumns columns) {
        return columns.countTotals() <= MAX_TOTAL_COUNT
                && columns.countCells(segment) <= Math.min(MAX_CELL_COUNT, segment.rowCount() / MIN_ROWS_PER_CELL);
    }

    @Nullable
    SegmentRollup findRollup(RollupColumns required) {
        for (SegmentRollup rollup : rollups) {
            if (rollup.columns().includes(required)) {
                return rollup;
            }
        }
        return null;
    }

    /**
     * Counts a read that {@link #findRollup} did not serve, and that would test {@code rowCount} rows. Returns a new rollup for it if one
     * is due and {@code reserver} accepts its size in bytes.
     */
    @Nullable
    SegmentRollup recordMiss(
            Segment segment, RollupColumns required, int rowCount, LongPredicate reserver, ArrayPool pool) {
        RollupColumns columns;
        synchronized (this) {
            columns = isBuilding ? null : chooseColumns(segment, required);
            if (columns == null
                    || !reserver.test(
                            OVERHEAD_BYTES + (long) Long.BYTES * columns.countTotals() * columns.countCells(segment))) {
                if (rowCountsByMiss.size() < MAX_MISS_COUNT || rowCountsByMiss.containsKey(required)) {
                    rowCountsByMiss.merge(required, (long) rowCount, Long::sum);
                }
                return null;
            }
            isBuilding = true;
        }
        try {
            SegmentRollup rollup = SegmentRollup.create(segment, columns, pool);
            rollups.add(rollup);
            return rollup;
        } finally {
            synchronized (this) {
                rowCountsByMiss.keySet().removeIf(columns::includes);
                isBuilding = false;
            }
        }
    }

    /**
     * Widens {@code required} by the columns whose literals differ between views, and then by those of the costliest misses. Returns null
     * if the result would have saved too little.
     */
    private @Nullable RollupColumns chooseColumns(Segment segment, RollupColumns required) {
        if (countMissedRows(null) < segment.rowCount()) {
            return null;
        }
        List<RollupColumns> additions = new ArrayList<>();
        for (int column : segment.layout().secondaryColumns()) {
            int index = segment.layout().columns().indexOf(column);
            if (index >= 0 && RollupColumns.canBeDimension(segment.columns().get(index))) {
                additions.add(RollupColumns.ofDimension(index));
            }
        }
        rowCountsByMiss.entrySet().stream()
                .sorted(Map.Entry.<RollupColumns, Long>comparingByValue().reversed())
                .forEachOrdered(miss -> additions.add(miss.getKey()));
        RollupColumns columns = required;
        for (RollupColumns addition : additions) {
            if (isAffordable(segment, columns.unite(addition))) {
                columns = columns.unite(addition);
            }
        }
        return countMissedRows(columns) < segment.rowCount() ? null : columns;
    }

    /** Counts all misses if {@code columns} is null, and otherwise those that a rollup of them would have served. */
    private long countMissedRows(@Nullable RollupColumns columns) {
        long rowCount = 0;
        for (Map.Entry<RollupColumns, Long> miss : rowCountsByMiss.entrySet()) {
            rowCount += columns == null || columns.includes(miss.getKey()) ? miss.getValue() : 0;
        }
        return rowCount;
    }
}
