package com.sonmar.ingest.transaction;

import com.sonmar.archive.CommitPriority;
import com.sonmar.archive.erasure.ArchiveEraser;
import com.sonmar.archive.erasure.ErasureRequest;
import com.sonmar.archive.erasure.ErasureWriter;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.log.Barrier;
import com.sonmar.log.CatalogCommitter;
import com.sonmar.log.CommitResult;
import com.sonmar.log.RefusalReason;
import com.sonmar.log.TableKeys;
import com.sonmar.metadata.ArchivePointer;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.LatestPins;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Pin;
import com.sonmar.metadata.TaskLease;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The part of a commit that deletes archived rows: a new snapshot of each table, as a catalog edit. One thread uses it. */
final class ErasureCommit implements AutoCloseable {
    private final WriteContext context;
    private List<ErasureWriter> writers = List.of();

    /** Held from the first attempt on, so that a statement that is evaluated again meets no other erasure of its table. */
    private @Nullable TaskLease lease;

    /** Whether an attempt has met another writer's snapshot, so that the next ones take the {@link CommitPriority}. */
    private boolean needsPriority;

    ErasureCommit(WriteContext context) {
        this.context = context;
    }

    /** Makes the next attempts commit {@code requests}. It waits for tiering, and for other erasures. */
    void setRequests(List<ErasureRequest> requests) {
        writers = List.of();
        if (requests.isEmpty()) {
            return;
        }
        ArchiveEraser eraser = context.getEraser();
        requests.forEach(eraser::archiveRows);
        if (lease == null) {
            lease = eraser.acquireLease(requests.getFirst().readEntry().definition(), context.conflictTimeout());
        }
        TaskLease held = lease;
        writers = requests.stream()
                .map(request -> new ErasureWriter(eraser, request, held))
                .toList();
    }

    boolean isEmpty() {
        return writers.isEmpty();
    }

    /** Returns what fails other transactions' conditions on the tables. */
    List<TableKeys> listWrittenKeys() {
        return writers.stream()
                .map(writer -> TableKeys.ofAllRows(writer.getTableId()))
                .toList();
    }

    /**
     * Writes the snapshots, and commits them like {@link CutResolver#commitSchemaChange}, after the edits of {@code createEdits}. The
     * result is {@link RefusalReason#STALE_CATALOG} if a table has got another snapshot meanwhile.
     */
    CommitResult commitChange(
            Function<Catalog, List<CatalogEdit>> createEdits, Function<Barrier, CommitResult> commitRecord) {
        MetadataClient metadata = context.getEraser().metadata();
        runAtLatestCatalog(ErasureWriter::prepareFiles);
        // The order of the leases prevents a deadlock.
        List<CommitPriority> priorities = writers.stream()
                .map(ErasureWriter::getTableId)
                .sorted()
                .map(tableId -> new CommitPriority(metadata.getTaskLeases(), tableId))
                .toList();
        try {
            if (needsPriority) {
                priorities.forEach(CommitPriority::acquireLease);
            }
            runAtLatestCatalog(ErasureWriter::writeSnapshot);
            priorities.forEach(CommitPriority::awaitOtherHolder);
            return new CatalogCommitter(context.getLog(), metadata.getCatalogStore())
                    .commitChange(latest -> addEdits(latest, createEdits.apply(latest)), lease, commitRecord);
        } catch (SnapshotChangedException e) {
            needsPriority = true;
            return new CommitResult.Refused(RefusalReason.STALE_CATALOG, "a table has a newer snapshot");
        } finally {
            priorities.forEach(CommitPriority::close);
        }
    }

    private void runAtLatestCatalog(BiConsumer<ErasureWriter, Catalog> step) {
        MetadataClient metadata = context.getEraser().metadata();
        try (Pin pin = LatestPins.pinLatestVersion(metadata)) {
            Catalog base = metadata.getCatalogStore().getVersion(pin.getVersion());
            writers.forEach(writer -> step.accept(writer, base));
        }
    }

    @Override
    public void close() {
        if (lease != null) {
            lease.close();
        }
    }

    /** The transaction's DDL may have altered a table. It has not emptied one, since that discards the table's erasures. */
    private List<CatalogEdit> addEdits(Catalog latest, List<CatalogEdit> schemaEdits) {
        Catalog altered = latest.withEdits(latest.getVersion(), latest.getContentVersion(), schemaEdits);
        List<CatalogEdit> edits = new ArrayList<>(schemaEdits);
        for (ErasureWriter writer : writers) {
            ArchivePointer pointer =
                    writer.findPointer(latest.getTable(writer.getTableId())).orElseThrow(SnapshotChangedException::new);
            edits.add(CatalogEdit.forTable(altered.getTable(writer.getTableId()).withArchive(pointer)));
        }
        return edits;
    }

    private static final class SnapshotChangedException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }
}
