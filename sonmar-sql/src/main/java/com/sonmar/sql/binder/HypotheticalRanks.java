package com.sonmar.sql.binder;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.QueryNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Lowers {@code rank(x) WITHIN GROUP (ORDER BY key)} and the other hypothetical-set aggregates to filtered counts. */
final class HypotheticalRanks {
    private static final Set<String> NAMES = Set.of("rank", "dense_rank", "percent_rank", "cume_dist");
    private static final Expression ONE = new Expression.Constant(Value.ofBigint(1));

    private final Coercions coercions;
    private final Expression filter;
    private final Function<AggregateCall, Expression> toResult;

    HypotheticalRanks(Coercions coercions, @Nullable Expression filter, Function<AggregateCall, Expression> toResult) {
        this.coercions = coercions;
        this.filter = Objects.requireNonNullElse(filter, Expressions.TRUE);
        this.toResult = toResult;
    }

    static boolean isHypothetical(ExpressionNode.FunctionCall call) {
        return call.withinGroup() && NAMES.contains(call.name());
    }

    /** {@code values} is the hypothetical row, with one value for each of {@code keys}. */
    Expression createResult(ExpressionNode.FunctionCall call, List<Expression> values, List<Expression> keys) {
        Expression isCounted = call.name().equals("cume_dist") ? Expressions.TRUE : Expressions.FALSE;
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        for (QueryNode.SortItem item : call.orderBy()) {
            List<Expression> pair =
                    coercions.unify("WITHIN GROUP", List.of(keys.get(results.size()), values.get(results.size())));
            conditions.add(Expressions.not(coercions.createCall("is not distinct from", pair)));
            results.add(new Expression.Coalesce(List.of(
                    coercions.createCall(item.descending() ? ">" : "<", pair),
                    new Expression.IsNull(item.nullsFirst() ? pair.getFirst() : pair.getLast()))));
        }
        Expression precedes = RowSource.applyGuard(filter, new Expression.Case(conditions, results, isCounted));
        Expression count = toResult.apply(
                call.name().equals("dense_rank")
                        ? new AggregateCall(
                                "count", List.of(RowKeys.createKey(coercions, keys)), true, precedes, DataType.BIGINT)
                        : Grouping.countRows(precedes));
        Expression rank = coercions.createCall("+", List.of(count, ONE));
        return switch (call.name()) {
            case "percent_rank" -> divideCounts(count, coercions.createCall("greatest", List.of(countAllRows(), ONE)));
            case "cume_dist" -> divideCounts(rank, coercions.createCall("+", List.of(countAllRows(), ONE)));
            default -> rank;
        };
    }

    private Expression countAllRows() {
        return toResult.apply(Grouping.countRows(filter));
    }

    private Expression divideCounts(Expression dividend, Expression divisor) {
        return coercions.createCall("/", List.of(Expressions.cast(dividend, DataType.DOUBLE), divisor));
    }
}
