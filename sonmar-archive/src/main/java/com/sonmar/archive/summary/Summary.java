package com.sonmar.archive.summary;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.IntegerRange;
import com.sonmar.common.schema.DeclaredSummary;
import com.sonmar.common.schema.SummaryDefinition;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The aggregate states of a snapshot's rows, by time bucket and dimensions. Several cells may have the same bucket and dimensions.
 *
 * @param declared whether it exists for a materialized view, and not because queries demanded it
 * @param times the cells hold exactly the rows with these times, apart from {@link SummaryIndex#changedDays}; ascending
 * @param grains the same states in buckets of ascending length, each a multiple of the previous one
 */
public record Summary(SummaryDefinition definition, boolean declared, List<IntegerRange> times, List<Grain> grains) {
    /**
     * The cells for buckets of {@code bucketMicros} from 1970 on. A cell's time is the start of its bucket.
     *
     * @param files those that may still be merged; each other file is in exactly one of {@code pages}
     */
    public record Grain(long bucketMicros, List<ArchiveFile> files, List<Page> pages) {
        /** Returns bounds of the cells' times, one for each file and page. */
        public Stream<IntegerRange> listBounds() {
            return Stream.concat(
                    files.stream().map(ArchiveFile::sortRange), pages.stream().map(Page::times));
        }

        public Totals computeTotals() {
            return pages.stream().map(Page::totals).reduce(Totals.ofFiles(files), Totals::add);
        }

        public Grain replaceFiles(Collection<ArchiveFile> removed, List<ArchiveFile> added) {
            return new Grain(bucketMicros, replaceElements(files, removed, added), pages);
        }

        public Grain replacePages(Collection<Page> removed, List<Page> added) {
            return new Grain(bucketMicros, files, replaceElements(pages, removed, added));
        }

        private static <T> List<T> replaceElements(List<T> elements, Collection<T> removed, List<T> added) {
            Set<T> removedSet = Set.copyOf(removed);
            return Stream.concat(elements.stream().filter(element -> !removedSet.contains(element)), added.stream())
                    .toList();
        }
    }

    /** An object that lists files of old times, so that a commit need not write their names again. */
    public record Page(String location, IntegerRange times, Totals totals) {}

    public record Totals(long fileCount, long cellCount, long sizeInBytes) {
        public static final Totals NONE = new Totals(0, 0, 0);

        public static Totals ofFiles(List<ArchiveFile> files) {
            return files.stream()
                    .map(file -> new Totals(1, file.rowCount(), file.sizeInBytes()))
                    .reduce(NONE, Totals::add);
        }

        public Totals add(Totals other) {
            return new Totals(
                    fileCount + other.fileCount, cellCount + other.cellCount, sizeInBytes + other.sizeInBytes);
        }
    }

    public static Summary createEmpty(SummaryDefinition definition, boolean declared, Stream<Long> bucketLengths) {
        return new Summary(
                definition,
                declared,
                List.of(),
                bucketLengths
                        .map(length -> new Grain(length, List.of(), List.of()))
                        .toList());
    }

    /** Returns a summary of the same shape, without cells. */
    public Summary copyShape(boolean isDeclared) {
        return createEmpty(definition, isDeclared, grains.stream().map(Grain::bucketMicros));
    }

    /** Returns whether {@code other} has the same definition and bucket lengths. An index has at most one such summary. */
    public boolean hasSameShape(Summary other) {
        return definition.equals(other.definition) && grains.size() == other.grains.size();
    }

    /** Returns whether the cells determine those of {@code required} in buckets of {@code maxBucketMicros}. */
    public boolean includes(SummaryDefinition required, long maxBucketMicros) {
        return definition.includes(required) && grains.getFirst().bucketMicros <= maxBucketMicros;
    }

    public boolean serves(DeclaredSummary declaration) {
        return declared && includes(declaration.definition(), declaration.maxBucketMicros());
    }

    public Summary withCells(List<IntegerRange> newTimes, List<Grain> newGrains) {
        return new Summary(definition, declared, newTimes, newGrains);
    }

    public Totals computeTotals() {
        return grains.stream().map(Grain::computeTotals).reduce(Totals.NONE, Totals::add);
    }
}
