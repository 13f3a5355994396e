package com.sonmar.sql.parser;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.Statement;
import com.sonmar.sql.syntax.Shape;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Like {@link SqlParser}, but does not parse a query that differs from a recent one only in its literals. Thread-safe. */
public final class CachingParser {
    private static final int MAX_TEXT_LENGTH = 1 << 15;
    private static final int MAX_TOTAL_TEXT_LENGTH = 2_000_000;
    private static final int MAX_TEMPLATES_PER_HASH = 8;

    private final Cache<Integer, List<QueryTemplate>> templatesByHash = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_TOTAL_TEXT_LENGTH)
            .<Integer, List<QueryTemplate>>weigher((_, templates) ->
                    templates.stream().mapToInt(QueryTemplate::getLength).sum())
            .build();

    public List<Statement> parseStatements(String sql) {
        if (sql.length() > MAX_TEXT_LENGTH) {
            return SqlParser.parse(sql);
        }
        int hash = hashWithoutLiterals(sql);
        List<QueryTemplate> templates = Objects.requireNonNullElse(templatesByHash.getIfPresent(hash), List.of());
        for (QueryTemplate template : templates) {
            if (template.matchText(sql) instanceof DataStatement statement) {
                return List.of(statement);
            }
        }
        List<Statement> statements = SqlParser.parse(sql);
        if (statements.size() == 1
                && statements.getFirst() instanceof DataStatement query
                && query.kind() == DataStatement.Kind.QUERY
                && query.cutHint() == null
                && query.shape() instanceof Shape shape) {
            templatesByHash.put(
                    hash,
                    Stream.concat(Stream.of(new QueryTemplate(sql, query, shape)), templates.stream())
                            .limit(MAX_TEMPLATES_PER_HASH)
                            .toList());
        }
        return statements;
    }

    private static int hashWithoutLiterals(String sql) {
        int hash = 0;
        boolean isQuoted = false;
        for (int index = 0; index < sql.length(); index++) {
            char character = sql.charAt(index);
            isQuoted ^= character == '\'';
            hash = isQuoted || (character >= '0' && character <= '9') ? hash : 31 * hash + character;
        }
        return hash;
    }
}
