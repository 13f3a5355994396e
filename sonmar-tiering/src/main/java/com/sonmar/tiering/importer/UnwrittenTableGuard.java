package com.sonmar.tiering.importer;

import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveCommitter;
import com.sonmar.archive.LogCoverage;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.CatalogCommitter;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.TableKeys;
import com.sonmar.log.TableLogReader;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.CommitOutcome;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TaskLease;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Commits an import into a keyed table only if the log has no row of the table. Such a row could hide an imported row that its
 * writer has not read.
 */
final class UnwrittenTableGuard implements ArchiveCommitter.PointerWriter {
    private final Archive archive;
    private final LogClient log;
    private final CatalogStore catalogStore;
    private final TaskLease lease;
    private final TableEntry entry;

    /** A cut at which the table has no logged row. */
    private List<Long> unwrittenPositions;

    /** Throws if the table has a logged row. The caller holds a pin on the version of {@code entry}. */
    UnwrittenTableGuard(Archive archive, LogClient log, CatalogStore catalogStore, TaskLease lease, TableEntry entry) {
        this.archive = archive;
        this.log = log;
        this.catalogStore = catalogStore;
        this.lease = lease;
        this.entry = entry;
        unwrittenPositions = checkNoLoggedWrite(archive, log, entry);
    }

    /** Throws if the table has a logged row at a fresh cut, and returns the positions of that cut. */
    static List<Long> checkNoLoggedWrite(Archive archive, LogClient log, TableEntry entry) {
        LogCoverage coverage = archive.loadCoverage(entry);
        List<Long> positions = Futures.getResult(log.runCutRound()).positions();
        if (coverage.hasRows()
                || TableLogReader.hasRowChanges(log, entry.definition(), coverage.positions(), positions)) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "table \"%s\" has a primary key and has been written to; a keyed table takes imports only before its first logged write",
                    entry.definition().name());
        }
        return positions;
    }

    @Override
    public CommitOutcome writePointer(
            Predicate<Catalog> precondition, @Nullable ArchivePointer expectedPointer, ArchivePointer newPointer) {
        AtomicLong contentVersion = new AtomicLong();
        CommitResult result;
        try {
            result = new CatalogCommitter(log, catalogStore)
                    .commitChange(
                            catalog -> {
                                contentVersion.set(catalog.getContentVersion());
                                return List.of(CatalogEdit.forArchive(
                                        catalog, entry.definition().id(), precondition, expectedPointer, newPointer));
                            },
                            lease,
                            barrier -> Futures.getResult(log.commit(CommitRequest.createBuilder(contentVersion.get())
                                    .addCondition(new CommitCondition(
                                            TableKeys.ofAllRows(
                                                    entry.definition().id()),
                                            unwrittenPositions))
                                    .buildRequest()
                                    .withBarrier(barrier))));
        } catch (SonmarException e) {
            return CommitOutcome.fromFailure(e);
        }
        return switch (result) {
            case CommitResult.Committed _, CommitResult.Duplicate _ ->
                new CommitOutcome.Committed(catalogStore.readAtLeast(
                        Futures.getResult(log.runCutRound()).barrierVersion()));
            case CommitResult.Unknown(String message) ->
                new CommitOutcome.Unknown(SqlState.STATEMENT_COMPLETION_UNKNOWN.toException("%s", message));
            case CommitResult.Refused(RefusalReason reason, String message) -> {
                if (reason.getState() != SqlState.SERIALIZATION_FAILURE) {
                    throw reason.getState().toException("cannot commit the import: %s", message);
                }
                unwrittenPositions = checkNoLoggedWrite(archive, log, entry);
                yield new CommitOutcome.Refused(CommitOutcome.Reason.POINTER_CHANGED);
            }
        };
    }
}
