package com.sonmar.gateway.schema;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Comments;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;
import com.sonmar.sql.Defaults;
import com.sonmar.sql.Views;
import com.sonmar.sql.binder.TableAlterations;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.statement.SchemaCommand.RelationKind;
import com.sonmar.sql.syntax.StatementNode;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a {@link SchemaCommand} against a draft and adds its edits.
 *
 * @param endPositions returns log positions that are not below the coverage of any snapshot in the draft
 * @param notices receives the message of each step that is skipped
 */
record SchemaEditor(CatalogDraft draft, Supplier<List<Long>> endPositions, Consumer<String> notices) {
    private record NamedRelation(RelationKind kind, long id, String name, List<Column> columns) {}

    void applyCommand(SchemaCommand command) {
        switch (command) {
            case SchemaCommand.Drop drop -> dropRelations(drop);
            case SchemaCommand.DropSchema drop -> drop.names().forEach(name -> dropSchema(name, drop));
            case SchemaCommand.Alter alter -> alterRelation(alter);
            case SchemaCommand.Truncate truncate -> truncate.names().forEach(this::truncateTable);
            case SchemaCommand.CreateView create -> createView(create);
            case SchemaCommand.CreateViewWithOptions create -> {
                createView(create.view());
                Catalog catalog = draft.getCatalog();
                draft.applyEdit(CatalogEdit.forObject(
                        catalog.getAccess(catalog.getRelationId(create.view().name()))
                                .withOptions(create.options())));
            }
            case SchemaCommand.CreateMaterializedView create -> createMaterializedView(create);
            case SchemaCommand.RefreshMaterializedView refresh ->
                getRelation(refresh.name(), RelationKind.MATERIALIZED_VIEW);
            case SchemaCommand.SetComment comment -> setComment(comment);
            case SchemaCommand.CreateIndex index -> {
                NamedRelation table = getRelation(index.table(), null);
                if (table.kind() == RelationKind.VIEW) {
                    throw SqlState.WRONG_OBJECT_TYPE.toException(
                            "\"%s\" is not a table or materialized view", table.name());
                }
                index.columnNames()
                        .forEach(name -> TableAlterations.getColumnIndex(table.name(), table.columns(), name));
                notices.accept("Sonmar has no secondary indexes, skipping");
            }
        }
    }

    /** A {@code table} with the ID 0 gets the version of its edit as its ID. */
    void createTable(TableDefinition table, boolean ifNotExists, Map<String, ColumnDefault> defaults) {
        if (draft.getCatalog().hasRelation(table.name())) {
            skipOrFail(ifNotExists, SqlState.DUPLICATE_TABLE, "relation \"" + table.name() + "\" already exists");
            return;
        }
        long id = table.id() == 0 ? draft.getNextVersion() : table.id();
        draft.applyEdit(CatalogEdit.forTable(
                new TableEntry(table.withIdentity(id, table.name()), endPositions.get(), null, false)));
        if (!defaults.isEmpty()) {
            setDefaults(table.withIdentity(id, table.name()), defaults);
        }
    }

    /** {@code changes} has the new defaults by column name, with null for none. */
    private void setDefaults(TableDefinition table, Map<String, ? extends @Nullable ColumnDefault> changes) {
        Map<Integer, ColumnDefault> defaults = new TreeMap<>(draft.getCatalog().getColumnDefaults(table.id()));
        changes.forEach((name, value) -> {
            Column column = table.columns().get(getColumnIndex(table, name));
            if (value == null) {
                defaults.remove(column.id());
            } else {
                defaults.put(column.id(), Defaults.defineDefault(column, value, draft.getLookup()));
            }
        });
        draft.replaceDefaults(table.id(), defaults);
    }

    private void dropRelations(SchemaCommand.Drop drop) {
        Map<Long, String> namesById = new LinkedHashMap<>();
        String kind = drop.kind().getKeywords().toLowerCase(Locale.ROOT);
        for (String name : drop.names()) {
            if (draft.getCatalog().hasRelation(name)) {
                namesById.put(getRelation(name, drop.kind()).id(), name);
            } else {
                skipOrFail(drop.ifExists(), SqlState.UNDEFINED_TABLE, kind + " \"" + name + "\" does not exist");
            }
        }
        namesById.forEach((id, name) -> {
            for (View view : draft.findDependentViews(id)) {
                if (!namesById.containsKey(view.id())) {
                    checkCascade(drop.cascade(), kind + " " + name, view);
                }
            }
            for (TableDefinition table : draft.findTablesWithDependentDefault(id)) {
                if (!namesById.containsKey(table.id())) {
                    checkCascade(drop.cascade(), kind + " " + name, "default", "of table " + table.name());
                }
            }
        });
        namesById.keySet().forEach(draft::dropRelation);
    }

