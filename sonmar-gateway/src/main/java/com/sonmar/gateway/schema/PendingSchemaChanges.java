package com.sonmar.gateway.schema;

import com.google.common.base.Suppliers;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.gateway.audit.AuditLog;
import com.sonmar.gateway.security.AccountEdits;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.ingest.mutation.LaterWrites;
import com.sonmar.log.CommitCondition;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import com.sonmar.sql.statement.SchemaCommand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The DDL of one transaction. Its changes are replayed on each cut's catalog for the session's own statements, and on the latest
 * catalog at the commit. No other session sees any of them before that.
 */
public final class PendingSchemaChanges {
    private final CatalogStore store;
    private final CutResolver cuts;
    private final SystemTables systemTables;
    private final AuditLog auditLog;
    private final BooleanSupplier hasIdempotencyKey;

    private final RemovalGuard removalGuard;
    private final CopyGuard copyGuard = new CopyGuard();
    private final List<Step> steps = new ArrayList<>();

    /** By ID, the committed definition of each table when the transaction first read it or wrote to it. */
    private final Map<Long, TableDefinition> usedTablesById = new HashMap<>();

    /** The tables that the transaction has read or written, also its new ones. */
    private final Set<Long> usedTableIds = new HashSet<>();

    private final Set<Long> writtenTableIds = new HashSet<>();

    /** The boundary, while the commit runs. */
    private RemovalGuard.@Nullable PinnedBoundary pinnedBoundary;

    /** The number of steps that precede the last read of stored rows. */
    private int stepCountAtLastRead;

    private Set<Long> keptReadIds = Set.of();
    private @Nullable Preview preview;

    /** @param changedTables the committed tables that the change edited when it first ran */
    private record Step(
            SchemaChange change,
            Author author,
            Placements placements,
            List<TableRead> changedTables,
            @Nullable TruncateBoundary boundary) {
        boolean dropsColumn() {
            return change instanceof SchemaChange.RunCommand(SchemaCommand.Alter alter)
                    && alter.actions().stream().anyMatch(SchemaCommand.DropColumn.class::isInstance);
        }
    }

    /** The role and the search path of the session when it ran a statement. */
    public record Author(User user, SearchPath searchPath) {}

    /** {@code catalog} is {@code base} after all steps. */
    private record Preview(Catalog base, Catalog catalog) {}

    public PendingSchemaChanges(
            CatalogStore store,
            CutResolver cuts,
            SystemTables systemTables,
            TableChangeDetector detector,
            AuditLog auditLog,
            BooleanSupplier hasIdempotencyKey) {
        this.hasIdempotencyKey = hasIdempotencyKey;
        this.auditLog = auditLog;
        this.store = store;
        this.cuts = cuts;
        this.systemTables = systemTables;
        removalGuard = new RemovalGuard(detector);
    }

    public int getStepCount() {
        return steps.size();
    }

    public boolean createsTemporaryRelation() {
        return steps.stream()
                .anyMatch(step -> TemporaryRelations.isCreatedBy(
                        step.change(), step.author().searchPath()));
    }

    /** Returns the catalog of {@code cut} as the transaction sees it. */
    public Catalog getCatalog(PinnedCut cut) {
        Catalog base = cut.getCatalog();
        if (steps.isEmpty()) {
            return base;
        }
        if (preview == null || !preview.base().equals(base)) {
            checkNoConcurrentChange(base);
            try {
                preview = new Preview(base, replaySteps(cut, 0));
            } catch (SonmarException e) {
                // The concurrent change may be another attempt of this transaction, which a retry reports.
                throw hasIdempotencyKey.getAsBoolean()
                        ? new SonmarException(
                                SqlState.SERIALIZATION_FAILURE,
                                "a concurrent transaction, perhaps an attempt with the same idempotency key, has invalidated this transaction's DDL: "
                                        + e.getMessage(),
                                e)
                        : e;
            }
        }
        return preview.catalog();
    }

