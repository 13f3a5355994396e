package com.sonmar.sql.statement;

import com.google.common.collect.ImmutableRangeSet;
import com.sonmar.sql.syntax.Shape;
import com.sonmar.sql.syntax.StatementNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement whose names and types the planner must resolve.
 *
 * @param cutHint the argument of the {@code cut('token')} hint, which selects the catalog to plan with
 * @param unhintedRanges the offsets in the text to which {@code cutHint} does not apply; none if there is no hint
 * @param impliedHintRanges those to which it applies only because it follows the first SELECT of a UNION
 * @param parameterCount the highest {@code $n} in the text
 * @param tokens the kind and value of each token of an INSERT, UPDATE, DELETE, MERGE or COPY FROM; none for a query
 * @param shape null for statements whose plans are not cached
 */
public record DataStatement(
        Kind kind,
        @Nullable String cutHint,
        ImmutableRangeSet<Integer> unhintedRanges,
        ImmutableRangeSet<Integer> impliedHintRanges,
        int parameterCount,
        StatementNode syntax,
        List<String> tokens,
        @Nullable Shape shape)
        implements Statement {
    public enum Kind {
        QUERY,
        INSERT,
        UPDATE,
        DELETE,
        MERGE,
        COPY_FROM,
        COPY_TO,
        CREATE_TABLE,
        CALL;

        public boolean isRead() {
            return this == QUERY || this == COPY_TO;
        }
    }

    public DataStatement withSyntax(StatementNode newSyntax, Shape newShape) {
        return new DataStatement(
                kind, cutHint, unhintedRanges, impliedHintRanges, parameterCount, newSyntax, tokens, newShape);
    }
}
