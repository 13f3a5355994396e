package com.sonmar.archive;

import com.google.common.collect.Lists;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.memory.HeapLimit;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads, writes and caches the objects that list the cell files of summaries. Methods block and are thread-safe. */
public final class SummaryStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(SummaryStore.class);

    /** The heap that a decoded file or page takes. */
    private static final long ENTRY_BYTES = 400;

    private final ObjectStore store;
    private final LruCache<String, SummaryIndex> indexes = new LruCache<>(
            HeapLimit.SUMMARY_INDEXES,
            index -> ENTRY_BYTES
                    * (1 + index.listGrains().flatMap(Summary.Grain::listBounds).count()));
    private final LruCache<String, PageContent> pages =
            new LruCache<>(HeapLimit.SUMMARY_PAGES, page -> ENTRY_BYTES * page.files.size());

    private record PageContent(List<ArchiveFile> files) {}

    SummaryStore(ObjectStore store) {
        this.store = store;
    }

    /** Returns the files that {@code selectedPages} list. It throws if a page is damaged. */
    public List<ArchiveFile> loadFiles(List<Summary.Page> selectedPages) {
        return Lists.partition(selectedPages, Manifests.PARALLELISM).stream()
                .flatMap(batch -> batch.stream().map(this::loadPage).toList().stream())
                .flatMap(load -> Futures.getResult(load).files.stream())
                .toList();
    }

    /** Writes a page of {@code files}, which is not empty. */
    public Summary.Page writePage(ObjectLocations locations, List<ArchiveFile> files) {
        String location = locations.createLocation(".cells.json");
        JsonFiles.write(store, location, new PageContent(files));
        return new Summary.Page(
                location,
                files.stream().map(ArchiveFile::sortRange).reduce(IntegerRange.EMPTY, IntegerRange::merge),
                Summary.Totals.ofFiles(files));
    }

    /** Summaries are recomputable, so a damaged index, or one with states of another version, counts as empty. */
    SummaryIndex loadIndex(String location) {
        return Futures.getResult(indexes.loadValue(
                location,
                () -> readUnlessDamaged(() -> JsonFiles.read(store, location, SummaryIndex.class))
                        .filter(index -> index.stateVersion() == SummaryIndex.STATE_VERSION)
                        .orElse(SummaryIndex.EMPTY)));
    }

    String writeIndex(ObjectLocations locations, SummaryIndex index) {
        String location = locations.createLocation(".summaries.json");
        JsonFiles.write(store, location, index);
        return location;
    }

    /** Returns the locations of the files of {@code index}, and of the pages that {@code isIncluded} accepts with their files. */
    Set<String> listLocations(SummaryIndex index, Predicate<String> isIncluded) {
        Set<String> locations = new HashSet<>();
        for (Summary.Grain grain : index.listGrains().toList()) {
            grain.files().forEach(file -> locations.add(file.path()));
            for (Summary.Page page : grain.pages()) {
                if (isIncluded.test(page.location())) {
                    locations.add(page.location());
                    readUnlessDamaged(() -> loadFiles(List.of(page)))
                            .ifPresent(files -> files.forEach(file -> locations.add(file.path())));
                }
            }
        }
        return locations;
    }

    private Future<PageContent> loadPage(Summary.Page page) {
        return pages.loadValue(page.location(), () -> JsonFiles.read(store, page.location(), PageContent.class));
    }

    private static <T> Optional<T> readUnlessDamaged(Supplier<T> reader) {
        try {
            return Optional.of(reader.get());
        } catch (SonmarException e) {
            if (!ObjectStore.isDamage(e)) {
                throw e;
            }
            LOGGER.warn("Ignoring a damaged list of summary files: {}", e.getMessage());
            return Optional.empty();
        }
    }
}
