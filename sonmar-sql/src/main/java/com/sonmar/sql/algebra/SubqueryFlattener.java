package com.sonmar.sql.algebra;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.OuterReferences;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.VolatileCallBinder;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Turns a subquery that is correlated only in its topmost filters and projections into a join, which needs no domain. */
final class SubqueryFlattener {
    private final PlanNode.Apply apply;
    private final List<Expression> inputColumns;
    /** The subquery is these outputs of the rows of {@link #base} that satisfy {@link #conjuncts}. */
    private List<Expression> outputs;

    private List<Expression> conjuncts = List.of();
    private PlanNode base;

    private SubqueryFlattener(PlanNode.Apply apply) {
        this.apply = apply;
        inputColumns = Plans.getColumns(apply.input());
        base = apply.subquery();
        outputs = Plans.getColumns(base);
    }

    /** Returns an equivalent of {@code apply}, or {@code apply} itself. */
    static PlanNode flattenApply(PlanNode.Apply apply) {
        boolean isUncorrelatedScalar = apply.bindings().isEmpty() && apply.joinType() == JoinType.SINGLE;
        return isUncorrelatedScalar || !apply.guard().equals(Expressions.TRUE)
                ? apply
                : new SubqueryFlattener(apply).flatten();
    }

    private PlanNode flatten() {
        while (OuterReferences.readsAny(base, apply.bindings())) {
            // A join would copy an output into its condition, where a call has another row identity.
            if (VolatileCallBinder.hasCall(base)
                    || Plans.getExpressions(base).stream().anyMatch(FunctionResolver::isVolatile)) {
                return apply;
            }
            switch (base) {
                case PlanNode.Project project -> {
                    outputs = inlineColumns(outputs, project.expressions());
                    conjuncts = inlineColumns(conjuncts, project.expressions());
                    base = project.input();
                }
                case PlanNode.Filter filter -> {
                    conjuncts = Stream.concat(Stream.of(filter.predicate()), conjuncts.stream())
                            .toList();
                    base = filter.input();
                }
                case PlanNode.Expansion expansion
                when apply.joinType() == JoinType.INNER && expansion.input().equals(PlanNode.Values.SINGLE_ROW) -> {
                    PlanNode rows = Plans.rewriteNode(expansion, _ -> apply.input(), this::mapExpression);
                    return new PlanNode.Project(new PlanNode.Filter(rows, createCondition()), createOutputs());
                }
                default -> {
                    return apply;
                }
            }
        }
        return createJoin();
    }

    /** A marker column is NULL for a row without a match, for which no output may be computed. */
    private PlanNode createJoin() {
        JoinType joinType = apply.joinType();
        if (!joinType.outputsPairs()) {
            return new PlanNode.Join(joinType, apply.input(), base, createCondition());
        }
        List<Expression> columns = new ArrayList<>(createOutputs());
        List<Expression> baseColumns = new ArrayList<>(Plans.getColumns(base));
        Expression marker = new Expression.ColumnReference(inputColumns.size() + baseColumns.size(), DataType.BOOLEAN);
        baseColumns.add(Expressions.TRUE);
        for (int index = 0; joinType != JoinType.INNER && index < outputs.size(); index++) {
            Expression output = columns.get(inputColumns.size() + index);
            if (!(outputs.get(index) instanceof Expression.ColumnReference)) {
                columns.set(
                        inputColumns.size() + index,
                        new Expression.Case(
                                List.of(marker),
                                List.of(output),
                                new Expression.Constant(Value.ofNull(output.type()))));
            }
        }
        return new PlanNode.Project(
                new PlanNode.Join(joinType, apply.input(), new PlanNode.Project(base, baseColumns), createCondition()),
                columns);
    }

    private Expression createCondition() {
        Expression condition = Expressions.substituteColumns(apply.condition(), createOutputs());
        return Expressions.and(Stream.concat(conjuncts.stream().map(this::mapExpression), Stream.of(condition))
                .toList());
    }

    private List<Expression> createOutputs() {
        return Stream.concat(inputColumns.stream(), outputs.stream().map(this::mapExpression))
                .toList();
    }

    private Expression mapExpression(Expression expression) {
        return OuterReferences.substituteValues(
                ColumnMapping.shiftColumns(expression, inputColumns.size()), apply.bindings());
    }

    private static List<Expression> inlineColumns(List<Expression> expressions, List<Expression> definitions) {
        return Plans.rewriteAll(
                expressions,
                expression -> Plans.checkExpressionSize(Expressions.substituteColumns(expression, definitions)));
    }
}