    /** A new object's ID is its version, which must not be the reserved ID of a new table: that of a step, or {@code nextTableId}. */
    private Catalog replaySteps(PinnedCut cut, long nextTableId) {
        Catalog base = cut.getCatalog();
        long version = steps.stream()
                .mapToLong(step -> step.change() instanceof SchemaChange.CreateTable create
                        ? create.table().id()
                        : 0)
                .reduce(Math.max(base.getVersion(), nextTableId), Math::max);
        CatalogDraft draft = CatalogDraft.createPreview(base.withEdits(version, version, List.of()), systemTables);
        steps.forEach(step ->
                applyChange(step.change(), step.author(), step.placements(), draft, cut.getCut()::positions, _ -> {}));
        return draft.getCatalog();
    }

    /**
     * Checks and records {@code change}, declares it to {@code writes}, and returns the IDs of the committed tables that it edits.
     *
     * @param isLast whether the commit follows at once
     */
    public List<Long> addChange(
            SchemaChange change,
            Author author,
            boolean isLast,
            PinnedCut cut,
            WriteTransaction writes,
            Consumer<String> notices) {
        Catalog previous = getCatalog(cut);
        if (change instanceof SchemaChange.CreateTable(TableDefinition table, boolean _, var _) && table.id() != 0) {
            previous = replaySteps(cut, table.id());
        }
        CatalogDraft draft = CatalogDraft.createPreview(previous, systemTables);
        applyChange(change, author, Placements.NONE, draft, cut.getCut()::positions, notices);
        List<Long> editedIds =
                draft.getEdits().stream().map(CatalogEdit::id).distinct().toList();
        boolean isTruncate = change instanceof SchemaChange.RunCommand(SchemaCommand.Truncate _);
        for (long id : editedIds) {
            TableDefinition before = findDefinition(previous, id);
            TableDefinition after = findDefinition(draft.getCatalog(), id);
            if (before == null) {
                if (after != null) {
                    writes.createTable(after);
                }
            } else if (after == null || isTruncate) {
                writes.clearTable(before);
            } else {
                writes.alterTable(before);
            }
        }
        List<TableRead> changedTables = editedIds.stream()
                .flatMap(id -> TableRead.findTable(cut, id).stream())
                .toList();
        if (!editedIds.isEmpty()) {
            Placements placements = Placements.create(cut.getCatalog(), previous, draft.getCatalog(), draft.getEdits());
            steps.add(new Step(
                    change,
                    author,
                    placements,
                    changedTables,
                    isTruncate && !isLast ? createBoundary(changedTables) : null));
            preview = change instanceof SchemaChange.CreateTable
                    ? null
                    : new Preview(cut.getCatalog(), draft.getCatalog());
        }
        return changedTables.stream().map(TableRead::getTableId).toList();
    }

    /**
     * A transaction uses at most one, since it has one position among the concurrent writes: the first with an append-only table, or else
     * the first. Each write to a table with a version column reads its keys, so that table gets none.
     */
    private @Nullable TruncateBoundary createBoundary(List<TableRead> truncatedTables) {
        Set<Long> changedIds = mapFirstChanges(steps).keySet();
        List<TableRead> tables = truncatedTables.stream()
                .filter(table -> !table.entry().definition().isVersioned()
                        && !changedIds.contains(table.getTableId())
                        && !removalGuard.hasRead(table.getTableId()))
                .toList();
        if (tables.isEmpty()
                || findBoundary()
                        .filter(earlier -> hasAppendOnlyTable(earlier.tables()) || !hasAppendOnlyTable(tables))
                        .isPresent()) {
            return null;
        }
        store.checkRoomForDdl(List.of(CatalogEdit.NONE));
        long contentVersion = store.addContentVersion().getContentVersion();
        cuts.publish(contentVersion);
        return new TruncateBoundary(tables, contentVersion);
    }

    private static boolean hasAppendOnlyTable(List<TableRead> tables) {
        return tables.stream().anyMatch(table -> !table.entry().definition().isKeyed());
    }

    private Optional<TruncateBoundary> findBoundary() {
        return steps.reversed().stream()
                .map(Step::boundary)
                .filter(Objects::nonNull)
                .findFirst();
    }

