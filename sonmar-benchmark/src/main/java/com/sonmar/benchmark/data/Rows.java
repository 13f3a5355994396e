package com.sonmar.benchmark.data;

import java.util.BitSet;
import java.util.List;

/** A buffer of rows of one table, as columns. */
public final class Rows {
    private final Table table;
    private final long[][] columns = new long[Field.values().length][0];
    private final BitSet deletes = new BitSet();
    private int rowCount;

    public Rows(Table table, int capacity) {
        this.table = table;
        table.getFields().forEach(field -> columns[field.ordinal()] = new long[capacity]);
    }

    /** Returns the rows of {@code parts}, which are of one table, in order. */
    public static Rows concatenate(List<Rows> parts) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        Rows result = new Rows(
                parts.getFirst().table,
                parts.stream().mapToInt(Rows::getRowCount).sum());
        for (Rows part : parts) {
            for (Field field : result.table.getFields()) {
                System.arraycopy(part.getColumn(field), 0, result.getColumn(field), result.rowCount, part.rowCount);
            }
            part.deletes.stream().forEach(row -> result.markDelete(result.rowCount + row));
            result.rowCount += part.rowCount;
        }
        return result;
    }

    public Table getTable() {
        return table;
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the backing array, whose first {@link #getRowCount} elements are valid. */
    public long[] getColumn(Field field) {
        return columns[field.ordinal()];
    }

    public boolean isDelete(int row) {
        return deletes.get(row);
    }

    public boolean hasDeletes() {
        return !deletes.isEmpty();
    }

    /** Appends a row and returns its index. */
    int addRow() {
        return rowCount++;
    }

    void setValue(Field field, int row, long value) {
        columns[field.ordinal()][row] = value;
    }

    void markDelete(int row) {
        deletes.set(row);
    }
}