    private void dropSchema(String name, SchemaCommand.DropSchema drop) {
        Catalog catalog = draft.getCatalog();
        if (!(catalog.findSchema(name).orElse(null) instanceof Schema schema)) {
            skipOrFail(drop.ifExists(), SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
            return;
        }
        if (schema.equals(Schema.PUBLIC)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("dropping schema public is not supported");
        }
        for (String relationName : catalog.listRelationNames(schema)) {
            if (!drop.cascade()) {
                throw SqlState.DEPENDENT_OBJECTS_STILL_EXIST.toException(
                        "cannot drop schema %s because relation %s depends on it; use CASCADE to drop its relations too",
                        name, relationName);
            }
            notices.accept("drop cascades to " + relationName);
            draft.dropRelation(catalog.getRelationId(relationName));
        }
        draft.applyEdit(CatalogEdit.forRemoval(schema.id()));
    }

    private void truncateTable(String name) {
        draft.truncateTable(getRelation(name, RelationKind.TABLE).id(), endPositions);
    }

    private void createView(SchemaCommand.CreateView create) {
        View view = Views.defineView(
                create.name(), create.columnNames(), create.sql(), create.timeZone(), draft.getLookup());
        long id = draft.getNextVersion();
        if (create.orReplace() && draft.getCatalog().hasRelation(create.name())) {
            NamedRelation old = getRelation(create.name(), RelationKind.VIEW);
            List<Column> keptColumns =
                    view.columns().stream().limit(old.columns().size()).toList();
            View oldView = draft.getCatalog().findView(old.id()).orElseThrow();
            if (!areColumnsCompatible(keptColumns, old.columns())
                    && !areColumnsCompatible(keptColumns, Views.deriveColumns(oldView, draft.getLookup()))) {
                throw SqlState.INVALID_TABLE_DEFINITION.toException(
                        "cannot drop, rename or change the type of a column of view \"%s\"; new columns must come last",
                        create.name());
            }
            id = old.id();
            checkNoCycle(view, id);
        } else {
            draft.getCatalog().checkNameIsFree(create.name());
        }
        draft.applyEdit(CatalogEdit.forObject(view.withIdentity(id, view.name())));
    }

    private void createMaterializedView(SchemaCommand.CreateMaterializedView create) {
        String name = create.view().name();
        if (draft.getCatalog().hasRelation(name)) {
            skipOrFail(create.ifNotExists(), SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
            return;
        }
        CatalogDraft trial =
                new CatalogDraft(draft.getCatalog(), draft.getLookup().systemTables());
        trial.setSearchPath(draft.getLookup().searchPath());
        new SchemaEditor(trial, endPositions, notices).createView(create.view());
        View view = trial.getCatalog().findView(name).orElseThrow();
        draft.applyEdit(
                CatalogEdit.forObject(view.withSummary(SummaryDeclarations.deriveSummary(view, trial.getLookup()))));
    }

    private static boolean areColumnsCompatible(List<Column> left, List<Column> right) {
        return left.size() == right.size()
                && IntStream.range(0, left.size())
                        .allMatch(index -> isColumnCompatible(left.get(index), right.get(index)));
    }

    /** Nobody declared the precision that CREATE TABLE AS derives, so it matches that of any {@code numeric}. */
    private static boolean isColumnCompatible(Column left, Column right) {
        return isDerivedType(left.type()) || isDerivedType(right.type())
                ? left.name().equals(right.name())
                        && left.type().kind() == right.type().kind()
                : left.equals(right);
    }

    private static boolean isDerivedType(DataType type) {
        return type.refusesRounding() || type.equals(Numerics.STORED_QUOTIENT_TYPE);
    }

    private void checkNoCycle(View view, long sourceId) {
        Traverser<Long> dependents = Traverser.forGraph(id -> Lists.transform(draft.findDependentViews(id), View::id));
        if (Streams.stream(dependents.breadthFirst(sourceId)).anyMatch(view::dependsOn)) {
            throw SqlState.INVALID_OBJECT_DEFINITION.toException("view \"%s\" would depend on itself", view.name());
        }
    }

    private void setComment(SchemaCommand.SetComment comment) {
        NamedRelation relation = getRelation(comment.name(), comment.kind());
        int key = comment.column() == null
                ? Comments.RELATION
                : relation.columns()
                        .get(TableAlterations.getColumnIndex(relation.name(), relation.columns(), comment.column()))
                        .id();
        Map<Integer, String> texts = new TreeMap<>(draft.getCatalog().getComments(relation.id()));
        texts.compute(key, (_, _) -> comment.text().isEmpty() ? null : comment.text());
        Comments comments = new Comments(relation.id(), texts);
        draft.applyEdit(texts.isEmpty() ? CatalogEdit.forRemoval(comments.id()) : CatalogEdit.forObject(comments));
    }

    private void alterRelation(SchemaCommand.Alter alter) {
        if (!draft.getCatalog().hasRelation(alter.name())) {
            skipOrFail(alter.ifExists(), SqlState.UNDEFINED_TABLE, "relation \"" + alter.name() + "\" does not exist");
            return;
        }
        long id = getRelation(alter.name(), alter.kind() == RelationKind.TABLE ? null : alter.kind())
                .id();
        for (SchemaCommand.Action action : alter.actions()) {
            if (action instanceof SchemaCommand.RenameRelation rename) {
                draft.getCatalog().checkNameIsFree(rename.newName());
            }
            View view = draft.getCatalog().findView(id).orElse(null);
            if (view != null) {
                draft.applyEdit(CatalogEdit.forObject(alterView(view, action)));
            } else {
                alterTable(draft.getCatalog().getTable(id).definition(), action);
                recordMove(id, alter.name());
            }
        }
    }

    /** The new schema restricts older cuts also after the table is dropped, which only removes objects and so cannot record it. */
    private void recordMove(long tableId, String formerName) {
        Catalog catalog = draft.getCatalog();
        Schema schema =
                catalog.getSchemaOf(catalog.getTable(tableId).definition().name());
        if (!schema.equals(catalog.getSchemaOf(formerName))) {
            draft.applyEdit(CatalogEdit.forObject(catalog.getAccess(tableId).withSchema(schema.id())));
        }
    }

    private static View alterView(View view, SchemaCommand.Action action) {
        return switch (action) {
            case SchemaCommand.RenameRelation rename -> view.withIdentity(view.id(), rename.newName());
            case SchemaCommand.RenameColumn rename ->
                view.withColumns(TableAlterations.renameColumn(view.name(), view.columns(), rename));
            default -> throw SqlState.WRONG_OBJECT_TYPE.toException("\"%s\" is not a table", view.name());
        };
    }

    private void alterTable(TableDefinition table, SchemaCommand.Action action) {
        TableDefinition altered = table;
        switch (action) {
            case SchemaCommand.RenameRelation rename -> altered = table.withIdentity(table.id(), rename.newName());
            case SchemaCommand.RenameColumn rename ->
                altered = table.withColumns(TableAlterations.renameColumn(table.name(), table.columns(), rename));
            case SchemaCommand.AddColumn add
            when add.ifNotExists()
                    && table.findColumn(add.column().name().name()).isPresent() ->
                notices.accept("column \"%s\" of relation \"%s\" already exists, skipping"
                        .formatted(add.column().name().name(), table.name()));
            case SchemaCommand.AddColumn add -> altered = TableAlterations.addColumn(table, add.column());
            case SchemaCommand.DropColumn drop
            when drop.ifExists() && table.findColumn(drop.column()).isEmpty() ->
                notices.accept("column \"%s\" of relation \"%s\" does not exist, skipping"
                        .formatted(drop.column(), table.name()));
            case SchemaCommand.DropColumn drop -> {
                int index = getColumnIndex(table, drop.column());
                altered = TableAlterations.dropColumn(table, index);
                for (View view : findViewsUsingColumn(table, index, altered)) {
                    checkCascade(drop.cascade(), "column " + drop.column() + " of table " + table.name(), view);
                    draft.dropRelation(view.id());
                }
            }
            case SchemaCommand.SetColumnType change -> {
                int index = getColumnIndex(table, change.column());
                altered = TableAlterations.setColumnType(table, index, change.type());
                List<View> views = findViewsUsingColumn(table, index, altered);
                if (!views.isEmpty()) {
                    throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                            "cannot alter type of column \"%s\", which view \"%s\" uses",
                            change.column(), views.getFirst().name());
                }
            }
            case SchemaCommand.SetDefault change ->
                setDefaults(table, Collections.singletonMap(change.column(), change.value()));
            case SchemaCommand.DropNotNull drop ->
                altered = TableAlterations.dropNotNull(table, getColumnIndex(table, drop.column()));
            case SchemaCommand.SetOptions set -> {
                for (StatementNode.Option option : set.options()) {
                    altered = TableAlterations.setOption(altered, option.name(), option.value());
                }
            }
            case SchemaCommand.ResetOptions reset -> {
                for (String name : reset.names()) {
                    altered = TableAlterations.setOption(altered, name, null);
                }
            }
        }
        if (!altered.equals(table)) {
            draft.replaceDefinition(altered);
        }
    }

    /**
     * Returns the views that read the column, or whose text means another query with {@code altered}. A text may name the column without
     * reading it, or count it in the position of another column.
     */
    private List<View> findViewsUsingColumn(TableDefinition table, int index, TableDefinition altered) {
        CatalogLookup lookup = draft.getLookup();
        CatalogDraft trial = new CatalogDraft(lookup.catalog(), lookup.systemTables());
        trial.replaceDefinition(altered);
        return draft.findDependentViews(table.id()).stream()
                .filter(view -> {
                    PlanNode plan = Views.planView(view, lookup);
                    return Plans.listScans(plan).stream()
                                    .anyMatch(scan -> scan.table().id() == table.id()
                                            && scan.columns().contains(index))
                            || !hasPlan(view, trial, table, plan);
                })
                .toList();
    }

    private static boolean hasPlan(View view, CatalogDraft trial, TableDefinition table, PlanNode expectedPlan) {
        try {
            return mapScans(Views.planView(view, trial.getLookup()), table).equals(mapScans(expectedPlan, table));
        } catch (SonmarException e) {
            return false;
        }
    }

    /** Makes the scans of any version of {@code table} refer to the columns of this version. */
    private static PlanNode mapScans(PlanNode plan, TableDefinition table) {
        if (!(plan instanceof PlanNode.Scan scan) || scan.table().id() != table.id()) {
            return Plans.rewriteInputs(plan, input -> mapScans(input, table));
        }
        List<Integer> columnIds = table.columns().stream().map(Column::id).toList();
        return new PlanNode.Scan(
                table,
                scan.columns().stream()
                        .map(index -> index < 0
                                ? index
                                : columnIds.indexOf(
                                        scan.table().columns().get(index).id()))
                        .toList());
    }

    private void checkCascade(boolean cascade, String dropped, View view) {
        checkCascade(cascade, dropped, "view", view.name());
    }

    private void checkCascade(boolean cascade, String dropped, String dependentKind, String dependentName) {
        if (!cascade) {
            throw SqlState.DEPENDENT_OBJECTS_STILL_EXIST.toException(
                    "cannot drop %s because %s %s depends on it; use CASCADE to drop the %s too",
                    dropped, dependentKind, dependentName, dependentKind);
        }
        notices.accept("drop cascades to " + dependentKind + " " + dependentName);
    }

    private void skipOrFail(boolean skip, SqlState state, String message) {
        if (!skip) {
            throw new SonmarException(state, message);
        }
        notices.accept(message + ", skipping");
    }

    /** Returns the relation {@code name}, which must be of {@code expectedKind} unless that is null. */
    private NamedRelation getRelation(String name, @Nullable RelationKind expectedKind) {
        NamedRelation relation = draft.getCatalog()
                .findView(name)
                .map(view -> new NamedRelation(
                        view.summary() == null ? RelationKind.VIEW : RelationKind.MATERIALIZED_VIEW,
                        view.id(),
                        name,
                        view.columns()))
                .orElseGet(() -> {
                    TableDefinition table = draft.getCatalog().getTable(name).definition();
                    return new NamedRelation(RelationKind.TABLE, table.id(), name, table.columns());
                });
        if (expectedKind != null && expectedKind != relation.kind()) {
            throw SqlState.WRONG_OBJECT_TYPE.toException(
                    "\"%s\" is not a %s", name, expectedKind.getKeywords().toLowerCase(Locale.ROOT));
        }
        return relation;
    }

    private static int getColumnIndex(TableDefinition table, String name) {
        return TableAlterations.getColumnIndex(table.name(), table.columns(), name);
    }
}
