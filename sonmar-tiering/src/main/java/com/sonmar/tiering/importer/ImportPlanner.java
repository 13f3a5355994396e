package com.sonmar.tiering.importer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.sonmar.archive.ImportLedger;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Compares the files of one import with a table's import ledger, and with the rows that the table still has. */
final class ImportPlanner {
    private final TableDefinition table;
    private final ImportLedger ledger;
    private final Consumer<String> progress;
    private final Map<String, ImportLedger.Source> sourcesByDigest;
    private final ListMultimap<Path, ImportLedger.Source> sourcesByPath;

    /** A link in a given path may point to another directory by now. */
    private final ListMultimap<Path, ImportLedger.Source> sourcesByGivenPath;

    private final ImportPlan plan =
            new ImportPlan(new ArrayList<>(), new HashSet<>(), new ArrayList<>(), new HashMap<>());

    /** The files whose content is in the ledger. */
    private final Map<ImportLedger.Source, SourceFile> knownFiles = new LinkedHashMap<>();

    private final Map<SourceFile, ImportLedger.Source> sourcesByFile = new HashMap<>();

    /** Plans to load each of {@code files} whose content is new, once. */
    ImportPlanner(
            TableDefinition table,
            ImportLedger ledger,
            List<SourceFile> files,
            ChangedFilePolicy policy,
            Consumer<String> progress) {
        this.table = table;
        this.ledger = ledger;
        this.progress = progress;
        sourcesByDigest = Maps.uniqueIndex(ledger.sources(), ImportLedger.Source::digest);
        sourcesByPath =
                Multimaps.index(ledger.sources(), source -> SourcePaths.toCanonicalPath(Path.of(source.path())));
        sourcesByGivenPath = Multimaps.index(ledger.sources(), source -> Path.of(source.toGivenPath()));
        planNewFiles(files);
        if (policy != ChangedFilePolicy.APPEND) {
            planChangedFiles(files, policy);
        }
    }

    ImportPlan getPlan() {
        return plan;
    }

    /**
     * Plans to load a known file again if the table lacks one of its rows that the retention admits.
     *
     * @param firstRetainedTime absent if the table has no retention
     * @param acceptsImports false for a keyed table with a logged write, which may have superseded any row
     */
    void planIncompleteFiles(ImportedRows rows, OptionalLong firstRetainedTime, boolean acceptsImports) {
        if (knownFiles.isEmpty() || table.timeColumn() == null || !rows.mayLackRows(ledger)) {
            return;
        }
        Roaring64NavigableMap liveRows = rows.readLiveImportRows(knownFiles.keySet());
        knownFiles.forEach((source, file) -> {
            long missingRowCount = source.rowCount()
                    - countRowsBelow(liveRows, source.firstImportRow() + source.rowCount())
                    + countRowsBelow(liveRows, source.firstImportRow());
            if (missingRowCount == 0) {
                return;
            }
            long expiredRowCount = firstRetainedTime.isEmpty()
                    ? 0
                    : countExpiredRows(
                            file,
                            firstRetainedTime.getAsLong(),
                            row -> !liveRows.contains(source.firstImportRow() + row));
            progress.accept("%s was imported before, and %,d of its %,d rows have since been %s"
                    .formatted(
                            file.getPath(),
                            missingRowCount,
                            source.rowCount(),
                            acceptsImports ? "removed by retention" : "updated, deleted or removed by retention"));
            if (acceptsImports && missingRowCount > expiredRowCount) {
                file.getIdentity().adoptEntry(source);
                plan.files().add(file);
                plan.replacedSources().add(source);
            } else if (expiredRowCount > 0) {
                plan.expiredFiles().add(file);
            }
        });
    }

    private void planNewFiles(List<SourceFile> files) {
        ListMultimap<String, ImportLedger.Source> sourcesByBytes = Multimaps.index(
                ledger.sources(),
                source -> source.origin() == null
                        ? toSizeKey(source.rowCount(), Path.of(source.path()))
                        : source.origin().byteDigest());
        Map<String, String> pathsByDigest = new HashMap<>();
        for (SourceFile file : files) {
            Optional<ImportLedger.Source> source = Optional.ofNullable(sourcesByDigest.get(file.getDigest()))
                    .or(() -> Stream.of(
                                    file.getIdentity().getOrigin().byteDigest(),
                                    toSizeKey(file.getRowCount(), file.getPath()))
                            .flatMap(key -> sourcesByBytes.get(key).stream())
                            .filter(file.getIdentity()::matchesEarlierSchema)
                            .findFirst());
            String path = file.getCanonicalPath().toString();
            String earlierPath =
                    source.isPresent() ? source.get().path() : pathsByDigest.putIfAbsent(file.getDigest(), path);
            if (earlierPath == null) {
                plan.files().add(file);
            } else if (file.getRowCount() > 0) {
                planCopy(file, source.map(ImportLedger.Source::digest).orElse(file.getDigest()));
                if (!earlierPath.equals(path)) {
                    progress.accept("Skipping %s, which has the same content as %s".formatted(path, earlierPath));
                }
            }
            source.ifPresent(known -> {
                knownFiles.putIfAbsent(known, file);
                sourcesByFile.put(file, known);
            });
        }
    }

