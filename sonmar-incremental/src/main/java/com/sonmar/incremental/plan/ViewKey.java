package com.sonmar.incremental.plan;

import com.google.common.hash.HashCode;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.functions.expression.Expression;
import com.sonmar.incremental.request.TableIdentity;
import java.util.List;

/**
 * What all refreshes of a view share.
 *
 * @param expressions those of the filters, joins and group keys, without their time conditions; they name columns by field ID
 */
public record ViewKey(
        TableIdentity table,
        String timeZone,
        List<List<Expression>> expressions,
        List<JoinSide> joinSides,
        List<AggregateCall> aggregates) {
    record JoinSide(JoinType type, HashCode rowDigest) {}
}
