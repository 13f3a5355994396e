package com.sonmar.archive.erasure;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.LogCoverage;
import java.util.Optional;

/** Rows of an append-only table at one cut. In a later snapshot it selects the same rows, as far as they exist. */
public sealed interface RowSelection permits RowIdentities, TimeSelection {
    long getRowCount();

    /** Returns whether {@code coverage} includes every row. */
    boolean isArchived(LogCoverage coverage);

    /** Returns a range with the time of each row, or nothing if a time is NULL. */
    Optional<IntegerRange> findTimeBounds();

    /** Returns false only if no row has a time from {@code minTime} to {@code maxTime}, inclusive. */
    boolean overlapsTimes(long minTime, long maxTime);

    /** Returns true only if it selects every live row of {@code file}. */
    boolean containsFile(ArchiveFile file);

    /** {@code time} is {@code Long.MIN_VALUE} for NULL. */
    boolean containsRow(long identity, long time);
}
