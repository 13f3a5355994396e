package com.sonmar.gateway.security;

import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.type.DataType;
import com.sonmar.gateway.system.SystemTable;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The system tables of users and grants. Like PostgreSQL's, every user can read them, and they hold no verifier. */
public final class AccountTables {
    private static final Account ADMIN = new Account(User.ADMIN.id(), User.ADMIN.name(), null, true, Map.of());

    private record GrantRow(String userName, String tableName, Privilege privilege, boolean isTableDropped) {}

    private AccountTables() {}

    public static void registerTables(SystemTables tables, CatalogStore catalogStore) {
        tables.register(new SystemTable<>("sonmar.users", context -> listUsers(context.getCatalog()))
                .addColumn("user_name", DataType.TEXT, Account::name)
                .addColumn("superuser", DataType.BOOLEAN, Account::superuser));
        tables.register(new SystemTable<>("sonmar.grants", context -> listGrants(context.getCatalog(), catalogStore))
                .addColumn("user_name", DataType.TEXT, GrantRow::userName)
                .addColumn("table_name", DataType.TEXT, GrantRow::tableName)
                .addColumn("privilege", DataType.TEXT, GrantRow::privilege)
                .addColumn("table_dropped", DataType.BOOLEAN, GrantRow::isTableDropped));
    }

    /** Returns the built-in user and every account that is a user. */
    public static List<Account> listUsers(Catalog catalog) {
        return Stream.concat(
                        Stream.of(ADMIN),
                        catalog.getAccounts().stream()
                                .filter(account -> !account.name().equals(Account.PUBLIC_NAME)))
                .toList();
    }

    private static List<GrantRow> listGrants(Catalog catalog, CatalogStore catalogStore) {
        List<TableDefinition> tables = Stream.concat(
                        catalog.getTables().stream().map(TableEntry::definition),
                        DroppedTables.listGrantedTables(catalog, catalogStore).stream())
                .toList();
        Set<GrantRow> rows = new LinkedHashSet<>();
        for (Account account : catalog.getAccounts()) {
            for (TableDefinition table : tables) {
                Arrays.stream(Privilege.values())
                        .filter(privilege -> account.hasPrivilege(table.id(), privilege))
                        .forEach(privilege -> rows.add(new GrantRow(
                                account.name(),
                                table.name(),
                                privilege,
                                catalog.findTable(table.id()).isEmpty())));
            }
        }
        return List.copyOf(rows);
    }
}
