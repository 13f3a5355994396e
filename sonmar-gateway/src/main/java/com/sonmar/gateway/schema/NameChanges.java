package com.sonmar.gateway.schema;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How one step of DDL changes what names denote for other sessions.
 *
 * @param renamedTableIds the tables whose name it changes, or from which it removes a column's name
 * @param publishedIds the relations that it makes readable under another name, or in which it replaces a column
 * @param replacedIds the relations whose committed name it gives to another relation
 * @param replacedColumnIds by table ID, the columns whose committed name it gives to another column
 */
record NameChanges(
        Set<Long> renamedTableIds,
        Set<Long> publishedIds,
        Set<Long> replacedIds,
        SetMultimap<Long, Integer> replacedColumnIds) {
    static NameChanges createEmpty() {
        return new NameChanges(new HashSet<>(), new HashSet<>(), new HashSet<>(), HashMultimap.create());
    }

    /** Describes {@code edits}, which change the transaction's catalog from {@code previous} to {@code next}. */
    static NameChanges ofEdits(List<CatalogEdit> edits, Catalog committed, Catalog previous, Catalog next) {
        NameChanges changes = createEmpty();
        for (CatalogEdit edit : edits) {
            next.findTable(edit.id())
                    .ifPresent(table -> changes.addTable(
                            previous.getTable(edit.id()).definition(), table.definition(), committed, next));
            next.findView(edit.id())
                    .filter(view -> committed.hasRelation(view.name()))
                    .ifPresent(view -> changes.addName(view.name(), view.id(), committed, next));
        }
        return changes;
    }

    /** Describes the step that gives a staging table the name of {@code table}. */
    static NameChanges ofNewTable(TableDefinition table, Catalog committed) {
        NameChanges changes = createEmpty();
        changes.renamedTableIds.add(table.id());
        if (committed.hasRelation(table.name())) {
            changes.addName(table.name(), table.id(), committed, committed);
        }
        return changes;
    }

    /** Returns whether the step gives the name of the table, or of one of its {@code columnIds}, to another one. */
    boolean replacesName(long tableId, Set<Integer> columnIds) {
        return replacedIds.contains(tableId) || !Collections.disjoint(replacedColumnIds.get(tableId), columnIds);
    }

    private void addTable(TableDefinition previous, TableDefinition table, Catalog committed, Catalog next) {
        if (!previous.name().equals(table.name())) {
            renamedTableIds.add(table.id());
            addName(table.name(), table.id(), committed, next);
        }
        if (!mapColumnIds(table).entrySet().containsAll(mapColumnIds(previous).entrySet())) {
            renamedTableIds.add(table.id());
        }
        committed.findTable(table.id()).ifPresent(entry -> {
            List<Column> replaced = entry.definition().listReplacedColumns(table);
            replaced.forEach(column -> replacedColumnIds.put(table.id(), column.id()));
            if (!entry.definition().listReplacedColumns(previous).containsAll(replaced)) {
                publishedIds.add(table.id());
            }
        });
    }

    private void addName(String name, long relationId, Catalog committed, Catalog next) {
        Optional<Long> formerId = committed
                .findTable(name)
                .map(entry -> entry.definition().id())
                .or(() -> committed.findView(name).map(View::id));
        formerId.filter(id -> id != relationId).ifPresent(replacedIds::add);
        publishedIds.addAll(Sets.difference(
                listReadIds(next, relationId),
                formerId.map(id -> listReadIds(committed, id)).orElse(Set.of())));
    }

    /** Returns the IDs of the relation, and of all that it reads if it is a view. */
    private static Set<Long> listReadIds(Catalog catalog, long relationId) {
        return Sets.newHashSet(Traverser.<Long>forGraph(id -> catalog.findView(id).stream()
                        .flatMap(view -> view.sources().values().stream())
                        .map(source -> source.relationId())
                        .toList())
                .breadthFirst(relationId));
    }

    private static Map<String, Integer> mapColumnIds(TableDefinition table) {
        return table.columns().stream().collect(Collectors.toMap(Column::name, Column::id));
    }
}
