package com.sonmar.gateway.schema;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import com.sonmar.sql.statement.SchemaCommand;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The DDL of one transaction. Its commands are replayed on each cut's catalog for the session's own statements, and on
 * the latest catalog at the commit, which is one compare-and-set unless a write must come between two commands.
 *
 * <p>A write needs its table's ID. So a new table is created at once, under a staging name, and the transaction's
 * command renames it. A rollback drops it.
 */
public final class PendingSchemaChanges {
    private static final Logger LOGGER = LoggerFactory.getLogger(PendingSchemaChanges.class);

    private final CatalogStore store;
    private final CutResolver cuts;
    private final SystemTables systemTables;
    private final User user;
    private final List<Step> steps = new ArrayList<>();

    /** By table ID, the version of the last TRUNCATE that the session has committed. */
    private final Map<Long, Long> truncateVersionsByTableId = new HashMap<>();

    /**
     * @param stagingName the table that the command renames, if the step creates one
     * @param changedTables the committed definitions of the tables that the command changed when it first ran
     * @param newLayoutTableIds the tables that the command drops or truncates, or whose columns it changes
     * @param emptiedTableIds those of them that it drops or truncates
     * @param droppedColumnIds by table ID, the columns that it drops from the others
     */
    private record Step(
            SchemaCommand command,
            @Nullable String stagingName,
            List<TableDefinition> changedTables,
            Set<Long> newLayoutTableIds,
            Set<Long> emptiedTableIds,
            SetMultimap<Long, Integer> droppedColumnIds,
            NameChanges names) {
        /** Returns this step after the transaction's earlier steps have resulted in {@code catalog}. */
        Step withCommittedTables(Catalog catalog) {
            List<TableDefinition> tables = changedTables.stream()
                    .flatMap(table -> catalog.findTable(table.id()).stream())
                    .map(TableEntry::definition)
                    .toList();
            return new Step(command, stagingName, tables, newLayoutTableIds, emptiedTableIds, droppedColumnIds, names);
        }

        Step withCommand(SchemaCommand newCommand) {
            return new Step(
                    newCommand,
                    stagingName,
                    changedTables,
                    newLayoutTableIds,
                    emptiedTableIds,
                    droppedColumnIds,
                    names);
        }
    }

    public PendingSchemaChanges(CatalogStore store, CutResolver cuts, SystemTables systemTables, User user) {
        this.user = user;
        this.store = store;
        this.cuts = cuts;
        this.systemTables = systemTables;
    }

    public int getStepCount() {
        return steps.size();
    }

    /** Returns whether all of {@code tableIds} are staging tables that only get their names at the commit. */
    public boolean areStagingTables(Set<Long> tableIds) {
        Catalog catalog = store.getCached();
        return tableIds.stream()
                .allMatch(id -> catalog.findTable(id)
                        .filter(table ->
                                StagingNames.isStagingName(table.definition().name()))
                        .isPresent());
    }

    /** Returns the index of the first step that drops, truncates or changes the columns of one of {@code tableIds}, or -1. */
    public int findFirstLayoutChange(Set<Long> tableIds) {
        return listLayoutChanges(tableIds).min().orElse(-1);
    }

    /** Like {@link #findFirstLayoutChange}, for the last such step. */
    public int findLastLayoutChange(Set<Long> tableIds) {
        return listLayoutChanges(tableIds).max().orElse(-1);
    }

    /** Returns whether one of the first {@code stepCount} steps drops or truncates the table. */
    public boolean emptiesTable(int stepCount, long tableId) {
        return steps.subList(0, stepCount).stream()
                .anyMatch(step -> step.emptiedTableIds().contains(tableId));
    }

    /** Returns whether one of the first {@code stepCount} steps drops one of the table's {@code columnIds}. */
    public boolean dropsColumn(int stepCount, long tableId, Set<Integer> columnIds) {
        return steps.subList(0, stepCount).stream()
                .anyMatch(step -> !Collections.disjoint(step.droppedColumnIds().get(tableId), columnIds));
    }

    /** Returns whether one of the first {@code stepCount} steps gives the name of the table, or of one of its {@code columnIds}, to another one. */
    public boolean replacesName(int stepCount, long tableId, Set<Integer> columnIds) {
        return steps.subList(0, stepCount).stream()
                .anyMatch(step -> step.names().replacesName(tableId, columnIds));
    }

    /** Returns whether a step from {@code startIndex} on renames one of {@code tableIds}, or makes an existing name read it. */
    public boolean publishesAnyTable(int startIndex, Set<Long> tableIds) {
        return steps.stream()
                .skip(startIndex)
                .anyMatch(step -> !Collections.disjoint(step.names().publishedIds(), tableIds));
    }

