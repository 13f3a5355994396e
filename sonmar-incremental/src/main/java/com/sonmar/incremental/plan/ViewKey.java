package com.sonmar.incremental.plan;

import com.google.common.hash.HashCode;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.functions.expression.Expression;
import com.sonmar.incremental.request.TableIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What all refreshes of a view share.
 *
 * @param placementKey a hash of the other components, apart from the joined rows, that is the same in every process
 * @param expressions those of the filters, joins and group keys, without their time conditions; they name columns by field ID
 */
public record ViewKey(
        int placementKey,
        TableIdentity table,
        String timeZone,
        List<List<Expression>> expressions,
        List<JoinSide> joinSides,
        List<AggregateCall> aggregates) {
    record JoinSide(JoinType type, HashCode rowDigest) {}

    @Override
    public int hashCode() {
        return 31 * placementKey + joinSides.hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof ViewKey that
                        && table.equals(that.table)
                        && timeZone.equals(that.timeZone)
                        && expressions.equals(that.expressions)
                        && joinSides.equals(that.joinSides)
                        && aggregates.equals(that.aggregates));
    }
}
