package com.sonmar.sql.statement;

import com.sonmar.common.security.AccessOption;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.security.RoleFlag;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement about roles, privileges, owners or row policies. A name of a role may be {@link #CURRENT_USER} or {@link #SESSION_USER}. */
public sealed interface AccountStatement {
    /** No identifier has the first character of this and the next name. */
    String CURRENT_USER = "\0current_user";

    String SESSION_USER = "\0session_user";

    String getTag();

    /** The statements that change roles. */
    sealed interface RoleStatement extends AccountStatement {
        @Override
        default String getTag() {
            return switch (this) {
                case CreateRole _ -> "CREATE ROLE";
                case AlterRole _, SetRoleSetting _ -> "ALTER ROLE";
                case DropRole _ -> "DROP ROLE";
                case ChangeMembership change -> change.isGrant() ? "GRANT ROLE" : "REVOKE ROLE";
            };
        }
    }

    /** {@code memberships} are those of the clauses IN ROLE, ROLE and ADMIN. */
    record CreateRole(String name, RoleOptions options, List<ChangeMembership> memberships) implements RoleStatement {}

    record AlterRole(String name, RoleOptions options) implements RoleStatement {}

    /** A null {@code value} resets the setting, and a null {@code setting} all of them. */
    record SetRoleSetting(
            String name, @Nullable String setting, @Nullable String value) implements RoleStatement {}

    record DropRole(List<String> names, boolean ifExists) implements RoleStatement {}

    /** A REVOKE with {@code adminOption} removes only that option. */
    record ChangeMembership(boolean isGrant, List<String> roleNames, List<String> memberNames, boolean adminOption)
            implements RoleStatement {}

    /** An option that the statement does not mention is null, or not in {@code flags}. {@code password} is empty for PASSWORD NULL. */
    record RoleOptions(
            @Nullable String password,
            @Nullable Boolean superuser,
            Map<RoleFlag, Boolean> flags,
            @Nullable Integer connectionLimit) {
        @Override
        public String toString() {
            return "RoleOptions[superuser=" + superuser + ", flags=" + flags + "]";
        }
    }

    /** GRANT or REVOKE of {@code privileges}, and of READ on the columns {@code columnNames}. */
    record ChangeGrants(
            boolean isGrant,
            Set<Privilege> privileges,
            List<String> columnNames,
            GrantTarget target,
            List<String> roleNames)
            implements AccountStatement {
        @Override
        public String getTag() {
            return target instanceof FutureRelations ? "ALTER DEFAULT PRIVILEGES" : isGrant ? "GRANT" : "REVOKE";
        }
    }

    sealed interface GrantTarget {}

    record Relations(List<String> names) implements GrantTarget {}

    record AllRelations(List<String> schemaNames) implements GrantTarget {}

    record Database() implements GrantTarget {}

    record Schemas(List<String> names) implements GrantTarget {}

    /** Empty {@code schemaNames} stand for every schema. */
    record FutureRelations(List<String> creatorNames, List<String> schemaNames) implements GrantTarget {}

    record CreateSchema(String name, boolean ifNotExists, String ownerName) implements AccountStatement {
        @Override
        public String getTag() {
            return "CREATE SCHEMA";
        }
    }

    record SetSchemaOwner(String name, String ownerName) implements AccountStatement {
        @Override
        public String getTag() {
            return "ALTER SCHEMA";
        }
    }

    record ReassignOwned(List<String> oldOwnerNames, String newOwnerName) implements AccountStatement {
        @Override
        public String getTag() {
            return "REASSIGN OWNED";
        }
    }

    /** A change that only the owner of the table or view {@code relationName} may make. */
    record ChangeRelation(String tag, String relationName, boolean ifExists, RelationAction action)
            implements AccountStatement {
        @Override
        public String getTag() {
            return tag;
        }
    }

    sealed interface RelationAction {}

    record SetOwner(String roleName) implements RelationAction {}

    record SetOptions(Map<AccessOption, Boolean> options) implements RelationAction {}

    record CreatePolicy(String name, boolean permissive, boolean selectOnly, List<String> roleNames, String sql)
            implements RelationAction {}

    /** The parts that are null stay as they are. */
    record AlterPolicy(
            String name,
            @Nullable List<String> roleNames,
            @Nullable String sql) implements RelationAction {}

    record DropPolicy(String name) implements RelationAction {}
}