    /** Returns whether a step gives the table the committed name of another relation, and none gives its own name to another one. */
    public boolean isReplacement(long tableId) {
        return !replacesName(steps.size(), tableId, Set.of())
                && steps.stream()
                        .map(Step::names)
                        .anyMatch(names -> names.renamedTableIds().contains(tableId)
                                && !names.replacedIds().isEmpty());
    }

    /** Returns all tables whose layout is changed by those of the first {@code stepCount} steps that change the layout of one of {@code tableIds}. */
    public Set<Long> listPreparedTableIds(int stepCount, Set<Long> tableIds) {
        return listLayoutChanges(tableIds)
                .filter(index -> index < stepCount)
                .boxed()
                .flatMap(index -> steps.get(index).newLayoutTableIds().stream())
                .collect(Collectors.toSet());
    }

    /** Reorders the first {@code stepCount} steps so that those which {@link LoadPreparation} selects come first, and returns their number. */
    public int movePreparationFirst(int stepCount, Set<Long> tableIds) {
        List<Step> original = List.copyOf(steps.subList(0, stepCount));
        SchemaEditor editor = new SchemaEditor(
                new CatalogDraft(store.readLatest(), systemTables), Suppliers.memoize(this::readEndPositions), _ -> {});
        Map<Integer, SchemaCommand> selected = new LoadPreparation(editor, tableIds, this::isReplacement)
                .selectCommands(original.stream().map(Step::command).toList());
        List<Step> reordered = new ArrayList<>();
        selected.forEach((index, command) -> reordered.add(original.get(index).withCommand(command)));
        IntStream.range(0, stepCount)
                .filter(index -> !selected.containsKey(index))
                .forEach(index -> reordered.add(original.get(index)));
        Collections.copy(steps, reordered);
        return selected.size();
    }

    /** Returns the tables whose name a step changes, or from which it removes a column's name. */
    public Set<Long> listRenamedTableIds() {
        return steps.stream()
                .flatMap(step -> step.names().renamedTableIds().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the tables that a step drops or truncates. */
    public List<Long> listEmptiedTableIds() {
        return steps.stream().flatMap(step -> step.emptiedTableIds().stream()).toList();
    }

    public boolean dropsAnyTable() {
        return listEmptiedTableIds().stream().anyMatch(this::dropsTable);
    }

    public boolean dropsTable(long tableId) {
        return steps.stream()
                .anyMatch(step -> step.command() instanceof SchemaCommand.Drop
                        && step.emptiedTableIds().contains(tableId));
    }

    /** Returns whether a step drops a column of a table whose ID {@code isSelected} accepts. */
    public boolean dropsAnyColumn(LongPredicate isSelected) {
        return steps.stream()
                .flatMap(step -> step.droppedColumnIds().keySet().stream())
                .anyMatch(isSelected::test);
    }

    /** Returns whether this session has committed the last TRUNCATE of {@code table}. */
    public boolean hasCommittedTruncate(TableDefinition table) {
        return Long.valueOf(table.truncateVersion()).equals(truncateVersionsByTableId.get(table.id()));
    }

    private IntStream listLayoutChanges(Set<Long> tableIds) {
        return IntStream.range(0, steps.size())
                .filter(index -> !Collections.disjoint(steps.get(index).newLayoutTableIds(), tableIds));
    }

    /** Returns the catalog of {@code cut} as the transaction sees it. */
    public Catalog getCatalog(PinnedCut cut) {
        if (steps.isEmpty()) {
            return cut.getCatalog();
        }
        // The cut of a REPEATABLE READ transaction may precede its staging tables.
        Catalog base = cut.getCatalog();
        List<CatalogEdit> newerTables = steps.stream()
                .map(Step::stagingName)
                .filter(name -> name != null && !base.hasRelation(name))
                .map(name -> CatalogEdit.forTable(store.getCached().getTable(name)))
                .toList();
        long version = newerTables.stream().mapToLong(CatalogEdit::id).reduce(base.getVersion(), Math::max);
        return replaySteps(
                        steps,
                        newerTables.isEmpty() ? base : base.withEdits(version, version, newerTables),
                        cut.getCut()::positions)
                .getCatalog();
    }

    /** Checks and records a command, and returns the resulting catalog. {@code hasWrites} tells by ID whether the transaction has buffered writes to a table. */
    public Catalog addCommand(SchemaCommand command, PinnedCut cut, LongPredicate hasWrites, Consumer<String> notices) {
        Catalog previous = getCatalog(cut);
        CatalogDraft draft = new CatalogDraft(previous, systemTables);
        new SchemaEditor(draft, cut.getCut()::positions, notices).applyCommand(command);
        checkPrivileges(draft.getEdits(), store.getCached());
        List<TableDefinition> changedTables = new ArrayList<>();
        Set<Long> newLayoutTableIds = new HashSet<>();
        for (CatalogEdit edit : draft.getEdits()) {
            // Writes may be appended after the DDL, so they would outlive a TRUNCATE and fail after a DROP.
            if (hasWrites.test(edit.id()) && (edit.entry() == null || command instanceof SchemaCommand.Truncate)) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "%s is not supported while this transaction has buffered writes to the table; COMMIT first",
                        command.getTag());
            }
            cut.getCatalog().findTable(edit.id()).ifPresent(entry -> changedTables.add(entry.definition()));
            previous.findTable(edit.id())
                    .filter(table ->
                            edit.entry() == null || !edit.entry().definition().hasSameLayout(table.definition()))
                    .ifPresent(_ -> newLayoutTableIds.add(edit.id()));
        }
        Set<Long> emptiedTableIds = newLayoutTableIds.stream()
                .filter(id -> command instanceof SchemaCommand.Truncate
                        || draft.getCatalog().findTable(id).isEmpty())
                .collect(Collectors.toSet());
        SetMultimap<Long, Integer> droppedColumnIds = HashMultimap.create();
        for (long tableId : Sets.difference(newLayoutTableIds, emptiedTableIds)) {
            previous.getTable(tableId)
                    .definition()
                    .columns()
                    .forEach(column -> droppedColumnIds.put(tableId, column.id()));
            draft.getCatalog()
                    .getTable(tableId)
                    .definition()
                    .columns()
                    .forEach(column -> droppedColumnIds.remove(tableId, column.id()));
        }
        if (!draft.getEdits().isEmpty()) {
            NameChanges names = NameChanges.ofEdits(draft.getEdits(), cut.getCatalog(), previous, draft.getCatalog());
            steps.add(new Step(
                    command, null, changedTables, newLayoutTableIds, emptiedTableIds, droppedColumnIds, names));
        }
        return draft.getCatalog();
    }

