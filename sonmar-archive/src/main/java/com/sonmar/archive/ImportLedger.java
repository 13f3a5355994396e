package com.sonmar.archive;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.sonmar.common.schema.HiddenColumn;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The source files that have been imported into a table.
 *
 * @param copies the digest of the source that an import last skipped at each path, unless a file was imported from it since
 * @param duplicatedDigests the digests of the sources that an import has found at two paths at once. Their {@code copies} outlast a replacement,
 *     so that the other path does not load the replaced rows again.
 * @param erasedEndRow an erasure may have deleted any row whose import row number is below it
 */
public record ImportLedger(
        List<Source> sources, Map<String, String> copies, Set<String> duplicatedDigests, long erasedEndRow) {
    public static final ImportLedger EMPTY = new ImportLedger(List.of());

    public ImportLedger {
        copies = Objects.requireNonNullElse(copies, Map.of());
        duplicatedDigests = Objects.requireNonNullElse(duplicatedDigests, Set.of());
    }

    public ImportLedger(List<Source> sources) {
        this(sources, Map.of(), Set.of(), 0);
    }

    /**
     * An imported file.
     *
     * @param digest the SHA-256 of its bytes and of the column values of its directories, in hexadecimal
     * @param firstImportRow the table-wide import row number of its first row
     * @param origin null in an entry of a version that did not record it
     */
    public record Source(
            String digest,
            String path,
            long firstImportRow,
            long rowCount,
            @Nullable Origin origin) {
        public Source(String digest, String path, long firstImportRow, long rowCount) {
            this(digest, path, firstImportRow, rowCount, null);
        }

        public String toGivenPath() {
            return origin == null ? path : origin.givenPath();
        }
    }

    /**
     * What identifies a file whatever the table's columns are.
     *
     * @param byteDigest the SHA-256 of its bytes alone, in hexadecimal
     * @param givenPath its absolute path, in which symbolic links are not resolved
     * @param directoryNames the names of the {@code name=value} directories of {@code givenPath} that supplied a column
     * @param columnDigest identifies the IDs of the table columns that its own columns supplied; null if that was not recorded
     */
    public record Origin(
            String byteDigest,
            String givenPath,
            List<String> directoryNames,
            @Nullable String columnDigest) {}

    /** New entries of {@link ImportLedger#copies} and {@link ImportLedger#duplicatedDigests}. */
    public record Copies(Map<String, String> digestsByPath, Set<String> duplicatedDigests) {
        public static final Copies NONE = new Copies(Map.of(), Set.of());
    }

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

    /** Returns whether rows of {@code source} may be missing on purpose, so that no import may restore them. */
    public boolean mayHaveErasedRows(Source source) {
        return source.firstImportRow() < erasedEndRow;
    }

    ImportLedger withErasure() {
        return new ImportLedger(sources, copies, duplicatedDigests, Math.max(erasedEndRow, findNextImportRow()));
    }

    ImportLedger withImport(SnapshotChange.Import change) {
        List<Source> newSources = Stream.concat(
                        withoutSources(change.replacedSources()).sources.stream(), change.sources().stream())
                .toList();
        Map<String, String> newCopies = new TreeMap<>(copies);
        for (Source source : change.sources()) {
            newCopies.remove(source.path());
            newCopies.remove(source.toGivenPath());
        }
        newCopies.putAll(change.copies().digestsByPath());
        Set<String> digests = newSources.stream().map(Source::digest).collect(Collectors.toCollection(HashSet::new));
        Set<String> newDuplicatedDigests = new TreeSet<>(duplicatedDigests);
        newDuplicatedDigests.addAll(change.copies().duplicatedDigests());
        newCopies.values().removeIf(digest -> !digests.contains(digest) && !newDuplicatedDigests.contains(digest));
        digests.addAll(newCopies.values());
        newDuplicatedDigests.retainAll(digests);
        return new ImportLedger(newSources, newCopies, newDuplicatedDigests, erasedEndRow);
    }

    ImportLedger withoutSources(Set<Source> removedSources) {
        return new ImportLedger(
                sources.stream()
                        .filter(source -> !removedSources.contains(source))
                        .toList(),
                copies,
                duplicatedDigests,
                erasedEndRow);
    }
}
