package com.sonmar.sql.parser;

import com.sonmar.functions.scalar.Identifiers;
import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.Command.Begin;
import com.sonmar.sql.statement.Command.Commit;
import com.sonmar.sql.statement.Command.Deallocate;
import com.sonmar.sql.statement.Command.Discard;
import com.sonmar.sql.statement.Command.DiscardTarget;
import com.sonmar.sql.statement.Command.IsolationLevel;
import com.sonmar.sql.statement.Command.ResetAll;
import com.sonmar.sql.statement.Command.ResetSetting;
import com.sonmar.sql.statement.Command.Rollback;
import com.sonmar.sql.statement.Command.SetSessionCharacteristics;
import com.sonmar.sql.statement.Command.SetSetting;
import com.sonmar.sql.statement.Command.SetTransaction;
import com.sonmar.sql.statement.Command.ShowAll;
import com.sonmar.sql.statement.Command.ShowSetting;
import com.sonmar.sql.statement.Command.TransactionModes;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Parses the statements that act on the session. */
final class CommandParser {
    private static final Set<String> FIRST_KEYWORDS = Keywords.toSet(
            "set reset show begin start commit end rollback abort deallocate discard savepoint release unlisten"
                    + " analyze analyse vacuum lock");

    private final TokenStream tokens;

    CommandParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    boolean isAtCommand() {
        return tokens.peek().isKeywordIn(FIRST_KEYWORDS);
    }

    Command parseCommand() {
        return switch (tokens.next().text()) {
            case "set" -> parseSet();
            case "reset" -> tokens.accept("all") ? new ResetAll() : new ResetSetting(parseSettingName());
            case "show" -> tokens.accept("all") ? new ShowAll() : new ShowSetting(parseSettingName());
            case "begin" -> {
                tokens.acceptAny("work", "transaction");
                yield new Begin(parseTransactionModes(), "BEGIN");
            }
            case "start" -> {
                tokens.expect("transaction");
                yield new Begin(parseTransactionModes(), "START TRANSACTION");
            }
            case "commit", "end" -> parseTransactionEnd(new Commit());
            case "rollback", "abort" -> parseTransactionEnd(new Rollback());
            case "savepoint" -> new Command.Savepoint(tokens.parseIdentifier().name());
            case "release" -> new Command.ReleaseSavepoint(parseSavepointName());
            case "unlisten" -> {
                if (!tokens.accept("*")) {
                    tokens.parseIdentifier();
                }
                yield new Command.NoOperation("UNLISTEN");
            }
            case "analyze", "analyse" -> parseMaintenance("ANALYZE");
            case "vacuum" -> parseMaintenance("VACUUM");
            case "lock" -> parseLock();
            case "deallocate" -> {
                tokens.accept("prepare");
                yield new Deallocate(
                        tokens.accept("all") ? null : tokens.parseIdentifier().name());
            }
            default -> new Discard(tokens.accept("temporary") ? DiscardTarget.TEMP : parseEnum(DiscardTarget.values()));
        };
    }

    private Command parseMaintenance(String tag) {
        tokens.refuse("(", tag + " with options in parentheses");
        List.of("full", "freeze", "verbose", "analyze", "analyse").forEach(tokens::accept);
        if (!tokens.isAtStatementEnd()) {
            do {
                new QueryParser(tokens, new ShapeBuilder()).parseTableName();
                tokens.parseOptionalIdentifierList();
            } while (tokens.accept(","));
        }
        return new Command.NoOperation(tag);
    }

    /** ACCESS SHARE only keeps a table readable, which the cut of a REPEATABLE READ transaction does. pg_dump requests it. */
    private Command parseLock() {
        tokens.accept("table");
        do {
            tokens.accept("only");
            new QueryParser(tokens, new ShapeBuilder()).parseTableName();
        } while (tokens.accept(","));
        if (!tokens.acceptSequence("in", "access", "share", "mode")) {
            throw tokens.createUnsupportedError("LOCK in another mode than ACCESS SHARE");
        }
        tokens.accept("nowait");
        return new Command.NoOperation("LOCK TABLE");
    }

