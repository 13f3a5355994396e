package com.sonmar.execution.plan;

import com.sonmar.functions.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A ranking function, a value function such as {@code lag}, or an aggregate, with its frame. */
public record WindowCall(AggregateCall function, Unit unit, Bound start, Bound end, Exclusion exclusion) {
    public enum Unit {
        ROWS,
        RANGE,
        GROUPS
    }

    /** In the order of position. */
    public enum BoundKind {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }

    public enum Exclusion {
        NO_OTHERS,
        CURRENT_ROW,
        GROUP,
        TIES
    }

    /** {@code offset} is present for PRECEDING and FOLLOWING, and reads no column. It is added in {@code timeZone}, or else in the session's. */
    public record Bound(
            BoundKind kind,
            @Nullable Expression offset,
            @Nullable String timeZone) {
        public Bound(BoundKind kind, @Nullable Expression offset) {
            this(kind, offset, null);
        }

        Bound withTimeZone(String newTimeZone) {
            return offset == null ? this : new Bound(kind, offset, newTimeZone);
        }

        Bound rewriteOffset(UnaryOperator<Expression> rewriter) {
            return offset == null ? this : new Bound(kind, rewriter.apply(offset), timeZone);
        }
    }

    /** Returns {@code function} with the default frame: from the start of the partition to the last peer. */
    public static WindowCall of(AggregateCall function) {
        return new WindowCall(
                function,
                Unit.RANGE,
                new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
                new Bound(BoundKind.CURRENT_ROW, null),
                Exclusion.NO_OTHERS);
    }

    public WindowCall withTimeZone(String timeZone) {
        return new WindowCall(function, unit, start.withTimeZone(timeZone), end.withTimeZone(timeZone), exclusion);
    }

    public WindowCall rewriteExpressions(UnaryOperator<Expression> rewriter) {
        return new WindowCall(
                Plans.rewriteCalls(List.of(function), rewriter).getFirst(),
                unit,
                start.rewriteOffset(rewriter),
                end.rewriteOffset(rewriter),
                exclusion);
    }
}
