package com.sonmar.execution.window;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.sort.RowComparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Only the rows up to {@code maxRank} of each partition of a window are needed. */
public record RankLimit(long maxRank, Ranking ranking) {
    public static final RankLimit NONE = new RankLimit(Long.MAX_VALUE, Ranking.ROW_NUMBER);

    /** The window function that gives the rank. */
    public enum Ranking {
        ROW_NUMBER,
        RANK,
        DENSE_RANK;

        public static final List<Ranking> ALL = List.of(values());

        public static @Nullable Ranking find(String function) {
            return Iterables.find(ALL, ranking -> Ascii.equalsIgnoreCase(ranking.name(), function), null);
        }
    }

    /** Drops the other rows of {@code sortedRows}, so that no whole partition has to fit in memory. */
    public BatchStream filterRows(PlanNode.Window window, BatchStream sortedRows) {
        if (equals(NONE)) {
            return sortedRows;
        }
        RowFilter filter = new RowFilter(this, window);
        return sortedRows.flatMap(rows -> BatchStream.of(List.of(filter.selectRows(rows))));
    }

    private static final class RowFilter {
        private final RankLimit limit;
        private final List<SortKey> sortKeys;
        private final List<SortKey> partitionKeys;
        private @Nullable Batch previousRow;
        private long rowNumber;
        private long rank;

        RowFilter(RankLimit limit, PlanNode.Window window) {
            this.limit = limit;
            sortKeys = window.getSortKeys();
            partitionKeys = sortKeys.subList(0, window.partitionColumns().size());
        }

        Batch selectRows(Batch rows) {
            if (rows.rowCount() == 0) {
                return rows;
            }
            IntPredicate continuesPartition = createEqualityTest(rows, partitionKeys);
            IntPredicate isPeer = createEqualityTest(rows, sortKeys);
            int[] selected = new int[rows.rowCount()];
            int count = 0;
            for (int row = 0; row < selected.length; row++) {
                rowNumber = continuesPartition.test(row) ? rowNumber + 1 : 1;
                if (limit.ranking == Ranking.ROW_NUMBER || !isPeer.test(row)) {
                    rank = limit.ranking == Ranking.DENSE_RANK && rowNumber > 1 ? rank + 1 : rowNumber;
                }
                if (rank <= limit.maxRank) {
                    selected[count++] = row;
                }
            }
            previousRow = rows.slice(rows.rowCount() - 1, rows.rowCount());
            return count == selected.length ? rows : rows.select(selected, count);
        }

        /** Returns whether a row equals its predecessor by {@code keys}. */
        private IntPredicate createEqualityTest(Batch rows, List<SortKey> keys) {
            boolean isFirstEqual = previousRow != null
                    && RowComparator.create(previousRow, rows, keys).compareRows(0, 0) == 0;
            RowComparator comparator = RowComparator.create(rows, rows, keys);
            return row -> row == 0 ? isFirstEqual : comparator.compareRows(row - 1, row) == 0;
        }
    }
}