    /** Returns, by ID, each committed table that one of {@code steps} edits, at the first such step. */
    private static Map<Long, TableRead> mapFirstChanges(List<Step> steps) {
        Map<Long, TableRead> tablesById = new HashMap<>();
        steps.forEach(step -> step.changedTables().forEach(table -> tablesById.putIfAbsent(table.getTableId(), table)));
        return tablesById;
    }

    /** Records that a statement reads {@code scan} at {@code cut} or a later one. */
    public void recordRead(PlanNode.Scan scan, PinnedCut cut) {
        recordUse(scan.table().id(), cut);
        if (scan.table().truncateVersion() != CatalogDraft.UNCOMMITTED_VERSION) {
            TableRead.findTable(cut, scan.table().id()).ifPresent(read -> {
                removalGuard.recordRead(scan, read);
                stepCountAtLastRead = steps.size();
            });
        }
    }

    /** Records that the client or a later load may copy values that {@code table} has at {@code cut}. */
    public void recordCopySource(TableDefinition table, PinnedCut cut) {
        if (table.truncateVersion() != CatalogDraft.UNCOMMITTED_VERSION) {
            copyGuard.recordSource(table.id(), cut.getCatalog());
        }
    }

    /** Records a write that was planned at {@code cut}, after its sources. */
    public void recordWrite(WriteCommand command, PinnedCut cut) {
        recordUse(command.table().id(), cut);
        writtenTableIds.add(command.table().id());
        copyGuard.recordWrite(command);
    }

    private void recordUse(long tableId, PinnedCut cut) {
        usedTableIds.add(tableId);
        cut.getCatalog().findTable(tableId).ifPresent(entry -> usedTablesById.putIfAbsent(tableId, entry.definition()));
    }

    /** Returns whether the steps depend on no rows, so that {@link #commitAlone} may commit them. */
    public boolean isIndependentOfRows() {
        return usedTableIds.isEmpty();
    }

    /** Applies all steps atomically, and returns when every gateway's next cut shows them. */
    public void commitAlone() {
        try {
            publishChange(cuts, store.editCatalog(this::createEdits));
        } catch (SonmarException e) {
            if (e.getState() == SqlState.DUPLICATE_TABLE) {
                // The table may be a concurrent statement's, whose barrier is not written yet.
                cuts.publish(store.getCached().getContentVersion());
            }
            throw e;
        }
    }

    /** Makes the commit of {@code writes} apply all steps, and check its conditions. */
    public void attachToCommit(WriteTransaction writes) {
        copyGuard.attachToCommit(writes);
        if (!steps.isEmpty()) {
            findBoundary().ifPresent(boundary -> pinBoundary(boundary, writes));
            writes.setSchemaChange(this::createEdits);
            writes.setConditions(this::createConditions);
        } else if (removalGuard.hasRequiredTables()) {
            writes.addCatalogCheck(removalGuard::checkCatalog);
            writes.setConditions(this::createConditions);
        }
    }

    /** Makes the commit fail with SQLSTATE 40001 if the table has changed since {@code cut}. */
    public void requireUnchanged(long tableId, PinnedCut cut) {
        TableRead.findTable(cut, tableId).ifPresent(removalGuard::requireUnchanged);
    }

    /** Returns whether {@link #clearKeepingReads} has kept a read of the table. */
    public boolean isReadBeforeCommit(long tableId) {
        return keptReadIds.contains(tableId);
    }

    /** An idle transaction holds no pin. If the boundary has expired meanwhile, its tables must be unchanged instead. */
    private void pinBoundary(TruncateBoundary boundary, WriteTransaction writes) {
        try {
            pinnedBoundary = new RemovalGuard.PinnedBoundary(boundary, cuts.resolveRetainedCut(boundary.getCut()));
            boundary.tables().stream()
                    .filter(table -> table.entry().definition().isKeyed())
                    .forEach(table -> writes.keepLaterWrites(
                            table.getTableId(),
                            new LaterWrites.Boundary(table.cut().positions(), boundary.contentVersion())));
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
        }
    }

