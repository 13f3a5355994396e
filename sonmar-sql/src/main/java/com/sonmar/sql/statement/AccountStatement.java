package com.sonmar.sql.statement;

import com.sonmar.common.security.Privilege;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement about users or their privileges. */
public sealed interface AccountStatement {
    record CreateUser(String name, UserOptions options) implements AccountStatement {}

    record AlterUser(String name, UserOptions options) implements AccountStatement {}

    record DropUser(List<String> names, boolean ifExists) implements AccountStatement {}

    record Grant(Scope scope) implements AccountStatement {}

    record Revoke(Scope scope) implements AccountStatement {}

    /** An option that the statement does not mention is null. {@code password} is empty for PASSWORD NULL. */
    record UserOptions(@Nullable String password, @Nullable Boolean superuser) {
        @Override
        public String toString() {
            return "UserOptions[superuser=" + superuser + "]";
        }
    }

    /** {@code tableNames} is null for ALL TABLES. */
    record Scope(Set<Privilege> privileges, @Nullable List<String> tableNames, List<String> userNames) {}
}
