package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.sql.parser.Token.Kind;
import com.sonmar.sql.syntax.Identifier;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** A cursor over the tokens of one SQL text, with the parsing steps that all parts of the grammar share. */
final class TokenStream {
    static final int MAX_NESTING_DEPTH = 200;
    private static final Set<String> QUERY_STARTS = Set.of("select", "with", "values", "table");
    private static final Set<String> QUERY_CONTINUATIONS =
            Set.of("union", "intersect", "except", "order", "limit", "offset", "fetch");

    private final String text;
    private final List<Token> tokens;
    /** The indexes of the opening parentheses that enclose exactly a query. */
    private final BitSet parenthesizedQueries = new BitSet();

    private int index;
    private int nestingDepth;

    TokenStream(String text, List<Token> tokens) {
        this.text = text;
        this.tokens = tokens;
        findParenthesizedQueries();
    }

    /** Separates {@code ((SELECT 1) UNION SELECT 2)} from {@code ((SELECT 1) + 2)} in one pass, without backtracking. */
    private void findParenthesizedQueries() {
        int[] open = new int[MAX_NESTING_DEPTH];
        int depth = 0;
        for (int current = 0; current < tokens.size(); current++) {
            Token token = tokens.get(current);
            if (token.matches("(")) {
                if (depth == MAX_NESTING_DEPTH) {
                    throw createNestingError(token);
                }
                open[depth++] = current;
                // Without a row after it, VALUES is the name of a column.
                Token first = tokens.get(current + 1);
                if (first.isKeywordIn(QUERY_STARTS)
                        && (!first.matches("values") || tokens.get(current + 2).matches("("))) {
                    parenthesizedQueries.set(current);
                }
            } else if (token.matches(")") && depth > 0) {
                int inner = open[--depth];
                Token next = tokens.get(current + 1);
                if (parenthesizedQueries.get(inner)
                        && depth > 0
                        && open[depth - 1] == inner - 1
                        && (next.matches(")") || next.isKeywordIn(QUERY_CONTINUATIONS))) {
                    parenthesizedQueries.set(inner - 1);
                }
            }
        }
    }

    int getIndex() {
        return index;
    }

    /** Moves the cursor back to a result of {@link #getIndex}. */
    void rewindTo(int earlierIndex) {
        index = earlierIndex;
    }

    /** Returns the tokens from {@code startIndex} to the cursor. */
    List<Token> getTokensSince(int startIndex) {
        return tokens.subList(startIndex, index);
    }

    /** Returns the text from {@code startOffset} to the end of the last consumed token. */
    String getTextSince(int startOffset) {
        return text.substring(startOffset, getConsumedEnd());
    }

    /** Returns the offset after the last consumed token. */
    int getConsumedEnd() {
        return tokens.get(index - 1).end();
    }

    String getText() {
        return text;
    }

    int getOffset() {
        return peek().start();
    }

    Token peek() {
        return tokens.get(index);
    }

    Token peek(int distance) {
        return tokens.get(Math.min(index + distance, tokens.size() - 1));
    }

    Token next() {
        if (peek().kind() == Kind.END) {
            throw createSyntaxError();
        }
        return tokens.get(index++);
    }

    boolean isAt(String expected) {
        return peek().matches(expected);
    }

    boolean isAtParenthesizedQuery() {
        return parenthesizedQueries.get(index);
    }

    boolean isAtQuery() {
        return peek().isKeywordIn(QUERY_STARTS) || isAtParenthesizedQuery();
    }

    boolean isAtStatementEnd() {
        return peek().kind() == Kind.END || isAt(";");
    }

    boolean accept(String expected) {
        boolean found = isAt(expected);
        if (found) {
            index++;
        }
        return found;
    }

    /** Consumes either all of {@code expected} or nothing. */
    boolean acceptSequence(String... expected) {
        for (int distance = 0; distance < expected.length; distance++) {
            if (!peek(distance).matches(expected[distance])) {
                return false;
            }
        }
        index += expected.length;
        return true;
    }

    boolean acceptAny(String first, String second) {
        return accept(first) || accept(second);
    }

    void expect(String expected) {
        if (!accept(expected)) {
            throw createSyntaxError();
        }
    }

    Token expectKind(Kind kind) {
        if (peek().kind() != kind) {
            throw createSyntaxError();
        }
        return next();
    }

    String parseLabel() {
        if (!peek().isLabel()) {
            throw createSyntaxError();
        }
        return next().text();
    }

    Identifier parseIdentifier() {
        if (!peek().isIdentifier()) {
            throw createSyntaxError();
        }
        return new Identifier(getOffset(), next().text());
    }

    /** Parses {@code (name, ...)} if it is present. */
    List<Identifier> parseOptionalIdentifierList() {
        return isAt("(") && !isAtParenthesizedQuery() ? parseParenthesizedList(this::parseIdentifier) : List.of();
    }

    /** Parses a word, a string or a signed number, as in the value of a setting or an option. */
    String parseOptionValue() {
        if (peek().isLabel() || peek().kind() == Kind.STRING) {
            return next().text();
        }
        String sign = isAt("-") ? "-" : "";
        acceptAny("-", "+");
        return sign + expectKind(Kind.NUMBER).text();
    }

    <T> List<T> parseList(Supplier<T> itemParser) {
        List<T> items = new ArrayList<>();
        do {
            items.add(itemParser.get());
        } while (accept(","));
        return items;
    }

    /** Like {@link #parseList}, for a clause whose entries are compared with each other. */
    <T> List<T> parseClauseList(Supplier<T> itemParser) {
        AtomicInteger itemCount = new AtomicInteger();
        return parseList(() -> {
            if (itemCount.incrementAndGet() > QueryNode.MAX_CLAUSE_ENTRY_COUNT) {
                throw new SqlException(
                        SqlState.TOO_MANY_COLUMNS,
                        getOffset(),
                        "a clause can have at most %d entries",
                        QueryNode.MAX_CLAUSE_ENTRY_COUNT);
            }
            return itemParser.get();
        });
    }

    <T> List<T> parseParenthesizedList(Supplier<T> itemParser) {
        expect("(");
        List<T> items = parseList(itemParser);
        expect(")");
        return items;
    }

    /** Throws 0A000 for {@code feature} if the cursor is at {@code keyword}. */
    void refuse(String keyword, String feature) {
        if (isAt(keyword)) {
            throw createUnsupportedError(feature);
        }
    }

    /** Bounds the parser's recursion. Each call is paired with {@link #leaveNesting}. */
    void enterNesting() {
        if (++nestingDepth > MAX_NESTING_DEPTH) {
            throw createNestingError(peek());
        }
    }

    void leaveNesting() {
        nestingDepth--;
    }

    SqlException createUnsupportedError(String feature) {
        return SqlException.forUnsupported(getOffset(), feature);
    }

    SqlException createSyntaxError() {
        Token token = peek();
        if (token.kind() == Kind.END) {
            return new SqlException(SqlState.SYNTAX_ERROR, token.start(), "syntax error at end of input");
        }
        return new SqlException(
                SqlState.SYNTAX_ERROR,
                token.start(),
                "syntax error at or near \"%.200s\"",
                text.substring(token.start(), token.end()));
    }

    private static SqlException createNestingError(Token token) {
        return new SqlException(
                SqlState.STATEMENT_TOO_COMPLEX,
                token.start(),
                "statement is nested more than %d levels deep",
                MAX_NESTING_DEPTH);
    }
}
