package com.sonmar.gateway.security;

import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.gateway.schema.StagingNames;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the dropped tables whose grants still have an effect, because a retained or saved cut has the table. */
final class DroppedTables {
    private DroppedTables() {}

    /** Returns the definitions that readable cuts have of the tables that have a grant in {@code catalog} but no entry. */
    static List<TableDefinition> listGrantedTables(Catalog catalog, CatalogStore store) {
        Set<Long> tableIds = catalog.getAccounts().stream()
                .flatMap(account ->
                        Stream.concat(account.grants().keySet().stream(), account.columnGrants().keySet().stream()))
                .filter(id -> id != Schema.DATABASE_ID
                        && catalog.findRelationName(id).isEmpty()
                        && catalog.getSchemas().stream().noneMatch(schema -> schema.id() == id))
                .collect(Collectors.toSet());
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
