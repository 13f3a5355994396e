package com.sonmar.execution.plan;

/** An input column to order by. */
public record SortKey(int column, boolean descending, boolean nullsFirst) {
    public SortKey withColumn(int newColumn) {
        return new SortKey(newColumn, descending, nullsFirst);
    }
}