    /** Records where a skipped file is, so that a later change at that path is recognized. */
    private void planCopy(SourceFile file, String digest) {
        for (Path path : List.of(file.getCanonicalPath(), file.getGivenPath())) {
            List<ImportLedger.Source> versions = listVersions(path, path);
            if (versions.isEmpty() || !versions.getLast().digest().equals(digest)) {
                plan.copies().put(path.toString(), digest);
            }
        }
    }

    /** Returns the sources that imports have found at either path. The last one is the newest. */
    private List<ImportLedger.Source> listVersions(Path canonicalPath, Path givenPath) {
        return Stream.concat(
                        Stream.concat(
                                        sourcesByPath.get(canonicalPath).stream(),
                                        sourcesByGivenPath.get(givenPath).stream())
                                .sorted(Comparator.comparingLong(ImportLedger.Source::firstImportRow)),
                        Stream.of(canonicalPath, givenPath)
                                .flatMap(path ->
                                        Stream.ofNullable(ledger.copies().get(path.toString())))
                                .map(digest -> requireNonNull(sourcesByDigest.get(digest))))
                .toList();
    }

    /** Narrows the candidates among the ledger entries that have no digest of their bytes alone. */
    private static String toSizeKey(long rowCount, Path path) {
        return rowCount + "/" + path.getFileName();
    }

    /** A source whose content this import has under another path was renamed, and not changed. */
    private void planChangedFiles(List<SourceFile> files, ChangedFilePolicy policy) {
        for (SourceFile file : files) {
            List<ImportLedger.Source> versions = listVersions(file.getCanonicalPath(), file.getGivenPath());
            if (versions.isEmpty()
                    || knownFiles.containsKey(versions.getLast())
                    || versions.contains(sourcesByFile.get(file))
                    || wasCopyOfUnchangedFile(file, versions.getLast())) {
                continue;
            }
            if (policy == ChangedFilePolicy.REFUSE) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "%s has changed since %d rows were imported from it into table \"%s\"; use --changed-files=replace to replace those rows, or --changed-files=append to keep them",
                        file.getPath(), versions.getLast().rowCount(), table.name());
            }
            progress.accept("Replacing the earlier version of " + file.getPath());
            plan.replacedSources().add(versions.getLast());
        }
    }

    /** Distinguishes a skipped copy from a rename, also if this import does not list the original. */
    private boolean wasCopyOfUnchangedFile(SourceFile file, ImportLedger.Source source) {
        Path path = file.getCanonicalPath();
        return source.digest().equals(ledger.copies().get(path.toString()))
                && !sourcesByGivenPath.containsEntry(file.getGivenPath(), source)
                && Stream.concat(
                                Stream.of(source.path()),
                                Maps.filterValues(ledger.copies(), source.digest()::equals).keySet().stream())
                        .map(Path::of)
                        .filter(Files::isRegularFile)
                        .anyMatch(other ->
                                !SourcePaths.toCanonicalPath(other).equals(path) && mayHaveContent(other, source));
    }

    /** A source without an origin has no digest of its bytes alone, so its rows are kept. */
    private static boolean mayHaveContent(Path path, ImportLedger.Source source) {
        ImportLedger.Origin origin = source.origin();
        try {
            return origin == null
                    || MoreFiles.asByteSource(path)
                            .hash(Hashing.sha256())
                            .toString()
                            .equals(origin.byteDigest());
        } catch (IOException e) {
            throw SqlState.SYSTEM_ERROR.toException("cannot compare %s with its imported version: %s", path, e);
        }
    }

    private long countExpiredRows(SourceFile file, long firstRetainedTime, LongPredicate isMissingRow) {
        LongAdder expiredRowCount = new LongAdder();
        List<Integer> columns = List.of(requireNonNull(table.timeColumn()));
        file.getRowGroups()
                .forEach(rowGroup -> file.readRowGroup(rowGroup, columns, (batch, firstRow) -> {
                    LongVector times = (LongVector) batch.getColumn(0);
                    expiredRowCount.add(IntStream.range(0, batch.rowCount())
                            .filter(row -> !times.isNull(row)
                                    && times.values()[row] < firstRetainedTime
                                    && isMissingRow.test(firstRow + row))
                            .count());
                }));
        return expiredRowCount.sum();
    }

    private static long countRowsBelow(Roaring64NavigableMap importRows, long endRow) {
        return endRow == 0 ? 0 : importRows.rankLong(endRow - 1);
    }
}
