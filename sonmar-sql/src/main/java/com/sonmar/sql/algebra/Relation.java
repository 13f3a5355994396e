package com.sonmar.sql.algebra;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.ColumnPruner;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.PredicatePushdown;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.plan.VolatileCallBinder;
import com.sonmar.execution.plan.WindowCall;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.JsonbSortKey;
import com.sonmar.functions.scalar.ComparisonOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * An immutable plan under construction, of bounded size. Its operators mean what those of {@link PlanNode} do, except that
 * they group and sort {@code jsonb} by value.
 */
public final class Relation {
    /** Counts an input once per use, because a WITH query is inlined at each reference. */
    private static final int MAX_OPERATOR_COUNT = 5000;

    private static final int MAX_DEPTH = 300;
    private static final int MAX_CONJUNCT_COUNT = 10_000;

    private final PlanNode plan;
    private final List<Expression> columns;
    private final int operatorCount;
    private final int depth;

    Relation(PlanNode plan, List<Relation> inputs) {
        this(
                plan,
                1 + inputs.stream().mapToInt(input -> input.operatorCount).sum(),
                1 + inputs.stream().mapToInt(input -> input.depth).max().orElse(0));
    }

    private Relation(PlanNode plan, int operatorCount, int depth) {
        this.plan = plan;
        this.operatorCount = operatorCount;
        this.depth = depth;
        if (operatorCount > MAX_OPERATOR_COUNT || depth > MAX_DEPTH) {
            throw SqlState.STATEMENT_TOO_COMPLEX.toException(
                    "statement needs more than %d relational operators or %d levels of them",
                    MAX_OPERATOR_COUNT, MAX_DEPTH);
        }
        columns = Plans.getColumns(plan);
    }

    /** Returns a reference to each column of a row of {@code types}. */
    public static List<Expression> referenceColumns(List<DataType> types) {
        return ColumnMapping.createReferences(types, 0);
    }

    public static Relation unionAll(List<Relation> inputs) {
        return inputs.size() == 1
                ? inputs.getFirst()
                : new Relation(
                        new PlanNode.UnionAll(
                                inputs.stream().map(input -> input.plan).toList()),
                        inputs);
    }

    public int getColumnCount() {
        return columns.size();
    }

    public List<Expression> getColumns() {
        return columns;
    }

    /** Returns the plan as it was built. */
    public PlanNode getUnoptimizedPlan() {
        return plan;
    }

    public Relation rewriteExpressions(UnaryOperator<Expression> rewriter) {
        return new Relation(Plans.rewriteExpressions(plan, rewriter), operatorCount, depth);
    }

    /** {@code rewriter} must keep the operators' number and output types. */
    public Relation rewritePlan(UnaryOperator<PlanNode> rewriter) {
        return new Relation(rewriter.apply(plan), operatorCount, depth);
    }

    public Relation filter(Expression predicate) {
        return predicate.equals(Expressions.TRUE)
                ? this
                : derive(new PlanNode.Filter(plan, checkConjunctCount(predicate)));
    }

    public Relation project(List<Expression> expressions) {
        return expressions.equals(columns) ? this : derive(new PlanNode.Project(plan, List.copyOf(expressions)));
    }

    /** Among equal {@code jsonb} keys, a group has the one with the lowest text. */
    public Relation aggregate(List<Expression> keys, List<AggregateCall> calls) {
        List<Expression> hashedKeys = Plans.rewriteAll(keys, JsonbSortKey::toKey);
        List<AggregateCall> allCalls = new ArrayList<>(calls);
        List<Expression> outputs = new ArrayList<>(referenceColumns(ColumnMapping.getTypes(keys)));
        for (int index = 0; index < keys.size(); index++) {
            Expression key = keys.get(index);
            if (JsonbSortKey.findKeyType(key.type()) != null) {
                outputs.set(
                        index,
                        Expressions.cast(
                                new Expression.ColumnReference(keys.size() + allCalls.size(), DataType.TEXT),
                                key.type()));
                allCalls.add(new AggregateCall(
                        "min", List.of(Expressions.cast(key, DataType.TEXT)), false, null, DataType.TEXT));
            }
        }
        Relation groups = derive(new PlanNode.Aggregate(plan, hashedKeys, List.copyOf(allCalls)));
        outputs.addAll(groups.columns.subList(keys.size(), keys.size() + calls.size()));
        return groups.project(outputs);
    }

