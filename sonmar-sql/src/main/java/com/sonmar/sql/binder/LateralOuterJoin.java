package com.sonmar.sql.binder;

import com.sonmar.common.type.Value;
import com.sonmar.execution.Lists;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.syntax.FromItem.JoinedTable;
import com.sonmar.sql.syntax.SqlException;
import java.util.List;

/**
 * An outer join that evaluates the subqueries of its {@code condition} for each pair of rows: one side is filtered for each row of the other.
 *
 * @param correlation has the values that {@code right} reads from {@code left}
 */
record LateralOuterJoin(
        BindContext context, Relation left, Relation right, Correlation correlation, Expression condition) {
    Relation createRelation(JoinedTable join) {
        if (join.joinType() == JoinType.LEFT) {
            return joinToLeft();
        }
        if (join.joinType() == JoinType.RIGHT) {
            return joinToRight(JoinType.LEFT)
                    .project(Lists.concatenate(
                            Scope.shiftAll(left.getColumns(), right.getColumnCount()), right.getColumns()));
        }
        // A full join evaluates its condition twice, and each evaluation would draw its own values.
        if (Expressions.containsVolatile(condition)) {
            throw SqlException.forUnsupported(
                    join.offset(), "random() beside this subquery in the condition of a full join");
        }
        List<Expression> nulls =
                Plans.rewriteAll(left.getColumns(), column -> new Expression.Constant(Value.ofNull(column.type())));
        return Relation.unionAll(List.of(
                joinToLeft(), joinToRight(JoinType.ANTI).project(Lists.concatenate(nulls, right.getColumns()))));
    }

    private Relation joinToLeft() {
        List<Expression> pair =
                Lists.concatenate(Plans.rewriteAll(left.getColumns(), correlation::addReference), right.getColumns());
        return joinMatches(JoinType.LEFT, left, right, correlation, pair);
    }

    private Relation joinToRight(JoinType joinType) {
        Correlation rightRow = new Correlation(context, Scope.EMPTY, Clause.JOIN);
        List<Expression> pair =
                Lists.concatenate(left.getColumns(), Plans.rewriteAll(right.getColumns(), rightRow::addReference));
        return joinMatches(joinType, right, left, rightRow, pair);
    }

    /** {@code pair} has the columns of both sides, as {@code inner} reads them. */
    private Relation joinMatches(
            JoinType joinType, Relation outer, Relation inner, Correlation outerRow, List<Expression> pair) {
        RowSource source = new RowSource(context, inner);
        source.filter(
                context.getCallSites().repeatJoinCondition(Expressions.substituteColumns(condition, pair), outerRow));
        Relation matches = source.getRelation().project(inner.getColumns());
        List<PlanNode.Binding> bindings = outerRow.findBindings(matches);
        return outer.apply(joinType, matches, bindings, Expressions.TRUE, Expressions.TRUE);
    }
}
