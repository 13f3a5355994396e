package com.sonmar.archive;

import com.sonmar.common.batch.Batch;

/** Consecutive rows of a file, deleted ones included, from the file row number {@code firstRow}. */
public record FileBatch(Batch batch, int firstRow) {}