    private Command parseSet() {
        if (tokens.acceptSequence("session", "characteristics", "as", "transaction")) {
            return new SetSessionCharacteristics(parseRequiredTransactionModes());
        }
        boolean local = tokens.accept("local");
        if (!local) {
            tokens.accept("session");
        }
        tokens.refuse("authorization", "SET SESSION AUTHORIZATION");
        if (!tokens.peek(1).matches("to") && !tokens.peek(1).matches("=") && tokens.accept("role")) {
            return new SetSetting("role", tokens.parseOptionValue(), local);
        }
        tokens.refuse("constraints", "SET CONSTRAINTS");
        if (tokens.accept("transaction")) {
            tokens.refuse("snapshot", "SET TRANSACTION SNAPSHOT");
            return new SetTransaction(parseRequiredTransactionModes());
        }
        if (tokens.acceptSequence("time", "zone")) {
            tokens.refuse("interval", "SET TIME ZONE INTERVAL");
            return new SetSetting(
                    "timezone", tokens.acceptAny("default", "local") ? null : tokens.parseOptionValue(), local);
        }
        String name;
        if (tokens.accept("names")) {
            name = "client_encoding";
        } else if (tokens.accept("schema")) {
            name = "search_path";
        } else {
            name = parseSettingName();
            if (!tokens.accept("to")) {
                tokens.expect("=");
            }
        }
        UnaryOperator<String> quoting =
                item -> name.equals("search_path") && !item.contains(",") ? Identifiers.quoteIdentifier(item) : item;
        String value = tokens.accept("default")
                ? null
                : String.join(", ", tokens.parseList(() -> quoting.apply(tokens.parseOptionValue())));
        return new SetSetting(name, value, local);
    }

    private String parseSettingName() {
        if (tokens.acceptSequence("time", "zone")) {
            return "timezone";
        }
        if (tokens.acceptSequence("transaction", "isolation", "level")) {
            return "transaction_isolation";
        }
        if (tokens.acceptSequence("session", "authorization")) {
            return "session_authorization";
        }
        StringBuilder name = new StringBuilder(tokens.parseIdentifier().name());
        while (tokens.accept(".")) {
            name.append('.').append(tokens.parseLabel());
        }
        return name.toString().toLowerCase(Locale.ROOT);
    }

    private Command parseTransactionEnd(Command command) {
        tokens.refuse("prepared", "two-phase commit");
        tokens.acceptAny("work", "transaction");
        if (command instanceof Rollback && tokens.accept("to")) {
            return new Command.RollbackToSavepoint(parseSavepointName());
        }
        if (!tokens.acceptSequence("and", "no", "chain")) {
            tokens.refuse("and", "AND CHAIN");
        }
        return command;
    }

    private String parseSavepointName() {
        if (tokens.peek(1).isLabel()) {
            tokens.expect("savepoint");
        }
        return tokens.parseIdentifier().name();
    }

    private TransactionModes parseRequiredTransactionModes() {
        if (tokens.isAtStatementEnd()) {
            throw tokens.createSyntaxError();
        }
        return parseTransactionModes();
    }

    /** DEFERRABLE only affects when a serializable transaction takes its snapshot, so it is dropped. */
    private TransactionModes parseTransactionModes() {
        IsolationLevel isolationLevel = null;
        Boolean readOnly = null;
        while (!tokens.isAtStatementEnd()) {
            if (tokens.acceptSequence("isolation", "level")) {
                isolationLevel = parseEnum(IsolationLevel.values());
            } else if (tokens.acceptSequence("read", "only")) {
                readOnly = true;
            } else if (tokens.acceptSequence("read", "write")) {
                readOnly = false;
            } else {
                tokens.accept("not");
                tokens.expect("deferrable");
            }
            tokens.accept(",");
        }
        return new TransactionModes(isolationLevel, readOnly);
    }

    /** Parses the keywords that spell the name of one of {@code constants}. */
    private <E extends Enum<E>> E parseEnum(E[] constants) {
        for (E constant : constants) {
            if (tokens.acceptSequence(constant.name().toLowerCase(Locale.ROOT).split("_"))) {
                return constant;
            }
        }
        throw tokens.createSyntaxError();
    }
}
