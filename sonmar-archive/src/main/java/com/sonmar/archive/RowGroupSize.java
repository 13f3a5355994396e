package com.sonmar.archive;

/**
 * The size of some columns of a row group.
 *
 * @param pageBytes what a reader holds on the heap: the chunks as they are stored, and their decompressed pages
 * @param decodedBytes an estimate for the vectors of all rows, in which a dictionary's entries count once
 */
public record RowGroupSize(long pageBytes, long decodedBytes) {}