    /** Writes the barrier of a committed change. */
    public static void publishChange(CutResolver cuts, Catalog catalog) {
        try {
            cuts.publish(catalog.getContentVersion());
        } catch (SonmarException e) {
            throw new SonmarException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "the catalog was changed, but the statement did not finish: " + e.getMessage(),
                    e);
        }
    }

    /** Discards all but the first {@code stepCount} steps. */
    public void rollBackTo(int stepCount) {
        steps.subList(stepCount, steps.size()).clear();
        stepCountAtLastRead = Math.min(stepCountAtLastRead, stepCount);
        preview = null;
    }

    /** Ends a committed transaction. Its reads still guard their tables, unless it has emptied them. */
    public void clearKeepingReads() {
        Set<Long> readIds = removalGuard.retainReads(mapFirstChanges(steps).keySet(), store::getCached);
        clearSteps();
        keptReadIds = readIds;
        usedTableIds.addAll(readIds);
    }

    /** Ends the transaction. */
    public void clear() {
        clearSteps();
        keptReadIds = Set.of();
        removalGuard.clearReads();
    }

    private void clearSteps() {
        rollBackTo(0);
        usedTablesById.clear();
        usedTableIds.clear();
        writtenTableIds.clear();
        copyGuard.clear();
        if (pinnedBoundary != null) {
            pinnedBoundary.pin().close();
            pinnedBoundary = null;
        }
        removalGuard.clearConditions();
    }

    private List<CommitCondition> createConditions() {
        try (PinnedCut fresh = cuts.resolveFreshCut()) {
            Catalog next = getCatalog(fresh);
            List<TableRead> emptiedTables = mapFirstChanges(steps).values().stream()
                    .filter(table -> !(findDefinition(next, table.getTableId()) instanceof TableDefinition changed)
                            || changed.truncateVersion() == CatalogDraft.UNCOMMITTED_VERSION)
                    .toList();
            List<Step> stepsBeforeRead = steps.subList(0, stepCountAtLastRead);
            Set<Long> idsChangedBeforeRead = mapFirstChanges(stepsBeforeRead).keySet();
            Set<Long> replacedIds = emptiedTables.stream()
                    .map(table -> table.entry().definition())
                    .filter(table -> isReplaced(table, next, idsChangedBeforeRead.contains(table.id())))
                    .map(TableDefinition::id)
                    .collect(Collectors.toSet());
            List<TableRead> tablesDroppedBeforeRead = Stream.concat(
                            emptiedTables.stream()
                                    .filter(table -> !replacedIds.contains(table.getTableId())
                                            && idsChangedBeforeRead.contains(table.getTableId())),
                            stepsBeforeRead.stream()
                                    .filter(Step::dropsColumn)
                                    .flatMap(step -> step.changedTables().stream()))
                    .toList();
            return removalGuard.createConditions(
                    fresh,
                    new RemovalGuard.Removals(
                            next, emptiedTables, replacedIds, tablesDroppedBeforeRead, writtenTableIds),
                    pinnedBoundary);
        }
    }

    /**
     * Returns whether {@code next} has other rows in place of those of {@code emptied}, or a read has followed their removal.
     * Otherwise a concurrent write simply precedes the whole transaction.
     */
    private boolean isReplaced(TableDefinition emptied, Catalog next, boolean isChangedBeforeRead) {
        return next.findTable(emptied.id())
                .or(() -> next.findTable(emptied.name()))
                .map(successor -> isChangedBeforeRead
                        || usedTableIds.contains(successor.definition().id()))
                .orElseGet(() -> next.hasRelation(emptied.name()));
    }

    private List<CatalogEdit> createEdits(Catalog latest) {
        checkNoConcurrentChange(latest);
        removalGuard.checkCatalog(latest);
        CatalogDraft draft = new CatalogDraft(latest, systemTables);
        removalGuard.findUsedBoundary().ifPresent(draft::setBoundary);
        Supplier<List<Long>> endPositions = Suppliers.memoize(this::readEndPositions);
        steps.forEach(
                step -> applyChange(step.change(), step.author(), step.placements(), draft, endPositions, _ -> {}));
        for (TableEntry table : latest.getTables()) {
            if (StagingNames.isStagingName(table.definition().name())) {
                draft.dropRelation(table.definition().id());
            }
        }
        auditLog.checkChange(latest, draft.getCatalog());
        List<CatalogEdit> edits = draft.getEdits().isEmpty() ? List.of(CatalogEdit.NONE) : draft.getEdits();
        if (!steps.stream().allMatch(step -> new Permissions(step.author().user(), latest).isSuperuser())) {
            store.checkRoomForDdl(edits);
        }
        return edits;
    }

    /** Applies {@code change} after checking it against the accounts of {@code draft}, which at the commit are the latest. */
    private void applyChange(
            SchemaChange change,
            Author author,
            Placements placements,
            CatalogDraft draft,
            Supplier<List<Long>> endPositions,
            Consumer<String> notices) {
        User user = author.user();
        draft.setSearchPath(author.searchPath());
        TemporaryRelations.prepareSchema(change, author, draft);
        Permissions permissions = new Permissions(user, draft.getCatalog());
        SchemaEditor editor = new SchemaEditor(draft, endPositions, notices);
        int editCount = draft.getEdits().size();
        switch (change) {
            case SchemaChange.RunCommand run -> editor.applyCommand(run.command());
            case SchemaChange.CreateTable create ->
                editor.createTable(create.table(), create.ifNotExists(), create.defaults());
            case SchemaChange.ChangeAccounts accounts -> {
                new AccountEdits(permissions, store)
                        .createEdits(accounts.statement(), draft.getLookup(), accounts.timeZone())
                        .forEach(draft::applyEdit);
                return;
            }
        }
        List<CatalogEdit> edits =
                List.copyOf(draft.getEdits().subList(editCount, draft.getEdits().size()));
        placements.checkEdits(permissions.catalog(), draft.getCatalog(), edits);
        new SchemaPrivileges(permissions).checkEdits(change, edits);
        Set<Long> editedIds = edits.stream().map(CatalogEdit::id).collect(Collectors.toSet());
        PolicyDependencies.checkPolicies(draft.getLookup(), editedIds);
        for (long id : editedIds) {
            if (permissions.catalog().findRelationName(id).isEmpty()
                    && draft.getCatalog().findRelationName(id).orElse(null) instanceof String name) {
                new AccountEdits(new Permissions(user, draft.getCatalog()), store)
                        .createOwnerEdits(name)
                        .forEach(draft::applyEdit);
            }
        }
        DeletedKeyEditor.followEdits(draft, permissions.catalog(), edits, endPositions);
    }

    /**
     * Throws SQLSTATE 40001 if the steps would have another effect on {@code committed} than the transaction's reads and writes
     * assume. Those refer to tables and columns by ID, and a replayed step refers to them by name.
     */
    private void checkNoConcurrentChange(Catalog committed) {
        if (isIndependentOfRows()) {
            return;
        }
        List<String> vacatedNames = new ArrayList<>();
        for (Step step : steps) {
            for (TableRead read : step.changedTables()) {
                TableDefinition table = read.entry().definition();
                TableDefinition current = findDefinition(committed, table.id());
                boolean isSame = usedTableIds.contains(table.id())
                        ? table.equals(current) && table.equals(usedTablesById.getOrDefault(table.id(), table))
                        : current != null && current.name().equals(table.name());
                if (!isSame) {
                    throw SqlState.SERIALIZATION_FAILURE.toException(
                            "relation \"%s\" was altered by a concurrent transaction", table.name());
                }
                vacatedNames.add(table.name());
            }
            if (step.change() instanceof SchemaChange.CreateTable(TableDefinition table, boolean ifNotExists, var _)
                    && ifNotExists
                    && usedTableIds.contains(table.id())
                    && committed.hasRelation(table.name())
                    && !vacatedNames.contains(table.name())) {
                throw SqlState.SERIALIZATION_FAILURE.toException(
                        "relation \"%s\" was created by a concurrent transaction", table.name());
            }
        }
    }

    private static @Nullable TableDefinition findDefinition(Catalog catalog, long tableId) {
        return catalog.findTable(tableId).map(TableEntry::definition).orElse(null);
    }

    private List<Long> readEndPositions() {
        try (PinnedCut cut = cuts.resolveFreshCut()) {
            return cut.getCut().positions();
        }
    }
}
