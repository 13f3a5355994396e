package com.sonmar.execution;

import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The joins, filters and projections at the top of a plan, flattened. Expressions number the columns of all inputs consecutively. */
final class JoinGraph {
    private final List<Input> inputs = new ArrayList<>();
    private final List<Expression> conjuncts = new ArrayList<>();
    private final List<Expression> outputs;

    /** {@code condition} is that of an outer join, a semi-join or an anti-join whose right side is {@code plan}, and otherwise true. */
    record Input(PlanNode plan, int firstColumn, JoinType joinType, Expression condition) {
        List<Integer> listColumns() {
            return IntStream.range(
                            firstColumn, firstColumn + plan.getOutputTypes().size())
                    .boxed()
                    .toList();
        }

        boolean isReadBy(Expression expression) {
            return !Expressions.getReferencedColumns(expression)
                    .get(firstColumn, firstColumn + plan.getOutputTypes().size())
                    .isEmpty();
        }
    }

    JoinGraph(PlanNode plan) {
        outputs = flattenNode(plan);
    }

    List<Input> getInputs() {
        return inputs;
    }

    /** Returns those of the filters and the inner joins. */
    List<Expression> getConjuncts() {
        return conjuncts;
    }

    /** Translates an expression over the plan's output. */
    Expression bindExpression(Expression expression) {
        return substituteColumns(expression, outputs);
    }

    private List<Expression> flattenNode(PlanNode plan) {
        if (!hasJoin(plan)) {
            return addInput(plan, JoinType.INNER, _ -> Expressions.TRUE);
        }
        return switch (plan) {
            case PlanNode.Join join -> flattenJoin(join);
            case PlanNode.Project project -> {
                List<Expression> columns = flattenNode(project.input());
                yield Plans.rewriteAll(project.expressions(), expression -> substituteColumns(expression, columns));
            }
            default -> {
                List<Expression> columns = flattenNode(Plans.getInputs(plan).getFirst());
                Plans.getExpressions(plan).forEach(predicate -> addConjuncts(predicate, columns));
                yield columns;
            }
        };
    }

    private List<Expression> flattenJoin(PlanNode.Join join) {
        if (join.joinType() == JoinType.RIGHT) {
            List<Expression> right = flattenNode(join.right());
            List<Expression> left = addInput(
                    join.left(),
                    JoinType.LEFT,
                    own -> substituteColumns(join.condition(), Lists.concatenate(own, right)));
            return Lists.concatenate(left, right);
        }
        List<Expression> left = flattenNode(join.left());
        if (join.joinType() == JoinType.INNER) {
            List<Expression> columns = Lists.concatenate(left, flattenNode(join.right()));
            addConjuncts(join.condition(), columns);
            return columns;
        }
        List<Expression> right = addInput(
                join.right(),
                join.joinType(),
                own -> substituteColumns(join.condition(), Lists.concatenate(left, own)));
        return join.joinType().outputsPairs() ? Lists.concatenate(left, right) : left;
    }

    private List<Expression> addInput(
            PlanNode plan, JoinType joinType, Function<List<Expression>, Expression> conditionFactory) {
        int firstColumn = inputs.isEmpty()
                ? 0
                : inputs.getLast().firstColumn
                        + inputs.getLast().plan.getOutputTypes().size();
        List<Expression> columns = ColumnMapping.createReferences(plan.getOutputTypes(), firstColumn);
        inputs.add(new Input(plan, firstColumn, joinType, conditionFactory.apply(columns)));
        return columns;
    }

    private void addConjuncts(Expression predicate, List<Expression> columns) {
        conjuncts.addAll(Expressions.splitConjuncts(substituteColumns(predicate, columns)));
    }

    private static boolean hasJoin(PlanNode plan) {
        return switch (plan) {
            case PlanNode.Join join -> join.joinType() != JoinType.FULL;
            case PlanNode.Project _, PlanNode.Filter _, PlanNode.Sort _ ->
                hasJoin(Plans.getInputs(plan).getFirst());
            default -> false;
        };
    }

    private static Expression substituteColumns(Expression expression, List<Expression> columns) {
        return Plans.checkExpressionSize(Expressions.substituteColumns(expression, columns));
    }
}