    /**
     * Creates {@code table} under a staging name and returns its definition, with its ID. The pin of {@code cut} keeps the
     * log from being trimmed past the table's start positions.
     */
    public TableDefinition stageTable(TableDefinition table, PinnedCut cut) {
        String stagingName = StagingNames.createName(cut.getCut().timestampMicros());
        steps.add(createStagingStep(stagingName, table.name(), NameChanges.createEmpty()));
        Catalog catalog = store.createTable(
                table.withIdentity(0, stagingName), cut.getCut().positions());
        cuts.publish(catalog.getContentVersion());
        dropStagingTables(name -> StagingNames.isAbandoned(name, cut.getCut().timestampMicros()), catalog);
        TableDefinition staged =
                table.withIdentity(catalog.getTable(stagingName).definition().id(), table.name());
        steps.set(
                steps.size() - 1,
                createStagingStep(stagingName, table.name(), NameChanges.ofNewTable(staged, cut.getCatalog())));
        return staged;
    }

    private static Step createStagingStep(String stagingName, String name, NameChanges names) {
        SchemaCommand rename = new SchemaCommand.Alter(
                SchemaCommand.RelationKind.TABLE, stagingName, false, List.of(new SchemaCommand.RenameRelation(name)));
        return new Step(rename, stagingName, List.of(), Set.of(), Set.of(), ImmutableSetMultimap.of(), names);
    }

    /** Throws the error that a commit of all steps would give now, for a transaction that has writes, or destroys what it has read. */
    public void checkChanges() {
        store.checkRoom(createEdits(steps, store.readLatest(), true, Suppliers.memoize(this::readEndPositions)));
    }

    /** Applies the first {@code stepCount} steps atomically, and returns when every gateway's next cut shows them. */
    public void commitSteps(int stepCount, boolean needsSameTables, CopiedTableGuard.HeldLocks locks) {
        List<Step> committed = steps.subList(0, stepCount);
        LongPredicate isReleased = tableId -> steps.stream()
                .skip(stepCount)
                .noneMatch(step -> step.emptiedTableIds().contains(tableId));
        Catalog catalog = store.editCatalog(latest -> {
            List<CatalogEdit> edits = new ArrayList<>(
                    createEdits(committed, latest, needsSameTables, Suppliers.memoize(this::readEndPositions)));
            edits.addAll(locks.createRemovals(latest, isReleased));
            return edits;
        });
        locks.recordRemovals(isReleased);
        committed.stream()
                .flatMap(step -> step.emptiedTableIds().stream())
                .flatMap(tableId -> catalog.findTable(tableId).stream())
                .map(TableEntry::definition)
                .forEach(table -> truncateVersionsByTableId.put(table.id(), table.truncateVersion()));
        committed.clear();
        steps.replaceAll(step -> step.withCommittedTables(catalog));
        publishChange(cuts, catalog);
    }

