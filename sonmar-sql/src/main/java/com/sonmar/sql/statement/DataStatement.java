package com.sonmar.sql.statement;

import com.sonmar.sql.syntax.Shape;
import com.sonmar.sql.syntax.StatementNode;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose names and types the planner must resolve.
 *
 * @param cutHint the argument of the {@code cut('token')} hint, which selects the catalog to plan with
 * @param parameterCount the highest {@code $n} in the text
 * @param shape null for statements whose plans are not cached
 */
public record DataStatement(
        Kind kind,
        @Nullable String cutHint,
        int parameterCount,
        StatementNode syntax,
        @Nullable Shape shape) implements Statement {
    public enum Kind {
        QUERY,
        INSERT,
        UPDATE,
        DELETE,
        COPY_FROM,
        COPY_TO,
        CREATE_TABLE,
        CALL
    }
}
