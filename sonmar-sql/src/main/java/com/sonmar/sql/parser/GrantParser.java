package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.security.Privilege;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.AccountStatement.FutureRelations;
import com.sonmar.sql.statement.AccountStatement.GrantTarget;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Parses GRANT, REVOKE and ALTER DEFAULT PRIVILEGES. */
final class GrantParser {
    private static final Set<String> ROW_PRIVILEGES = Keywords.toSet("insert update delete");
    private static final Set<String> PRIVILEGE_LIST_ENDS = Keywords.toSet("on to from");
    private static final Set<String> OTHER_OBJECTS = Keywords.toSet(
            "domain foreign function language large parameter procedure routine sequence tablespace type");

    private final TokenStream tokens;
    private final RoleParser roles;
    private final Set<Privilege> privileges = EnumSet.noneOf(Privilege.class);
    private boolean hasConnect;
    private final Set<String> rowPrivileges = new HashSet<>();
    private final List<String> columnNames = new ArrayList<>();

    GrantParser(TokenStream tokens) {
        this.tokens = tokens;
        roles = new RoleParser(tokens);
    }

    /** Returns null, and consumes nothing, if the cursor is at another statement. */
    @Nullable
    AccountStatement tryParseStatement() {
        if (tokens.acceptSequence("alter", "default", "privileges")) {
            FutureRelations target = parseFutureRelations();
            return parseGrants(parseVerb(), target);
        }
        if (!tokens.isAt("grant") && !tokens.isAt("revoke")) {
            return null;
        }
        boolean isGrant = parseVerb();
        int distance = 0;
        while (!tokens.peek(distance).isKeywordIn(PRIVILEGE_LIST_ENDS)
                && tokens.peek(distance).kind() != Token.Kind.END) {
            distance++;
        }
        return tokens.peek(distance).matches("on") ? parseGrants(isGrant, null) : parseMembership(isGrant);
    }

    private boolean parseVerb() {
        if (tokens.accept("revoke")) {
            tokens.refuse("grant", "GRANT OPTION");
            return false;
        }
        tokens.expect("grant");
        return true;
    }

    private FutureRelations parseFutureRelations() {
        List<String> creatorNames = List.of(AccountStatement.CURRENT_USER);
        List<String> schemaNames = List.of();
        while (true) {
            if (tokens.acceptSequence("for", "role") || tokens.acceptSequence("for", "user")) {
                creatorNames = roles.parseRoleNames();
            } else if (tokens.acceptSequence("in", "schema")) {
                schemaNames = parseNames();
            } else {
                return new FutureRelations(creatorNames, schemaNames);
            }
        }
    }

    private AccountStatement parseMembership(boolean isGrant) {
        boolean revokesOption = !isGrant && tokens.acceptSequence("admin", "option", "for");
        List<String> roleNames = parseNames();
        List<String> memberNames = parseGrantees(isGrant);
        return new AccountStatement.ChangeMembership(
                isGrant,
                roleNames,
                memberNames,
                isGrant ? tokens.acceptSequence("with", "admin", "option") : revokesOption);
    }