    public Relation join(JoinType joinType, Relation right, Expression condition) {
        return new Relation(
                new PlanNode.Join(joinType, plan, right.plan, checkConjunctCount(condition)), List.of(this, right));
    }

    /** Joins a subquery, with an ordinary join where its correlation allows that. */
    public Relation apply(
            JoinType joinType,
            Relation subquery,
            List<PlanNode.Binding> bindings,
            Expression guard,
            Expression condition) {
        PlanNode.Apply apply = new PlanNode.Apply(joinType, plan, subquery.plan, bindings, guard, condition);
        return new Relation(SubqueryFlattener.flattenApply(apply), List.of(this, subquery));
    }

    /**
     * Appends columns, of which the last ones are the results of {@code calls}.
     *
     * @param order the direction of each of {@code orderKeys}; the columns are ignored
     */
    public Relation window(
            List<Expression> partitionKeys, List<Expression> orderKeys, List<SortKey> order, List<WindowCall> calls) {
        List<Expression> extended = new ArrayList<>(columns);
        List<Integer> partitionColumns =
                partitionKeys.stream().map(key -> addKeyColumn(extended, key)).toList();
        List<SortKey> keys = IntStream.range(0, order.size())
                .mapToObj(index -> order.get(index).withColumn(addKeyColumn(extended, orderKeys.get(index))))
                .toList();
        Relation input = project(extended);
        return input.derive(new PlanNode.Window(input.plan, partitionColumns, keys, calls));
    }

    public Relation expand(List<PlanNode.TableFunction> functions) {
        return derive(new PlanNode.Expansion(plan, functions));
    }

    /** Returns the recursive query whose first iteration is this relation. */
    public Relation recurse(int id, Relation step, List<Expression> distinctKeys) {
        return new Relation(
                new PlanNode.Recursion(id, plan, step.plan, Plans.rewriteAll(distinctKeys, JsonbSortKey::toKey)),
                List.of(this, step));
    }

    public Relation sort(List<SortKey> keys) {
        List<Expression> extended = new ArrayList<>(columns);
        List<SortKey> sortKeys = keys.stream()
                .map(key -> key.withColumn(addKeyColumn(extended, columns.get(key.column()))))
                .toList();
        Relation input = project(extended);
        return input.derive(new PlanNode.Sort(input.plan, sortKeys)).project(columns);
    }

    public Relation limit(Expression count, Expression offset) {
        return derive(new PlanNode.Limit(plan, count, offset));
    }

    /** Keeps the expressions of later operators from the rows that this relation removes. */
    public Relation protectRows() {
        return derive(Barriers.protectRows(plan));
    }

    /** Returns the optimized plan. */
    public PlanNode toPlan() {
        PlanNode comparable = Plans.rewriteExpressions(
                DeniedColumns.removeMarkers(VolatileCallBinder.bindPlan(plan)),
                expression -> Expressions.rewrite(expression, Relation::compareJsonbKeys));
        return ColumnPruner.pruneColumns(PredicatePushdown.pushPredicates(comparable));
    }

    /** Joins and scan bounds compare bytes, which differ for equal {@code jsonb} values such as 1.0 and 1.00. */
    public static Expression compareJsonbKeys(Expression node) {
        boolean isComparison = node instanceof Expression.In
                || (node instanceof Expression.Call call
                        && (ComparisonOperator.find(call) != null
                                || call.function().endsWith(" any")
                                || call.function().endsWith(" all")));
        if (!isComparison
                || JsonbSortKey.findKeyType(
                                Expressions.getChildren(node).getFirst().type())
                        == null) {
            return node;
        }
        return Expressions.withChildren(node, Plans.rewriteAll(Expressions.getChildren(node), JsonbSortKey::toKey));
    }

    private static int addKeyColumn(List<Expression> columns, Expression value) {
        Expression key = JsonbSortKey.toKey(value);
        if (key instanceof Expression.ColumnReference column) {
            return column.index();
        }
        columns.add(key);
        return columns.size() - 1;
    }

    private static Expression checkConjunctCount(Expression predicate) {
        int conjunctCount = Expressions.splitConjuncts(predicate).size();
        if (conjunctCount > MAX_CONJUNCT_COUNT) {
            throw SqlState.STATEMENT_TOO_COMPLEX.toException(
                    "a condition of %d AND operands exceeds the limit of %d", conjunctCount, MAX_CONJUNCT_COUNT);
        }
        return predicate;
    }

    private Relation derive(PlanNode parent) {
        return new Relation(parent, List.of(this));
    }
}
