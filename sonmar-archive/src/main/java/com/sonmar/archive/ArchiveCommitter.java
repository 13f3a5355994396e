package com.sonmar.archive;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableOption;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.CommitOutcome;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
import com.sonmar.metadata.TaskLeases;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits one lease's changes to one table, each with one compare-and-set of the table's pointer.
 *
 * <p>Every attempt rechecks the change against the head, and those checks also reject a change that is already in it.
 * Nothing is deleted here, whatever the outcome: expiry removes the objects that no catalog version refers to.
 */
public final class ArchiveCommitter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveCommitter.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final Archive archive;
    private final CatalogStore catalogStore;
    private final TaskLeases leases;
    private final TaskLease lease;
    private final ObjectLocations locations;

    /** One attempt of the compare-and-set, with the semantics of {@link CatalogStore#commitArchive}. */
    @FunctionalInterface
    public interface PointerWriter {
        CommitOutcome writePointer(
                Predicate<Catalog> precondition, @Nullable ArchivePointer expectedPointer, ArchivePointer newPointer);
    }

    /** Adapts a change to the commits that other writers have made since its base. */
    @FunctionalInterface
    public interface Rebaser {
        /** Returns the change as if it had been computed from {@code head}, or nothing if no part of it is valid there. */
        Optional<SnapshotChange> rebaseChange(TableEntry head);
    }

    public ArchiveCommitter(
            Archive archive, CatalogStore catalogStore, TaskLeases leases, TaskLease lease, ObjectLocations locations) {
        this.leases = leases;
        this.archive = archive;
        this.catalogStore = catalogStore;
        this.lease = lease;
        this.locations = locations;
    }

    /**
     * Commits a change that was computed from {@code base}, and returns a catalog that has it. It throws SQLSTATE 40001
     * if the change does not apply to the head, and 55000 if the lease has ended. Unless the thread is interrupted, no
     * attempt is still in flight when it returns or throws.
     */
    public Catalog commitChange(TableEntry base, SnapshotChange change) {
        return commitChange(base, change, createPointerWriter(base, change));
    }

    /** Like {@link #commitChange(TableEntry, SnapshotChange)}, with the caller's compare-and-set. */
    public Catalog commitChange(TableEntry base, SnapshotChange change, PointerWriter writer) {
        return commitAtHead(
                base,
                head -> {
                    checkApplicable(base, head, change);
                    return change;
                },
                writer);
    }

    /** Like {@link #commitChange(TableEntry, SnapshotChange)}, but on a later snapshot it commits what {@code rebaser} returns. */
    public Catalog commitWithRebase(TableEntry base, SnapshotChange change, Rebaser rebaser) {
        return commitAtHead(
                base,
                head -> {
                    checkEntry(base, head, change);
                    return Objects.equals(base.archive(), head.archive())
                            ? change
                            : rebaser.rebaseChange(head)
                                    .orElseThrow(
                                            () -> createConflictError(head, "the inputs of the change were replaced"));
                },
                createPointerWriter(base, change));
    }

    private PointerWriter createPointerWriter(TableEntry base, SnapshotChange change) {
        return (precondition, expectedPointer, newPointer) -> catalogStore.commitArchive(
                base.definition().id(), precondition, expectedPointer, newPointer, lease, change.isContentChange());
    }

    /** {@code getChange} returns the change for a head, or throws. */
    private Catalog commitAtHead(
            TableEntry base, Function<TableEntry, SnapshotChange> getChange, PointerWriter writer) {
        long tableId = base.definition().id();
        TableEntry head = base;
        DeletionVectorWriter vectorWriter = new DeletionVectorWriter(archive, locations);
        try (CommitPriority priority = new CommitPriority(leases, tableId)) {
            while (true) {
                SnapshotChange change = getChange.apply(head);
                ArchivePointer pointer = archive.writeSnapshot(locations, head, change, vectorWriter);
                priority.awaitOtherHolder();
                CommitOutcome outcome = sendUntilResolved(base, head, pointer, change, writer);
                if (outcome instanceof CommitOutcome.Committed committed) {
                    return committed.catalog();
                }
                Catalog latest = catalogStore.readLatest();
                if (pointer.equals(latest.getTable(tableId).archive())) {
                    return latest;
                }
                if (((CommitOutcome.Refused) outcome).reason() == CommitOutcome.Reason.LEASE_LOST) {
                    throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                            "lease %s on table \"%s\" has ended, so it cannot commit",
                            lease.getId(), base.definition().name());
                }
                priority.acquireLease();
                head = catalogStore.readLatest().getTable(tableId);
            }
        }
    }

    /** Resends the same compare-and-set until it is decided. A refusal then also decides every earlier attempt. */
    private static CommitOutcome sendUntilResolved(
            TableEntry base, TableEntry head, ArchivePointer pointer, SnapshotChange change, PointerWriter writer) {
        while (true) {
            CommitOutcome outcome = writer.writePointer(
                    catalog -> findEntryConflict(
                                    base, catalog.getTable(head.definition().id()), change)
                            .isEmpty(),
                    head.archive(),
                    pointer);
            boolean isResolved = switch (outcome) {
                case CommitOutcome.Committed _ -> true;
                case CommitOutcome.Refused refused -> refused.reason() != CommitOutcome.Reason.METADATA_UNAVAILABLE;
                case CommitOutcome.Unknown _ -> false;
            };
            if (isResolved) {
                return outcome;
            }
            LOGGER.warn("Retrying the commit of {} after outcome {}", pointer.metadataLocation(), outcome);
            Futures.sleep(RETRY_DELAY);
        }
    }

    /** Returns what forbids the change although it leaves the pointer as it is. The compare-and-set checks it too. */
    private static Optional<String> findEntryConflict(TableEntry base, TableEntry head, SnapshotChange change) {
        if (head.definition().truncateVersion() != base.definition().truncateVersion()) {
            return Optional.of("the table was truncated");
        }
        if (change instanceof SnapshotChange.Import
                && !head.definition().columns().containsAll(base.definition().columns())) {
            return Optional.of("a column was changed or dropped");
        }
        if (change instanceof SnapshotChange.Import
                && !head.definition().name().equals(base.definition().name())) {
            return Optional.of("the table was renamed");
        }
        if (head.tieringPaused()
                && !base.tieringPaused()
                && (change instanceof SnapshotChange.Tiering || change instanceof SnapshotChange.Retention)) {
            return Optional.of("tiering was paused");
        }
        if (change instanceof SnapshotChange.Retention
                && !Objects.equals(
                        head.definition().options().get(TableOption.RETENTION),
                        base.definition().options().get(TableOption.RETENTION))) {
            return Optional.of("the retention option was changed");
        }
        return Optional.empty();
    }

    private static void checkEntry(TableEntry base, TableEntry head, SnapshotChange change) {
        findEntryConflict(base, head, change).ifPresent(conflict -> checkNoConflict(head, false, conflict));
    }

    private void checkApplicable(TableEntry base, TableEntry head, SnapshotChange change) {
        checkEntry(base, head, change);
        boolean isKeyed = head.definition().isKeyed();
        checkNoConflict(
                head,
                change.summaries() == null
                        || archive.loadSummaries(head)
                                .summaries()
                                .equals(archive.loadSummaries(base).summaries()),
                "the summaries have changed");
        switch (change) {
            case SnapshotChange.Summaries _ ->
                checkNoConflict(head, Objects.equals(base.archive(), head.archive()), "the summarized snapshot is old");
            case SnapshotChange.Tiering tiering -> {
                checkNoConflict(
                        head,
                        archive.loadCoverage(head).equals(tiering.start()),
                        "the archive's offsets differ from the round's start offsets");
                checkNoConflict(
                        head,
                        !isKeyed
                                || archive.loadSnapshot(head)
                                        .findLedgerLocation()
                                        .equals(archive.loadSnapshot(base).findLedgerLocation()),
                        "an import added keys that the round may supersede");
                Set<ArchiveFile> changedFiles =
                        new HashSet<>(tiering.deletedRows().keySet());
                tiering.addedFiles().forEach(added -> changedFiles.remove(added.file()));
                checkFilesUnchanged(base, head, changedFiles);
            }
            case SnapshotChange.Erasure _ ->
                throw new IllegalArgumentException("an erasure commits with its transaction");
            case SnapshotChange.ErasureProgress _ -> {}
            case SnapshotChange.Compaction compaction -> checkFilesUnchanged(base, head, compaction.removedFiles());
            case SnapshotChange.Retention retention -> checkFilesUnchanged(base, head, retention.removedFiles());
            case SnapshotChange.Import imported -> {
                checkNoConflict(
                        head,
                        !isKeyed
                                || !imported.changesRows()
                                || !archive.loadCoverage(head).hasRows(),
                        "a keyed table takes imports only before its first logged write");
                Set<String> digests = imported.sources().stream()
                        .map(ImportLedger.Source::digest)
                        .collect(Collectors.toSet());
                ImportLedger ledger = archive.loadLedger(head);
                checkNoConflict(
                        head,
                        Set.copyOf(ledger.sources()).containsAll(imported.replacedSources()),
                        "a replaced source file is no longer in the import ledger");
                checkNoConflict(
                        head,
                        imported.replacedSources().isEmpty()
                                || ledger.erasedEndRow()
                                        == archive.loadLedger(base).erasedEndRow(),
                        "an erasure may have deleted rows of a replaced source file");
                checkFilesUnchanged(base, head, imported.removedFiles());
                checkNoConflict(
                        head,
                        ledger.withoutSources(imported.replacedSources()).sources().stream()
                                .noneMatch(source -> digests.contains(source.digest())),
                        "a source file is already in the import ledger");
            }
        }
    }

    private void checkFilesUnchanged(TableEntry base, TableEntry head, Collection<ArchiveFile> files) {
        if (!files.isEmpty() && !Objects.equals(base.archive(), head.archive())) {
            checkNoConflict(
                    head,
                    archive.loadSnapshot(head).locateFiles(files).size() == files.size(),
                    "a file was replaced or got a new deletion vector");
        }
    }

    private static void checkNoConflict(TableEntry head, boolean condition, String conflict) {
        if (!condition) {
            throw createConflictError(head, conflict);
        }
    }

    private static SonmarException createConflictError(TableEntry head, String conflict) {
        return SqlState.SERIALIZATION_FAILURE.toException(
                "could not commit to the archive of table \"%s\": %s",
                head.definition().name(), conflict);
    }
}
