package com.sonmar.gateway.security;

import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.type.DataType;
import com.sonmar.gateway.system.SystemTable;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The system tables of users and grants. Like PostgreSQL's, every user can read them, and they hold no verifier. */
public final class AccountTables {
    private static final Account ADMIN = new Account(User.ADMIN.id(), User.ADMIN.name(), null, true, Map.of());

    private record GrantRow(String userName, String tableName, Privilege privilege) {}

    private AccountTables() {}

    public static void registerTables(SystemTables tables) {
        tables.register(new SystemTable<>(
                        "sonmar.users", context -> listUsers(context.getCut().getCatalog()))
                .addColumn("user_name", DataType.TEXT, Account::name)
                .addColumn("superuser", DataType.BOOLEAN, Account::superuser));
        tables.register(new SystemTable<>(
                        "sonmar.grants", context -> listGrants(context.getCut().getCatalog()))
                .addColumn("user_name", DataType.TEXT, GrantRow::userName)
                .addColumn("table_name", DataType.TEXT, GrantRow::tableName)
                .addColumn("privilege", DataType.TEXT, GrantRow::privilege));
    }

    /** Returns the built-in user and every account that is a user. */
    public static List<Account> listUsers(Catalog catalog) {
        return Stream.concat(
                        Stream.of(ADMIN),
                        catalog.getAccounts().stream()
                                .filter(account -> !account.name().equals(Account.PUBLIC_NAME)))
                .toList();
    }

    private static List<GrantRow> listGrants(Catalog catalog) {
        List<GrantRow> rows = new ArrayList<>();
        for (Account account : catalog.getAccounts()) {
            for (TableEntry table : catalog.getTables()) {
                Arrays.stream(Privilege.values())
                        .filter(privilege ->
                                account.hasPrivilege(table.definition().id(), privilege))
                        .forEach(privilege -> rows.add(
                                new GrantRow(account.name(), table.definition().name(), privilege)));
            }
        }
        return rows;
    }
}
