package com.sonmar.execution.aggregate;

import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.RowCodes;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import org.jspecify.annotations.Nullable;

/**
 * The group of each row of one batch, as a code for each row and a group for each code. Several codes may have the same group.
 * What one aggregate derives from the codes is kept for the next.
 */
final class RowGroups {
    /** With fewer rows for each code, a loop over the codes costs more than it saves. */
    private static final int MIN_ROWS_PER_CODE = 4;

    private static final int MIN_ROWS_PER_RANGE = 16;

    private final ArrayPool pool = SharedArrays.getPool();
    private final RowCodes codes;

    /** Null if the codes are the groups. */
    private final int @Nullable [] groupsByCode;

    private int @Nullable [] groups;
    private int @Nullable [] sortedRows;
    private @Nullable BatchSums sums;

    /** Receives the rows of one code, which are consecutive in {@code values}. */
    @FunctionalInterface
    interface RangeConsumer {
        void acceptRange(int group, Vector values, int start, int end);
    }

    @FunctionalInterface
    interface SumConsumer {
        void addSum(int group, long count, long sum);
    }

    @FunctionalInterface
    interface PairConsumer {
        void addCount(int group, int valueCode, int count);
    }

    RowGroups(RowCodes codes, int @Nullable [] groupsByCode) {
        this.codes = codes;
        this.groupsByCode = groupsByCode;
        groups = groupsByCode == null ? codes.codes() : null;
    }

    int getRowCount() {
        return codes.rowCount();
    }

    /** Returns the group of each row. */
    int[] getGroups() {
        if (groups == null) {
            groups = pool.takeInts(getRowCount());
            copyGroups(groups);
        }
        return groups;
    }

    void copyGroups(int[] target) {
        if (groupsByCode != null) {
            codes.mapCodes(groupsByCode, target);
        } else if (target != codes.codes()) {
            System.arraycopy(codes.codes(), 0, target, 0, getRowCount());
        }
    }

    /** Returns the groups of the first {@code count} of {@code rows}. */
    RowGroups selectRows(int[] rows, int count) {
        int[] selected = codes.codes();
        if (codes.codeCount() > 1) {
            selected = SharedArrays.getPool().takeInts(count);
            new RowCodes(rows, getRowCount(), count).mapCodes(codes.codes(), selected);
        }
        return new RowGroups(new RowCodes(selected, codes.codeCount(), count), groupsByCode);
    }

    /** Adds each group's number of rows to its element of {@code counts}. */
    void addCounts(long[] counts) {
        if (hasFewCodes(MIN_ROWS_PER_CODE)) {
            for (int code = 0; code < codes.codeCount(); code++) {
                counts[getGroup(code)] += getSums().getCount(code);
            }
            return;
        }
        int[] rowGroups = getGroups();
        for (int row = 0; row < getRowCount(); row++) {
            counts[rowGroups[row]]++;
        }
    }

    /** Counts the rows of each pair of a group and one of {@code valueCodes}. Returns false, and does not, if the pairs are too many. */
    boolean countPairs(RowCodes valueCodes, PairConsumer consumer) {
        if ((long) codes.codeCount() * valueCodes.codeCount() > getRowCount() / MIN_ROWS_PER_CODE) {
            return false;
        }
        RowCodes pairs = codes.combineWith(valueCodes);
        BatchSums counts = new BatchSums(pairs, SharedArrays.getPool());
        for (int pair = 0; pair < pairs.codeCount(); pair++) {
            if (counts.getCount(pair) > 0) {
                consumer.addCount(
                        getGroup(pair / valueCodes.codeCount()), pair % valueCodes.codeCount(), counts.getCount(pair));
            }
        }
        return true;
    }

    /** Returns false, without calling {@code consumer}, if the codes are too many or a value is too large. */
    boolean sumValues(long[] values, SumConsumer consumer) {
        if (!hasFewCodes(MIN_ROWS_PER_CODE) || !(getSums().sumValues(values) instanceof long[] sumsByCode)) {
            return false;
        }
        for (int code = 0; code < codes.codeCount(); code++) {
            int count = getSums().getCount(code);
            if (count > 0) {
                consumer.addSum(getGroup(code), count, sumsByCode[code]);
            }
        }
        return true;
    }

    /** Sorts {@code values} by code. Returns false, without calling {@code consumer}, if the codes are too many. */
    boolean partitionValues(Vector values, RangeConsumer consumer) {
        if (!hasFewCodes(MIN_ROWS_PER_RANGE)) {
            return false;
        }
        if (sortedRows == null && codes.codeCount() > 1) {
            sortedRows = getSums().sortRows();
        }
        Vector sorted = sortedRows == null ? values : values.select(sortedRows, getRowCount(), SharedArrays.getPool());
        int start = 0;
        for (int code = 0; code < codes.codeCount(); code++) {
            int end = start + getSums().getCount(code);
            if (end > start) {
                consumer.acceptRange(getGroup(code), sorted, start, end);
            }
            start = end;
        }
        return true;
    }

    private boolean hasFewCodes(int minRowsPerCode) {
        return getRowCount() > 0 && codes.codeCount() <= getRowCount() / minRowsPerCode;
    }

    private int getGroup(int code) {
        return groupsByCode == null ? code : groupsByCode[code];
    }

    private BatchSums getSums() {
        if (sums == null) {
            sums = new BatchSums(codes, pool);
        }
        return sums;
    }
}
