package com.sonmar.pgwire;

import com.sonmar.common.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A connection's prepared statements by name. The unnamed statement has the empty name. */
public final class PreparedStatements {
    private static final int MAX_STATEMENT_COUNT = 10_000;

    private final Map<String, Prepared> statements = new HashMap<>();

    /** The result of a Parse message; {@code statement} is null for an empty query. */
    public record Prepared(
            String sql,
            @Nullable SessionStatement statement,
            SessionStatement.Description description,
            List<Integer> parameterOids) {}

    public void addStatement(String name, Prepared statement) {
        if (statements.size() >= MAX_STATEMENT_COUNT && !name.isEmpty()) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a session can have at most %d prepared statements", MAX_STATEMENT_COUNT);
        }
        if (statements.putIfAbsent(name, statement) != null) {
            throw SqlState.DUPLICATE_PREPARED_STATEMENT.toException("prepared statement \"%s\" already exists", name);
        }
    }

    public Prepared getStatement(String name) {
        Prepared statement = statements.get(name);
        if (statement == null) {
            throw SqlState.INVALID_SQL_STATEMENT_NAME.toException("prepared statement \"%s\" does not exist", name);
        }
        return statement;
    }

    public void removeStatement(String name) {
        statements.remove(name);
    }

    public void removeAll() {
        statements.clear();
    }
}
