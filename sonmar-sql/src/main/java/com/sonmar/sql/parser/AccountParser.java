package com.sonmar.sql.parser;

import com.sonmar.common.security.Privilege;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.AccountStatement.Scope;
import com.sonmar.sql.statement.AccountStatement.UserOptions;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Parses CREATE, ALTER and DROP USER, GRANT and REVOKE. */
record AccountParser(TokenStream tokens) {
    private static final Set<String> USER_VERBS = Keywords.toSet("create alter drop");
    private static final Set<String> ROW_PRIVILEGES = Keywords.toSet("insert update delete");
    private static final Set<String> USER_KEYWORDS = Keywords.toSet("current_role current_user group session_user");

    boolean isAtStatement() {
        return tokens.isAt("grant")
                || tokens.isAt("revoke")
                || (tokens.peek().isKeywordIn(USER_VERBS) && tokens.peek(1).matches("user"));
    }

    AccountStatement parseStatement() {
        String verb = tokens.next().text();
        if (verb.equals("grant")) {
            return new AccountStatement.Grant(parseScope("to"));
        }
        if (verb.equals("revoke")) {
            return new AccountStatement.Revoke(parseScope("from"));
        }
        tokens.expect("user");
        if (verb.equals("drop")) {
            boolean ifExists = tokens.acceptSequence("if", "exists");
            return new AccountStatement.DropUser(tokens.parseList(this::parseUserName), ifExists);
        }
        String name = parseUserName();
        return verb.equals("create")
                ? new AccountStatement.CreateUser(name, parseOptions())
                : new AccountStatement.AlterUser(name, parseOptions());
    }

    private UserOptions parseOptions() {
        String password = null;
        Boolean superuser = null;
        tokens.accept("with");
        while (!tokens.isAtStatementEnd()) {
            if (tokens.accept("password") || tokens.acceptSequence("encrypted", "password")) {
                password = tokens.accept("null")
                        ? ""
                        : tokens.expectKind(Token.Kind.STRING).text();
            } else if (tokens.isAt("superuser") || tokens.isAt("nosuperuser")) {
                superuser = tokens.next().matches("superuser");
            } else if (!tokens.accept("login")) {
                throw tokens.createUnsupportedError("a user option other than PASSWORD, SUPERUSER and NOSUPERUSER");
            }
        }
        return new UserOptions(password, superuser);
    }

    private Scope parseScope(String preposition) {
        Set<Privilege> privileges = EnumSet.noneOf(Privilege.class);
        if (tokens.accept("all")) {
            tokens.accept("privileges");
            privileges.addAll(EnumSet.allOf(Privilege.class));
        } else {
            privileges.addAll(tokens.parseList(this::parsePrivilege));
        }
        tokens.refuse("(", "a column privilege");
        tokens.expect("on");
        List<String> tableNames = null;
        if (!tokens.acceptSequence("all", "tables", "in", "schema", "public")) {
            tokens.accept("table");
            tableNames = tokens.parseList(() -> {
                tokens.acceptSequence("public", ".");
                return parseName();
            });
        }
        tokens.expect(preposition);
        List<String> userNames = tokens.parseList(this::parseUserName);
        tokens.refuse("with", "WITH GRANT OPTION");
        tokens.refuse("granted", "GRANTED BY");
        if (tokens.isAt("cascade") || tokens.isAt("restrict")) {
            throw tokens.createUnsupportedError("CASCADE or RESTRICT for a privilege");
        }
        return new Scope(privileges, tableNames, userNames);
    }

    private Privilege parsePrivilege() {
        if (tokens.acceptAny("read", "select")) {
            return Privilege.READ;
        }
        if (tokens.accept("write")) {
            return Privilege.WRITE;
        }
        if (tokens.accept("admin")) {
            return Privilege.ADMIN;
        }
        throw tokens.createUnsupportedError(
                tokens.peek().isKeywordIn(ROW_PRIVILEGES)
                        ? "a separate privilege for INSERT, UPDATE or DELETE (WRITE covers all three)"
                        : "a privilege other than READ, SELECT, WRITE and ADMIN");
    }

    private String parseUserName() {
        if (tokens.peek().isKeywordIn(USER_KEYWORDS)) {
            throw tokens.createUnsupportedError("a keyword in place of a user's name");
        }
        return parseName();
    }

    private String parseName() {
        return tokens.parseIdentifier().name();
    }
}