    private AccountStatement parseGrants(boolean isGrant, @Nullable FutureRelations futureRelations) {
        boolean isAll = tokens.accept("all");
        if (isAll) {
            tokens.accept("privileges");
            tokens.refuse("(", "a column privilege other than SELECT");
        } else {
            do {
                parsePrivilege();
            } while (tokens.accept(","));
        }
        if (rowPrivileges.equals(ROW_PRIVILEGES)) {
            privileges.add(Privilege.WRITE);
        } else if (!rowPrivileges.isEmpty()) {
            throw tokens.createUnsupportedError(
                    "a separate privilege for INSERT, UPDATE or DELETE (WRITE covers all three)");
        }
        tokens.expect("on");
        if (futureRelations != null && !tokens.accept("tables")) {
            throw tokens.createUnsupportedError("a default privilege on other objects than TABLES");
        }
        GrantTarget target = futureRelations != null ? futureRelations : parseTarget();
        Set<Privilege> validPrivileges = switch (target) {
            case AccountStatement.Database _ -> Set.of(Privilege.CREATE, Privilege.TEMPORARY);
            case AccountStatement.Schemas _ -> Privilege.OF_SCHEMA;
            default -> Privilege.OF_RELATION;
        };
        if (hasConnect && !(isGrant && target instanceof AccountStatement.Database)) {
            throw tokens.createUnsupportedError("restricting CONNECT, which every role with LOGIN has,");
        }
        if (!validPrivileges.containsAll(privileges)
                || (!columnNames.isEmpty() && !(target instanceof AccountStatement.Relations))) {
            throw SqlState.INVALID_GRANT_OPERATION.toException(
                    "invalid privilege type for this object; expected one of %s", new TreeSet<>(validPrivileges));
        }
        List<String> roleNames = parseGrantees(isGrant);
        tokens.refuse("with", "WITH GRANT OPTION");
        return new AccountStatement.ChangeGrants(
                isGrant, isAll ? validPrivileges : privileges, columnNames, target, roleNames);
    }

    private GrantTarget parseTarget() {
        if (tokens.acceptSequence("all", "tables", "in", "schema")) {
            return new AccountStatement.AllRelations(parseNames());
        }
        if (tokens.peek(1).isIdentifier() && tokens.accept("schema")) {
            return new AccountStatement.Schemas(parseNames());
        }
        if (tokens.peek(1).isIdentifier() && tokens.accept("database")) {
            String name = tokens.parseIdentifier().name();
            if (!name.equals(QueryParser.DATABASE_NAME)) {
                throw SqlState.INVALID_CATALOG_NAME.toException("database \"%s\" does not exist", name);
            }
            return new AccountStatement.Database();
        }
        if (tokens.isAt("all")
                || (tokens.peek(1).isIdentifier() && tokens.peek().isKeywordIn(OTHER_OBJECTS))) {
            throw tokens.createUnsupportedError(
                    "a privilege on other objects than tables, views, schemas and the database");
        }
        tokens.accept("table");
        return new AccountStatement.Relations(tokens.parseList(
                new DefinitionParser(tokens, new QueryParser(tokens, new ShapeBuilder()))::parseRelationName));
    }

    /** No grant depends on another, so CASCADE and RESTRICT have no effect. */
    private List<String> parseGrantees(boolean isGrant) {
        tokens.expect(isGrant ? "to" : "from");
        List<String> names = roles.parseRoleNames();
        tokens.refuse("granted", "GRANTED BY");
        if (!isGrant) {
            tokens.acceptAny("cascade", "restrict");
        }
        return names;
    }

    private void parsePrivilege() {
        Token keyword = tokens.peek();
        if (tokens.acceptAny("read", "select")) {
            if (tokens.isAt("(")) {
                columnNames.addAll(tokens.parseParenthesizedList(
                        () -> tokens.parseIdentifier().name()));
            } else {
                privileges.add(Privilege.READ);
            }
        } else if (tokens.acceptAny("temp", "temporary")) {
            privileges.add(Privilege.TEMPORARY);
        } else if (tokens.accept("connect")) {
            hasConnect = true;
        } else if (keyword.isKeywordIn(ROW_PRIVILEGES)) {
            rowPrivileges.add(tokens.next().text());
        } else if (tokens.acceptAny("write", "admin") || tokens.acceptAny("create", "usage")) {
            privileges.add(Privilege.valueOf(keyword.text().toUpperCase(Locale.ROOT)));
        } else {
            throw tokens.createUnsupportedError("this privilege");
        }
        tokens.refuse("(", "a column privilege other than SELECT");
    }

    private List<String> parseNames() {
        return tokens.parseList(() -> tokens.parseIdentifier().name());
    }
}
