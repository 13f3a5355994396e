package com.sonmar.sql.binder;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Case;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expression.IsNull;
import com.sonmar.functions.expression.Expression.Logical;
import com.sonmar.functions.expression.Expression.LogicalOperator;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.binder.Placeholders.Aggregation;
import com.sonmar.sql.binder.Placeholders.ExistsQuery;
import com.sonmar.sql.binder.Placeholders.InQuery;
import com.sonmar.sql.binder.Placeholders.Placeholder;
import com.sonmar.sql.binder.Placeholders.RowSet;
import com.sonmar.sql.binder.Placeholders.ScalarQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A relation under construction. Each subquery of its expressions becomes a join, which appends columns. */
final class RowSource {
    private final BindContext context;

    private final Map<Expression, Expression> resolved = new HashMap<>();
    private Relation relation;

    RowSource(BindContext context, Relation relation) {
        this.context = context;
        this.relation = relation;
    }

    Relation getRelation() {
        return relation;
    }

    /** Applies the conjuncts without subqueries first. IN and EXISTS conjuncts become semi joins. */
    void filter(Expression predicate) {
        Map<Boolean, List<Expression>> conjuncts = Expressions.splitConjuncts(predicate).stream()
                .collect(Collectors.partitioningBy(
                        conjunct -> Expressions.anyMatch(conjunct, Placeholders::isPlaceholder)));
        relation = relation.filter(Expressions.and(conjuncts.getOrDefault(false, List.of())));
        for (Expression conjunct : conjuncts.getOrDefault(true, List.of())) {
            boolean negated = conjunct instanceof Logical logical && logical.operator() == LogicalOperator.NOT;
            Expression test = negated ? Expressions.getChildren(conjunct).getFirst() : conjunct;
            Placeholder placeholder = context.getPlaceholders().find(test);
            if (placeholder instanceof InQuery(Relation candidates) && !negated) {
                joinOnEquality(JoinType.SEMI, candidates, resolveAll(Expressions.getChildren(test)));
            } else if (placeholder instanceof ExistsQuery(Relation rows)) {
                join(negated ? JoinType.ANTI : JoinType.SEMI, rows, Expressions.TRUE);
            } else {
                Expression condition = resolve(conjunct);
                relation = relation.filter(condition);
            }
        }
    }

    List<Expression> resolveAll(List<Expression> expressions) {
        return expressions.stream().map(this::resolve).toList();
    }

    /** Returns {@code expression} without placeholders, over the columns that {@link #getRelation} then has. */
    Expression resolve(Expression expression) {
        return Expressions.rewrite(
                expression,
                node -> Placeholders.isPlaceholder(node) ? resolved.computeIfAbsent(node, this::resolveNode) : node);
    }

    private Expression resolveNode(Expression node) {
        return switch (requireNonNull(context.getPlaceholders().find(node))) {
            case ScalarQuery query ->
                join(JoinType.SINGLE, query.relation(), Expressions.TRUE).getFirst();
            case ExistsQuery query ->
                isPositive(join(JoinType.SINGLE, query.relation().countRows(), Expressions.TRUE)
                        .getFirst());
            case InQuery query -> resolveMembership(query.relation(), Expressions.getChildren(node));
            case RowSet set ->
                join(JoinType.INNER, set.relation(), Expressions.TRUE).getFirst();
            case Aggregation aggregation -> throw new IllegalStateException("ungrouped aggregate " + aggregation);
        };
    }

    /** Without a match, IN is false if there are no candidates, and otherwise NULL if either side has a NULL. */
    private Expression resolveMembership(Relation candidates, List<Expression> operands) {
        if (operands.size() > 1) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "a row IN (subquery) is supported only as a top-level condition of WHERE or HAVING, without NOT");
        }
        Expression isNullCandidate = new IsNull(candidates.getColumns().getFirst());
        Relation summary =
                candidates.aggregate(List.of(), List.of(Grouping.countRows(null), Grouping.countRows(isNullCandidate)));
        List<Expression> counts = join(JoinType.SINGLE, summary, Expressions.TRUE);
        Relation distinctCandidates = candidates.aggregate(candidates.getColumns(), List.of());
        Expression match =
                joinOnEquality(JoinType.LEFT, distinctCandidates, operands).getFirst();
        Expression isUnknown = Expressions.or(List.of(
                isPositive(counts.getLast()),
                Expressions.and(
                        List.of(isPositive(counts.getFirst()), new IsNull(context.copyOperand(operands.getFirst()))))));
        return new Case(
                List.of(Expressions.not(new IsNull(match)), isUnknown),
                List.of(Expressions.TRUE, new Constant(Value.ofNull(DataType.BOOLEAN))),
                Expressions.FALSE);
    }

    private List<Expression> joinOnEquality(JoinType joinType, Relation right, List<Expression> operands) {
        List<Expression> columns = Scope.shiftAll(right.getColumns(), relation.getColumnCount());
        List<Expression> equalities = IntStream.range(0, operands.size())
                .mapToObj(index -> Expressions.compare("=", operands.get(index), columns.get(index)))
                .toList();
        return join(joinType, right, Expressions.and(equalities));
    }

    /** Returns the columns that the join appends. */
    private List<Expression> join(JoinType joinType, Relation right, Expression condition) {
        int leftCount = relation.getColumnCount();
        relation = relation.join(joinType, right, condition);
        return relation.getColumns().subList(leftCount, relation.getColumnCount());
    }

    private static Expression isPositive(Expression count) {
        return Expressions.compare(">", count, new Constant(Value.ofBigint(0)));
    }
}
