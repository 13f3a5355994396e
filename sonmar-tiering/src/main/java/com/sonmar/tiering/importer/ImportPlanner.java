package com.sonmar.tiering.importer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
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
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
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

    private final ListMultimap<String, String> copyPathsByDigest;

    private final ImportPlan plan = new ImportPlan(
            new ArrayList<>(),
            new HashSet<>(),
            new HashSet<>(),
            new ArrayList<>(),
            new ImportLedger.Copies(new HashMap<>(), new HashSet<>()));

    /** The files whose content is in the ledger. */
    private final Map<ImportLedger.Source, SourceFile> knownFiles = new LinkedHashMap<>();

    private final Map<SourceFile, ImportLedger.Source> sourcesByFile = new HashMap<>();
    private final Set<SourceFile> replacingFiles = new HashSet<>();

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
        copyPathsByDigest = Multimaps.index(
                ledger.copies().keySet(), path -> requireNonNull(ledger.copies().get(path)));
        planNewFiles(files, policy);
        if (policy != ChangedFilePolicy.APPEND) {
            planChangedFiles(files, policy);
            checkNoSecondCorrection(files);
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
            long missingRowCount = ImportedRows.countMissingRows(liveRows, source);
            if (missingRowCount == 0) {
                return;
            }
            boolean isReloadable = acceptsImports && !ledger.mayHaveErasedRows(source);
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
                            isReloadable ? "removed by retention" : "updated, deleted or removed by retention"));
            if (isReloadable && missingRowCount > expiredRowCount) {
                if (!file.getIdentity().suppliesColumnsOf(source) || rows.hasValues(source, file.listNullColumns())) {
                    throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                            "cannot reload the expired rows of %s, because its columns or directories no longer match the columns of table \"%s\" that they supplied; restore the names of those columns, or omit the file",
                            file.getPath(), table.name());
                }
                file.getIdentity().adoptEntry(source);
                plan.files().add(file);
                plan.replacedSources().add(source);
                plan.reloadedSources().add(source);
            } else if (expiredRowCount > 0) {
                plan.expiredFiles().add(file);
            }
        });
    }

    private void planNewFiles(List<SourceFile> files, ChangedFilePolicy policy) {
        ListMultimap<String, ImportLedger.Source> sourcesByBytes = Multimaps.index(
                ledger.sources(),
                source -> source.origin() == null
                        ? toSizeKey(source.rowCount(), Path.of(source.path()))
                        : source.origin().byteDigest());
        Map<String, String> pathsByDigest = new HashMap<>();
        for (SourceFile file : files) {
            Optional<ImportLedger.Source> source = findUnchangedVersion(file)
                    .or(() -> Optional.ofNullable(sourcesByDigest.get(file.getDigest())))
                    .or(() -> Stream.of(
                                    file.getIdentity().getOrigin().byteDigest(),
                                    toSizeKey(file.getRowCount(), file.getPath()))
                            .flatMap(key -> sourcesByBytes.get(key).stream())
                            .filter(file.getIdentity()::matchesEarlierSchema)
                            .findFirst());
            String path = file.getCanonicalPath().toString();
            if (source.isEmpty() && policy != ChangedFilePolicy.APPEND && wasReplaced(file)) {
                progress.accept("Skipping " + path
                        + ", whose rows a corrected copy has replaced; --changed-files=append loads it again");
                continue;
            }
            String earlierPath =
                    source.isPresent() ? source.get().path() : pathsByDigest.putIfAbsent(file.getDigest(), path);
            if (earlierPath == null) {
                plan.files().add(file);
                if (file.getRowCount() > 0 && !file.getRealPath().equals(file.getCanonicalPath())) {
                    plan.copies().digestsByPath().put(file.getRealPath().toString(), file.getDigest());
                }
            } else if (file.getRowCount() > 0) {
                String digest = source.map(ImportLedger.Source::digest).orElse(file.getDigest());
                if (planCopy(file, digest)
                        && source.map(known -> hasOtherFile(file, known)).orElse(true)) {
                    plan.copies().duplicatedDigests().add(digest);
                }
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

    private boolean wasReplaced(SourceFile file) {
        return file.getDigest()
                        .equals(ledger.copies().get(file.getCanonicalPath().toString()))
                && listVersions(file).isEmpty();
    }

    /** After DROP COLUMN, the digest of an unchanged file may be that of another source. */
    private Optional<ImportLedger.Source> findUnchangedVersion(SourceFile file) {
        List<ImportLedger.Source> versions = listVersions(file).reversed();
        return versions.stream()
                .filter(source -> source.digest().equals(file.getDigest()))
                .findFirst()
                .or(() -> versions.stream()
                        .filter(file.getIdentity()::matchesEarlierSchema)
                        .findFirst());
    }

    /** Records where a skipped file is, so that a later change at that path is recognized. Returns whether the ledger lacks a path of it. */
    private boolean planCopy(SourceFile file, String digest) {
        boolean hasNewPath = false;
        for (Path path : List.of(file.getRealPath(), file.getCanonicalPath(), file.getGivenPath())) {
            List<ImportLedger.Source> versions = listVersions(List.of(path), path);
            if (versions.isEmpty() || !versions.getLast().digest().equals(digest)) {
                plan.copies().digestsByPath().put(path.toString(), digest);
                hasNewPath = true;
            }
        }
        return hasNewPath;
    }

    /** Distinguishes a copy from a rename: returns whether a file other than {@code file} has the content of {@code source} too. */
    private boolean hasOtherFile(SourceFile file, ImportLedger.Source source) {
        return knownFiles.containsKey(source)
                || streamPaths(source)
                        .map(Path::of)
                        .filter(Files::isRegularFile)
                        .anyMatch(other -> !SourcePaths.toCanonicalPath(other).equals(file.getCanonicalPath())
                                && hasContent(other, file));
    }

    private List<ImportLedger.Source> listVersions(SourceFile file) {
        return listVersions(List.of(file.getRealPath(), file.getCanonicalPath()), file.getGivenPath());
    }

    /** Returns the sources that imports have found at any of the paths. The last one is the newest. */
    private List<ImportLedger.Source> listVersions(List<Path> resolvedPaths, Path givenPath) {
        return Stream.concat(
                        Stream.concat(
                                        resolvedPaths.stream().flatMap(path -> sourcesByPath.get(path).stream()),
                                        sourcesByGivenPath.get(givenPath).stream())
                                .sorted(Comparator.comparingLong(ImportLedger.Source::firstImportRow)),
                        Stream.concat(resolvedPaths.stream(), Stream.of(givenPath))
                                .flatMap(path ->
                                        Stream.ofNullable(ledger.copies().get(path.toString())))
                                .flatMap(digest -> Stream.ofNullable(sourcesByDigest.get(digest))))
                .toList();
    }

    /** Narrows the candidates among the ledger entries that have no digest of their bytes alone. */
    private static String toSizeKey(long rowCount, Path path) {
        return rowCount + "/" + path.getFileName();
    }

    /** The ledger does not record which source has replaced a path's rows, so new content there would add to that source's rows. */
    private void checkNoSecondCorrection(List<SourceFile> files) {
        Set<String> correctionDigests = files.stream()
                .filter(file -> replacingFiles.contains(file)
                        || (!listVersions(file).isEmpty() && !isLastVersionReplaced(file)))
                .map(SourceFile::getDigest)
                .collect(Collectors.toSet());
        for (SourceFile file : plan.files()) {
            if (isLastVersionReplaced(file) && !correctionDigests.contains(file.getDigest())) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "%s has changed since a corrected copy replaced its rows in table \"%s\"; correct that copy and use --changed-files=replace to replace its rows, or use --changed-files=append to keep them",
                        file.getPath(), table.name());
            }
        }
    }

    /** The path of a switched link counts only if its former target may be a copy that has not been corrected itself. */
    private boolean isLastVersionReplaced(SourceFile file) {
        return findReplacedDigest(file.getRealPath()).isPresent()
                || (listVersions(file).isEmpty()
                        && Stream.of(file.getCanonicalPath(), file.getGivenPath())
                                .flatMap(path -> findReplacedDigest(path).stream())
                                .flatMap(digest -> resolveOtherPaths(copyPathsByDigest.get(digest).stream(), file))
                                .anyMatch(path ->
                                        listVersions(List.of(path), path).isEmpty()));
    }

    private Optional<String> findReplacedDigest(Path path) {
        return Optional.ofNullable(ledger.copies().get(path.toString()))
                .filter(digest -> !sourcesByDigest.containsKey(digest));
    }

    /** A source whose content this import has under another path was renamed, and not changed. */
    private void planChangedFiles(List<SourceFile> files, ChangedFilePolicy policy) {
        Set<Path> listedPaths = files.stream().map(SourceFile::getRealPath).collect(Collectors.toSet());
        for (SourceFile file : files) {
            List<ImportLedger.Source> versions = listVersions(file);
            if (policy != ChangedFilePolicy.REFUSE) {
                checkLastVersionKnown(file);
            }
            if (versions.isEmpty() || (versions.contains(sourcesByFile.get(file)) && !wasRestored(file))) {
                continue;
            }
            ImportLedger.Source version = findLastVersion(file, versions);
            boolean isCopy = wasCopy(file, version);
            if (isCopy && policy == ChangedFilePolicy.REPLACE_ORIGINAL) {
                if (knownFiles.containsKey(version) && wasLinkToListedFile(file, version, listedPaths)) {
                    continue;
                }
                knownFiles.remove(version);
                plan.copies().digestsByPath().putIfAbsent(version.path(), version.digest());
            } else if (knownFiles.containsKey(version)) {
                continue;
            } else if (isCopy) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "%s has changed since it was skipped as a copy of %s, whose %d rows are in table \"%s\"; use --changed-files=replace-original to replace those rows, or --changed-files=append to keep them",
                        file.getPath(), version.path(), version.rowCount(), table.name());
            }
            if (policy == ChangedFilePolicy.REFUSE) {
                throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                        "%s has changed since %d rows were imported from it into table \"%s\"; use --changed-files=replace to replace those rows, or --changed-files=append to keep them",
                        file.getPath(), version.rowCount(), table.name());
            }
            progress.accept("Replacing the earlier version of " + file.getPath());
            plan.replacedSources().add(version);
            replacingFiles.add(file);
        }
    }

    /** An entry without an origin does not show whether an earlier version has overwritten its file, or a link has returned to one. */
    private void checkLastVersionKnown(SourceFile file) {
        List<ImportLedger.Source> versions = listVersions(List.of(file.getRealPath()), file.getRealPath());
        if (versions.contains(sourcesByFile.get(file))
                && versions.getLast().origin() == null
                && !versions.getLast().equals(sourcesByFile.get(file))
                && !knownFiles.containsKey(versions.getLast())) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "%s has the content of an earlier version, and table \"%s\" also has %d rows of a later one, whose ledger entry does not show that it was the same file; DELETE those rows if they are outdated, and import without --changed-files",
                    file.getPath(), table.name(), versions.getLast().rowCount());
        }
    }

    /** Returns whether an earlier version has overwritten the last one. A link that returns to a former target overwrites nothing. */
    private boolean wasRestored(SourceFile file) {
        List<ImportLedger.Source> versions = listVersions(List.of(file.getRealPath()), file.getRealPath());
        return versions.contains(sourcesByFile.get(file))
                && versions.getLast().origin() instanceof ImportLedger.Origin last
                && !last.byteDigest().equals(file.getIdentity().getOrigin().byteDigest());
    }

    /**
     * Returns whether the path of {@code file} had {@code version} only through a link to its original or to another listed file. The
     * ledger does not record a link's target, so this throws if an unlisted path may have been it, unless the original's path shows that.
     */
    private boolean wasLinkToListedFile(SourceFile file, ImportLedger.Source version, Set<Path> listedPaths) {
        if (listVersions(List.of(file.getRealPath()), file.getRealPath()).contains(version)) {
            return false;
        }
        Path original = resolvePath(Path.of(version.path()));
        List<Path> unlistedCopies = resolveOtherPaths(copyPathsByDigest.get(version.digest()).stream(), file)
                .filter(path -> !path.equals(original) && !listedPaths.contains(path))
                .toList();
        if (unlistedCopies.isEmpty()) {
            return true;
        }
        // The former target, if the original was imported through the same directory link.
        Path formerTarget = resolvePath(Path.of(version.path())
                .resolve(Path.of(version.toGivenPath()).relativize(file.getGivenPath()))
                .normalize());
        if (unlistedCopies.contains(formerTarget) && Files.exists(formerTarget)) {
            return false;
        }
        throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                "%s names another file now, and may have been a link to the unchanged %s or to its copy %s; import it without the unchanged file to replace that file's %d rows in table \"%s\", or use --changed-files=replace to keep them",
                file.getPath(),
                requireNonNull(knownFiles.get(version)).getPath(),
                unlistedCopies.getFirst(),
                version.rowCount(),
                table.name());
    }

    private Stream<String> streamPaths(ImportLedger.Source source) {
        return Stream.concat(Stream.of(source.path()), copyPathsByDigest.get(source.digest()).stream());
    }

    /**
     * A version of a link's target takes precedence over one of its former target. Partitions that link to one file have a source
     * each, and share a real path after DROP COLUMN.
     */
    private ImportLedger.Source findLastVersion(SourceFile file, List<ImportLedger.Source> versions) {
        ImportLedger.Source lastVersion =
                Iterables.getLast(listVersions(List.of(file.getRealPath()), file.getRealPath()), versions.getLast());
        ImportLedger.Origin last = lastVersion.origin();
        return Stream.of(sourcesByGivenPath.get(file.getGivenPath()), sourcesByPath.get(file.getCanonicalPath()))
                .flatMap(sources -> sources.reversed().stream())
                .filter(source -> last != null
                        && source.origin() instanceof ImportLedger.Origin origin
                        && origin.byteDigest().equals(last.byteDigest()))
                .findFirst()
                .orElse(lastVersion);
    }

    private boolean wasCopy(SourceFile file, ImportLedger.Source source) {
        return ledger.duplicatedDigests().contains(source.digest())
                && !sourcesByPath.containsEntry(file.getCanonicalPath(), source)
                && !sourcesByGivenPath.containsEntry(file.getGivenPath(), source)
                && !resolvePath(Path.of(source.path())).equals(file.getRealPath());
    }

    private static Stream<Path> resolveOtherPaths(Stream<String> paths, SourceFile file) {
        return paths.map(path -> resolvePath(Path.of(path))).filter(path -> !path.equals(file.getRealPath()));
    }

    /** Returns the real path, or {@code path} itself if it no longer exists. */
    private static Path resolvePath(Path path) {
        try {
            return Files.exists(path) ? path.toRealPath() : path;
        } catch (IOException e) {
            throw SourcePaths.toReadError(path, e);
        }
    }

    private static boolean hasContent(Path path, SourceFile file) {
        try {
            return MoreFiles.asByteSource(path)
                    .hash(Hashing.sha256())
                    .toString()
                    .equals(file.getIdentity().getOrigin().byteDigest());
        } catch (IOException e) {
            throw SourcePaths.toReadError(path, e);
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
}
