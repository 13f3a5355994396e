package com.sonmar.sql.parser;

import com.google.common.primitives.Longs;
import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.Statement;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses DECLARE, FETCH, MOVE and CLOSE. */
final class CursorParser {
    private static final Set<String> UNSUPPORTED_DIRECTIONS =
            Keywords.toSet("prior first last absolute relative backward");

    private CursorParser() {}

    /** Returns null, and consumes nothing, if the cursor of {@code tokens} is at another statement. */
    static @Nullable Command tryParseCommand(TokenStream tokens, Supplier<Statement> queryParser) {
        if (tokens.accept("declare")) {
            return parseDeclare(tokens, queryParser);
        }
        if (tokens.accept("close")) {
            return new Command.CloseCursor(
                    tokens.accept("all") ? null : tokens.parseIdentifier().name());
        }
        boolean returnsRows = tokens.accept("fetch");
        if (!returnsRows && !tokens.accept("move")) {
            return null;
        }
        long rowCount = parseRowCount(tokens);
        tokens.acceptAny("from", "in");
        return new Command.FetchRows(tokens.parseIdentifier().name(), rowCount, returnsRows);
    }

    private static Command parseDeclare(TokenStream tokens, Supplier<Statement> queryParser) {
        String name = tokens.parseIdentifier().name();
        tokens.refuse("binary", "a BINARY cursor");
        tokens.acceptAny("insensitive", "asensitive");
        tokens.refuse("scroll", "a SCROLL cursor");
        tokens.acceptSequence("no", "scroll");
        tokens.expect("cursor");
        boolean withHold = !tokens.acceptSequence("without", "hold") && tokens.acceptSequence("with", "hold");
        tokens.expect("for");
        if (tokens.isAtQuery()
                && queryParser.get() instanceof DataStatement query
                && query.kind() == DataStatement.Kind.QUERY) {
            return new Command.DeclareCursor(name, withHold, query);
        }
        throw tokens.createSyntaxError();
    }

    private static long parseRowCount(TokenStream tokens) {
        if (tokens.accept("next")) {
            return 1;
        }
        tokens.accept("forward");
        if (tokens.accept("all")) {
            return Long.MAX_VALUE;
        }
        Token token = tokens.peek();
        if (token.isKeywordIn(UNSUPPORTED_DIRECTIONS)
                || token.matches("-")
                || token.text().matches("0+")) {
            throw tokens.createUnsupportedError("moving a cursor other than forwards");
        }
        if (token.kind() != Token.Kind.NUMBER) {
            return 1;
        }
        Long count = Longs.tryParse(token.text());
        if (count == null) {
            throw tokens.createSyntaxError();
        }
        tokens.next();
        return count;
    }
}
