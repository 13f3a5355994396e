package com.sonmar.archive;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.sonmar.common.schema.HiddenColumn;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The source files that have been imported into a table. */
public record ImportLedger(List<Source> sources) {
    public static final ImportLedger EMPTY = new ImportLedger(List.of());

    /**
     * An imported file.
     *
     * @param digest the SHA-256 of its content, in hexadecimal
     * @param firstImportRow the table-wide import row number of its first row
     */
    public record Source(String digest, String path, long firstImportRow, long rowCount) {}

    /** Returns the row identities that were assigned to {@code sources}. */
    public static RangeSet<Long> getRowIdentities(Collection<Source> sources) {
        return ImmutableRangeSet.unionOf(sources.stream()
                .map(source -> Range.closedOpen(
                        toRowIdentity(source.firstImportRow()),
                        toRowIdentity(source.firstImportRow() + source.rowCount())))
                .toList());
    }

    /** Returns the negative {@link HiddenColumn#ROW_IDENTITY} of an import row number. */
    public static long toRowIdentity(long importRow) {
        return Long.MIN_VALUE + importRow;
    }

    /** Returns the first import row number that no source uses. */
    public long findNextImportRow() {
        return sources.stream()
                .mapToLong(source -> source.firstImportRow() + source.rowCount())
                .max()
                .orElse(0);
    }

    public ImportLedger withSources(List<Source> addedSources) {
        return new ImportLedger(
                Stream.concat(sources.stream(), addedSources.stream()).toList());
    }

    ImportLedger withoutSources(Set<Source> removedSources) {
        return new ImportLedger(sources.stream()
                .filter(source -> !removedSources.contains(source))
                .toList());
    }
}
