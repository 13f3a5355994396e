package com.sonmar.sql.parser;

import com.google.common.primitives.Ints;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.security.RoleFlag;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.AccountStatement.ChangeMembership;
import com.sonmar.sql.statement.AccountStatement.RoleOptions;
import com.sonmar.sql.statement.AccountStatement.SetRoleSetting;
import com.sonmar.sql.statement.Command;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Parses CREATE, ALTER and DROP of a role, user or group. */
record RoleParser(TokenStream tokens) {
    private static final Set<String> VERBS = Keywords.toSet("create alter drop");
    private static final Set<String> NOUNS = Keywords.toSet("role user group");
    private static final Set<String> FLAG_KEYWORDS =
            Keywords.toSet("login nologin inherit noinherit createrole nocreaterole bypassrls nobypassrls");

    boolean isAtStatement() {
        return tokens.peek().isKeywordIn(VERBS) && tokens.peek(1).isKeywordIn(NOUNS);
    }

    AccountStatement parseStatement() {
        String verb = tokens.next().text();
        boolean isUser = tokens.next().matches("user");
        if (verb.equals("drop")) {
            boolean ifExists = tokens.acceptSequence("if", "exists");
            return new AccountStatement.DropRole(
                    tokens.parseList(() -> tokens.parseIdentifier().name()), ifExists);
        }
        Map<RoleFlag, Boolean> flags = new EnumMap<>(RoleFlag.class);
        if (verb.equals("create")) {
            String name = tokens.parseIdentifier().name();
            List<ChangeMembership> memberships = new ArrayList<>();
            flags.put(RoleFlag.NOLOGIN, !isUser);
            return new AccountStatement.CreateRole(
                    name, parseOptions(flags, () -> acceptMembership(name, memberships)), memberships);
        }
        tokens.refuse("all", "ALTER ROLE ALL");
        String name = parseRoleName();
        tokens.acceptSequence("in", "database", QueryParser.DATABASE_NAME);
        if (!tokens.isAt("set") && !tokens.isAt("reset")) {
            return new AccountStatement.AlterRole(name, parseOptions(flags, () -> false));
        }
        return switch (new CommandParser(tokens).parseCommand()) {
            case Command.SetSetting set when !set.local() -> new SetRoleSetting(name, set.name(), set.value());
            case Command.ResetSetting reset -> new SetRoleSetting(name, reset.name(), null);
            case Command.ResetAll _ -> new SetRoleSetting(name, null, null);
            default -> throw tokens.createSyntaxError();
        };
    }

    List<String> parseRoleNames() {
        return tokens.parseList(this::parseRoleName);
    }

    String parseRoleName() {
        if (tokens.acceptAny("current_user", "current_role")) {
            return AccountStatement.CURRENT_USER;
        }
        if (tokens.accept("session_user")) {
            return AccountStatement.SESSION_USER;
        }
        tokens.accept("group");
        return tokens.parseIdentifier().name();
    }

    private RoleOptions parseOptions(Map<RoleFlag, Boolean> flags, BooleanSupplier otherClauseParser) {
        String password = null;
        Boolean superuser = null;
        Integer connectionLimit = null;
        tokens.accept("with");
        while (!tokens.isAtStatementEnd()) {
            if (tokens.accept("password") || tokens.acceptSequence("encrypted", "password")) {
                password = tokens.accept("null")
                        ? ""
                        : tokens.expectKind(Token.Kind.STRING).text();
            } else if (tokens.isAt("superuser") || tokens.isAt("nosuperuser")) {
                superuser = tokens.next().matches("superuser");
            } else if (tokens.acceptSequence("connection", "limit")) {
                connectionLimit = parseConnectionLimit();
            } else if (tokens.peek().isKeywordIn(FLAG_KEYWORDS)) {
                String keyword = tokens.next().text().toUpperCase(Locale.ROOT);
                Arrays.stream(RoleFlag.values())
                        .filter(flag -> flag.name().endsWith(keyword) || keyword.endsWith(flag.name()))
                        .forEach(flag -> flags.put(flag, flag.name().equals(keyword)));
            } else if (!tokens.acceptAny("nocreatedb", "noreplication") && !otherClauseParser.getAsBoolean()) {
                throw tokens.createUnsupportedError("this role option");
            }
        }
        return new RoleOptions(password, superuser, flags, connectionLimit);
    }

    private int parseConnectionLimit() {
        String text = tokens.parseOptionValue();
        Integer limit = Ints.tryParse(text);
        if (limit == null || limit < -1) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("invalid connection limit: %s", text);
        }
        return limit;
    }

    private boolean acceptMembership(String name, List<ChangeMembership> memberships) {
        boolean isAdmin = tokens.isAt("admin");
        if (tokens.acceptSequence("in", "role") || tokens.acceptSequence("in", "group")) {
            return memberships.add(new ChangeMembership(true, parseRoleNames(), List.of(name), false));
        }
        return (tokens.accept("admin") || tokens.acceptAny("role", "user"))
                && memberships.add(new ChangeMembership(true, List.of(name), parseRoleNames(), isAdmin));
    }
}
