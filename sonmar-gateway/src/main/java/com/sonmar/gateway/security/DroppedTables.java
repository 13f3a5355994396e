package com.sonmar.gateway.security;

import com.sonmar.common.schema.CatalogObject.SavedCut;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.gateway.schema.StagingNames;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the dropped tables, columns and schemas whose grants still have an effect, because a retained or saved cut has them. */
final class DroppedTables {
    private DroppedTables() {}

    /** Returns the definitions that readable cuts have of the tables that have a grant in {@code catalog} but no entry. */
    static List<TableDefinition> listGrantedTables(Catalog catalog, CatalogStore store) {
        Set<Long> tableIds = catalog.getAccounts().stream()
                .flatMap(account ->
                        Stream.concat(account.grants().keySet().stream(), account.columnGrants().keySet().stream()))
                .filter(id -> id != Schema.DATABASE_ID
                        && catalog.findRelationName(id).isEmpty()
                        && catalog.findSchema(id).isEmpty())
                .collect(Collectors.toSet());
        return listReadableDefinitions(tableIds, store);
    }

    /** Returns the dropped columns of the existing {@code table} that have a grant in {@code catalog}, under each name that a readable cut has. */
    static List<Column> listGrantedColumns(TableDefinition table, Catalog catalog, CatalogStore store) {
        Set<Integer> columnIds = catalog.getAccounts().stream()
                .flatMap(account -> account.columnGrants().getOrDefault(table.id(), Set.of()).stream())
                .filter(id -> table.columns().stream().noneMatch(column -> column.id() == id))
                .collect(Collectors.toSet());
        return listReadableDefinitions(columnIds.isEmpty() ? Set.of() : Set.of(table.id()), store).stream()
                .flatMap(definition -> definition.columns().stream())
                .filter(column -> columnIds.contains(column.id()))
                .distinct()
                .toList();
    }

    /** Returns the IDs of the dropped schemas that have a USAGE grant in {@code catalog}, and that a readable cut has as {@code name}. */
    static List<Long> listGrantedSchemaIds(String name, Catalog catalog, CatalogStore store) {
        long latestVersion = store.getCached().getVersion();
        return catalog.getAccounts().stream()
                .flatMap(account ->
                        account.grants().keySet().stream().filter(id -> account.hasPrivilege(id, Privilege.USAGE)))
                .distinct()
                .filter(id -> id <= latestVersion && catalog.findSchema(id).isEmpty())
                // A schema's ID is the version that created it, so the first retained version from there on has it if
                // any does.
                .filter(id -> Stream.concat(
                                Stream.of(Math.max(id, store.getCachedHorizon())),
                                catalog.getSavedCuts().stream().map(SavedCut::catalogVersion))
                        .flatMap(version -> store.getVersion(version).findSchema(id).stream())
                        .anyMatch(schema -> schema.name().equals(name)))
                .toList();
    }

    private static List<TableDefinition> listReadableDefinitions(Set<Long> tableIds, CatalogStore store) {
        if (tableIds.isEmpty()) {
            return List.of();
        }
        return store.readHistory().stream()
                .filter(history -> tableIds.contains(history.tableId()))
                .flatMap(history -> Stream.concat(
                        history.retained().stream(), history.saved().stream().map(TableHistory.SavedEntry::entry)))
                .map(TableEntry::definition)
                .filter(table -> !StagingNames.isHiddenName(table.name()))
                .distinct()
                .toList();
    }
}
