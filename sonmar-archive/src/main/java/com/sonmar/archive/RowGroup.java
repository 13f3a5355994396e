package com.sonmar.archive;

/**
 * A range of a file's rows that can be read by itself.
 *
 * @param firstRow the file row number of its first row
 * @param minTime a lower bound of the non-null values of the time column; Long.MIN_VALUE if there are none
 * @param maxTime an inclusive upper bound of those values; Long.MAX_VALUE if the time of some row is null or absent
 */
public record RowGroup(int index, int firstRow, int rowCount, long minTime, long maxTime) {}
