package com.sonmar.gateway.security;

import com.google.common.collect.Streams;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.type.DataType;
import com.sonmar.gateway.system.SystemTable;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The system tables of users and grants. Like PostgreSQL's, every user can read them, and they hold no verifier. */
public final class AccountTables {

    private record GrantRow(String userName, String tableName, String privilege, boolean isTableDropped) {}

    private AccountTables() {}

    public static void registerTables(SystemTables tables, CatalogStore catalogStore) {
        tables.register(new SystemTable<>("sonmar.users", context -> new Roles(context.getCatalog()).listRoles())
                .addColumn("user_name", DataType.TEXT, Account::name)
                .addColumn("superuser", DataType.BOOLEAN, Account::superuser));
        tables.register(new SystemTable<>("sonmar.grants", context -> listGrants(context.getCatalog(), catalogStore))
                .addColumn("user_name", DataType.TEXT, GrantRow::userName)
                .addColumn("table_name", DataType.TEXT, GrantRow::tableName)
                .addColumn("privilege", DataType.TEXT, GrantRow::privilege)
                .addColumn("table_dropped", DataType.BOOLEAN, GrantRow::isTableDropped));
    }

    private static List<GrantRow> listGrants(Catalog catalog, CatalogStore catalogStore) {
        List<TableDefinition> droppedTables = DroppedTables.listGrantedTables(catalog, catalogStore);
        List<Map.Entry<Long, String>> relations = Streams.concat(
                        catalog.getTables().stream()
                                .map(TableEntry::definition)
                                .map(table -> Map.entry(table.id(), table.name())),
                        catalog.getViews().stream().map(view -> Map.entry(view.id(), view.name())),
                        droppedTables.stream().map(table -> Map.entry(table.id(), table.name())))
                .toList();
        // No other catalog has the grants on a dropped column, or on a column of a dropped table.
        Map<TableDefinition, List<Column>> droppedColumnsByTable = new LinkedHashMap<>();
        droppedTables.forEach(table -> droppedColumnsByTable.put(table, table.columns()));
        for (TableEntry entry : catalog.getTables()) {
            List<Column> columns = DroppedTables.listGrantedColumns(entry.definition(), catalog, catalogStore);
            if (!columns.isEmpty()) {
                droppedColumnsByTable.put(entry.definition(), columns);
            }
        }
        Set<GrantRow> rows = new LinkedHashSet<>();
        for (Account account : catalog.getAccounts()) {
            for (Map.Entry<Long, String> relation : relations) {
                Arrays.stream(Privilege.values())
                        .filter(privilege -> account.hasPrivilege(relation.getKey(), privilege))
                        .forEach(privilege -> rows.add(new GrantRow(
                                account.name(),
                                relation.getValue(),
                                privilege.name(),
                                catalog.findRelationName(relation.getKey()).isEmpty())));
            }
            droppedColumnsByTable.forEach((table, columns) -> columns.stream()
                    .filter(column -> account.columnGrants()
                            .getOrDefault(table.id(), Set.of())
                            .contains(column.id()))
                    .forEach(column -> rows.add(new GrantRow(
                            account.name(),
                            table.name(),
                            "READ (" + column.name() + ")",
                            catalog.findTable(table.id()).isEmpty()))));
        }
        return List.copyOf(rows);
    }
}