    private List<CatalogEdit> createEdits(
            List<Step> appliedSteps, Catalog latest, boolean needsSameTables, Supplier<List<Long>> endPositions) {
        if (needsSameTables) {
            checkNoConcurrentChange(latest);
        }
        List<CatalogEdit> edits =
                replaySteps(appliedSteps, latest, endPositions).getEdits();
        checkPrivileges(edits, latest);
        return edits.isEmpty() ? List.of(CatalogEdit.NONE) : edits;
    }

    /** Writes the barrier of a committed change. */
    public static void publishChange(CutResolver cuts, Catalog catalog) {
        try {
            cuts.publish(catalog.getContentVersion());
        } catch (SonmarException e) {
            throw toUnknownOutcome(e);
        }
    }

    private static SonmarException toUnknownOutcome(SonmarException cause) {
        return new SonmarException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "the catalog was changed, but the statement did not finish: " + cause.getMessage(),
                cause);
    }

    /** Discards all but the first {@code stepCount} steps. */
    public void rollBackTo(int stepCount) {
        if (stepCount == steps.size()) {
            return;
        }
        List<Step> discarded = steps.subList(stepCount, steps.size());
        Set<String> stagingNames = discarded.stream()
                .map(Step::stagingName)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
        discarded.clear();
        if (!stagingNames.isEmpty()) {
            dropStagingTables(stagingNames::contains, store.getCached());
        }
    }

    /** Drops in the background, because no statement names these tables and the session's thread may be interrupted. */
    private void dropStagingTables(Predicate<String> isDropped, Catalog known) {
        Function<Catalog, List<CatalogEdit>> createEdits = catalog -> catalog.getTables().stream()
                .map(TableEntry::definition)
                .filter(table -> isDropped.test(table.name()))
                .map(table -> CatalogEdit.forRemoval(table.id()))
                .toList();
        if (createEdits.apply(known).isEmpty()) {
            return;
        }
        Thread.startVirtualThread(() -> {
            try {
                publishChange(
                        cuts,
                        store.editCatalog(
                                latest -> Stream.concat(createEdits.apply(latest).stream(), Stream.of(CatalogEdit.NONE))
                                        .toList()));
            } catch (SonmarException e) {
                LOGGER.warn("Cannot drop the staging tables of a transaction that rolled back: {}", e.getMessage());
            }
        });
    }

    /** An edit of a table or of its comments needs ADMIN on that table, and any other edit needs a superuser. */
    private void checkPrivileges(List<CatalogEdit> edits, Catalog latest) {
        Permissions permissions = new Permissions(user, latest);
        for (CatalogEdit edit : edits) {
            latest.findTable(edit.id())
                    .or(() -> latest.findTable(CatalogObject.Comments.toObjectId(edit.id())))
                    .ifPresentOrElse(
                            table -> permissions.checkPrivilege(table.definition(), Privilege.ADMIN),
                            permissions::checkSuperuser);
        }
    }

    private CatalogDraft replaySteps(List<Step> appliedSteps, Catalog base, Supplier<List<Long>> endPositions) {
        CatalogDraft draft = new CatalogDraft(base, systemTables);
        SchemaEditor editor = new SchemaEditor(draft, endPositions, _ -> {});
        appliedSteps.forEach(step -> editor.applyCommand(step.command()));
        return draft;
    }

    /**
     * Throws 40001 if another session has altered a table that this transaction alters. Its buffered writes
     * refer to columns by ID, and a replayed ADD COLUMN could get another one.
     */
    private void checkNoConcurrentChange(Catalog latest) {
        for (Step step : steps) {
            for (TableDefinition table : step.changedTables()) {
                if (!latest.findTable(table.id()).map(TableEntry::definition).equals(Optional.of(table))) {
                    throw SqlState.SERIALIZATION_FAILURE.toException(
                            "relation \"%s\" was altered by a concurrent transaction", table.name());
                }
            }
        }
    }

    private List<Long> readEndPositions() {
        try (PinnedCut cut = cuts.resolveFreshCut()) {
            return cut.getCut().positions();
        }
    }
}
