package com.sonmar.sql.algebra;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.logical.LogicalAggregate;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalJoin;
import org.apache.calcite.rel.logical.LogicalProject;
import org.apache.calcite.rel.logical.LogicalUnion;
import org.apache.calcite.util.ImmutableBitSet;

/** An immutable Calcite plan with Sonmar's column types. Its operators mean what those of {@link PlanNode} do. */
public final class Relation {
    /** Counts an input once per use, because a WITH query is inlined at each reference. */
    private static final int MAX_OPERATOR_COUNT = 5000;

    private static final int MAX_DEPTH = 300;

    private final RexTranslator translator;
    private final RelNode node;
    private final List<DataType> types;
    private final int operatorCount;
    private final int depth;

    Relation(RexTranslator translator, RelNode node, List<DataType> types, List<Relation> inputs) {
        this.translator = translator;
        this.node = node;
        this.types = types;
        operatorCount =
                1 + inputs.stream().mapToInt(input -> input.operatorCount).sum();
        depth = 1 + inputs.stream().mapToInt(input -> input.depth).max().orElse(0);
        if (operatorCount > MAX_OPERATOR_COUNT || depth > MAX_DEPTH) {
            throw SqlState.STATEMENT_TOO_COMPLEX.toException(
                    "statement needs more than %d relational operators or %d levels of them",
                    MAX_OPERATOR_COUNT, MAX_DEPTH);
        }
    }

    /** Returns a reference to each column of a row of {@code types}. */
    public static List<Expression> referenceColumns(List<DataType> types) {
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> new Expression.ColumnReference(index, types.get(index)))
                .toList();
    }

    public static Relation unionAll(List<Relation> inputs) {
        Relation first = inputs.getFirst();
        if (inputs.size() == 1) {
            return first;
        }
        RelNode union =
                LogicalUnion.create(inputs.stream().map(input -> input.node).toList(), true);
        return new Relation(first.translator, union, first.types, inputs);
    }

    public int getColumnCount() {
        return types.size();
    }

    public List<Expression> getColumns() {
        return referenceColumns(types);
    }

    public Relation filter(Expression predicate) {
        return predicate.equals(Expressions.TRUE)
                ? this
                : derive(LogicalFilter.create(node, translator.toPredicate(predicate)), types);
    }

    /** An empty projection gets one constant column, because Calcite cannot prune the input of an empty one. */
    public Relation project(List<Expression> expressions) {
        if (expressions.isEmpty()) {
            return project(List.of(Expressions.TRUE));
        }
        RelNode project = LogicalProject.create(
                node,
                List.of(),
                expressions.stream().map(translator::toRex).toList(),
                RexTranslator.createRowType(expressions.size()),
                Set.of());
        return derive(project, expressions.stream().map(Expression::type).toList());
    }

    public Relation aggregate(List<Expression> keys, List<AggregateCall> calls) {
        if (keys.isEmpty() && calls.isEmpty()) {
            return countRows();
        }
        Relation input =
                project(Stream.concat(keys.stream(), getColumns().stream()).toList());
        RelNode aggregate = LogicalAggregate.create(
                input.node,
                List.of(),
                ImmutableBitSet.range(keys.size()),
                null,
                calls.stream()
                        .map(call -> translator.toAggregateCall(call, keys.size()))
                        .toList());
        return derive(
                aggregate,
                Stream.concat(
                                keys.stream().map(Expression::type),
                                calls.stream().map(AggregateCall::type))
                        .toList());
    }

    public Relation countRows() {
        return aggregate(List.of(), List.of(RexTranslator.COUNT_ROWS));
    }

    public Relation join(JoinType joinType, Relation right, Expression condition) {
        boolean isSingle = joinType == JoinType.SINGLE;
        RelNode join = LogicalJoin.create(
                node,
                isSingle ? new BarrierRel(right.node, new BarrierRel.SingleMatch()) : right.node,
                List.of(),
                translator.toPredicate(condition),
                Set.of(),
                isSingle ? JoinRelType.LEFT : JoinRelType.valueOf(joinType.name()));
        List<DataType> outputTypes = joinType == JoinType.SEMI || joinType == JoinType.ANTI
                ? types
                : Stream.concat(types.stream(), right.types.stream()).toList();
        return new Relation(translator, join, outputTypes, List.of(this, right));
    }

    public Relation sort(List<SortKey> keys) {
        return derive(new BarrierRel(node, new BarrierRel.Sort(keys)), types);
    }

    public Relation limit(Expression count, Expression offset) {
        return derive(new BarrierRel(node, new BarrierRel.Limit(count, offset)), types);
    }

    /** Returns the optimized plan. Predicates stay in position if moving them could move a call of {@code random()}. */
    public PlanNode toPlan() {
        RelNode filtered = translator.hasVolatileCall() ? node : Optimizer.pushPredicates(node);
        return PlanConverter.convert(Optimizer.pruneColumns(filtered));
    }

    private Relation derive(RelNode parent, List<DataType> parentTypes) {
        return new Relation(translator, parent, parentTypes, List.of(this));
    }
}
