package com.sonmar.gateway.security;

import com.google.common.collect.Sets;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.gateway.schema.StagingNames;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import com.sonmar.pgwire.ScramVerifier;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.AccountStatement.Scope;
import com.sonmar.sql.statement.AccountStatement.UserOptions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks an account statement against the latest catalog, and turns it into edits of that catalog. */
public record AccountEdits(Permissions permissions, CatalogStore catalogStore) {
    private static final Pattern MD5_HASH = Pattern.compile("md5[0-9a-f]{32}");

    public static String getCommandTag(AccountStatement statement) {
        return switch (statement) {
            case AccountStatement.CreateUser _ -> "CREATE ROLE";
            case AccountStatement.AlterUser _ -> "ALTER ROLE";
            case AccountStatement.DropUser _ -> "DROP ROLE";
            case AccountStatement.Grant _ -> "GRANT";
            case AccountStatement.Revoke _ -> "REVOKE";
        };
    }

    public List<CatalogEdit> createEdits(AccountStatement statement) {
        List<CatalogEdit> edits = switch (statement) {
            case AccountStatement.CreateUser create -> List.of(createUser(create.name(), create.options()));
            case AccountStatement.AlterUser alter -> List.of(alterUser(alter.name(), alter.options()));
            case AccountStatement.DropUser drop -> dropUsers(drop);
            case AccountStatement.Grant grant -> grantPrivileges(grant.scope());
            case AccountStatement.Revoke revoke -> revokePrivileges(revoke.scope());
        };
        return edits.isEmpty() ? List.of(CatalogEdit.NONE) : edits;
    }

    private CatalogEdit createUser(String name, UserOptions options) {
        permissions.checkSuperuser();
        checkNotReserved(name);
        if (permissions.catalog().findAccount(name).isPresent()) {
            throw SqlState.DUPLICATE_OBJECT.toException("role \"%s\" already exists", name);
        }
        if (name.contains(":")) {
            throw SqlState.INVALID_NAME.toException(
                    "role name \"%s\" has a colon, which HTTP authentication cannot carry", name);
        }
        return applyOptions(createAccount(name), options);
    }

    private CatalogEdit alterUser(String name, UserOptions options) {
        if (options.superuser() != null || !name.equals(permissions.user().name())) {
            permissions.checkSuperuser();
        }
        // This throws for a dropped user whose name has been reused.
        permissions.isSuperuser();
        return applyOptions(getAccount(name), options);
    }

    private List<CatalogEdit> dropUsers(AccountStatement.DropUser drop) {
        permissions.checkSuperuser();
        drop.names().forEach(AccountEdits::checkNotReserved);
        return drop.names().stream()
                .filter(name -> !drop.ifExists()
                        || permissions.catalog().findAccount(name).isPresent())
                .map(name -> CatalogEdit.forRemoval(getAccount(name).id()))
                .toList();
    }

    private List<CatalogEdit> grantPrivileges(Scope scope) {
        return changeGrants(scope, getTableIds(scope.tableNames()), Sets::union);
    }

    /** Also revokes on the dropped tables in {@code scope}, which older cuts still read. */
    private List<CatalogEdit> revokePrivileges(Scope scope) {
        Catalog catalog = permissions.catalog();
        List<TableDefinition> droppedTables = DroppedTables.listGrantedTables(catalog, catalogStore);
        List<String> names = scope.tableNames();
        Set<Long> tableIds = new HashSet<>(getTableIds(
                names == null
                        ? null
                        : names.stream()
                                .filter(name -> catalog.findTable(name).isPresent()
                                        || droppedTables.stream()
                                                .map(TableDefinition::name)
                                                .noneMatch(name::equals))
                                .toList()));
        for (TableDefinition table : droppedTables) {
            if (names == null || names.contains(table.name())) {
                // The ADMIN of a table that has taken the name is checked above.
                if (catalog.findTable(table.name()).isEmpty()) {
                    permissions.checkPrivilege(table, Privilege.ADMIN);
                }
                tableIds.add(table.id());
            }
        }
        return changeGrants(scope, tableIds, Sets::difference);
    }

    /** Returns the IDs of the tables {@code names}, or if null of all committed tables, after checking ADMIN on each. */
    private Set<Long> getTableIds(@Nullable List<String> names) {
        List<TableEntry> tables = names == null
                ? permissions.catalog().getTables().stream()
                        .filter(table ->
                                !StagingNames.isStagingName(table.definition().name()))
                        .toList()
                : names.stream().map(this::getTable).toList();
        tables.forEach(table -> permissions.checkPrivilege(table.definition(), Privilege.ADMIN));
        return tables.stream().map(table -> table.definition().id()).collect(Collectors.toSet());
    }

    private List<CatalogEdit> changeGrants(Scope scope, Set<Long> tableIds, BinaryOperator<Set<Privilege>> combine) {
        Catalog catalog = permissions.catalog();
        return scope.userNames().stream()
                .map(name -> {
                    Account account = name.equals(Account.PUBLIC_NAME)
                            ? catalog.findAccount(name).orElseGet(() -> createAccount(name))
                            : getAccount(name);
                    Map<Long, Set<Privilege>> grants = new HashMap<>(account.grants());
                    for (long tableId : tableIds) {
                        grants.compute(
                                tableId,
                                (_, held) ->
                                        Set.copyOf(combine.apply(held == null ? Set.of() : held, scope.privileges())));
                    }
                    grants.values().removeIf(Set::isEmpty);
                    return CatalogEdit.forObject(
                            new Account(account.id(), name, account.verifier(), account.superuser(), grants));
                })
                .toList();
    }

    private static CatalogEdit applyOptions(Account account, UserOptions options) {
        return CatalogEdit.forObject(new Account(
                account.id(),
                account.name(),
                options.password() == null ? account.verifier() : createVerifier(options.password()),
                Objects.requireNonNullElse(options.superuser(), account.superuser()),
                account.grants()));
    }

    private static @Nullable String createVerifier(String password) {
        if (MD5_HASH.matcher(password).matches()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "MD5 password hashes are not supported; use SCRAM-SHA-256");
        }
        if (password.isEmpty()) {
            return null;
        }
        return (password.startsWith(ScramVerifier.PREFIX)
                        ? ScramVerifier.parseText(password)
                        : ScramVerifier.hashPassword(password))
                .toText();
    }

    /** Like a table, an account takes the version that creates it as its ID. */
    private Account createAccount(String name) {
        return new Account(permissions.catalog().getVersion() + 1, name, null, false, Map.of());
    }

    private TableEntry getTable(String name) {
        if (permissions.catalog().findView(name).isPresent()) {
            throw SqlState.WRONG_OBJECT_TYPE.toException(
                    "\"%s\" is a view, which needs the privileges of the tables that it reads", name);
        }
        return permissions.catalog().getTable(name);
    }

    private Account getAccount(String name) {
        checkNotReserved(name);
        return permissions
                .catalog()
                .findAccount(name)
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.toException("role \"%s\" does not exist", name));
    }

    private static void checkNotReserved(String name) {
        if (name.equals(User.ADMIN.name()) || name.equals(Account.PUBLIC_NAME)) {
            throw SqlState.RESERVED_NAME.toException("role \"%s\" is built in and cannot be changed", name);
        }
    }
}
