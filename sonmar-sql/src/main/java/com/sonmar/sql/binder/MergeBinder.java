package com.sonmar.sql.binder;

import com.google.common.collect.Lists;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.MergeAction;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.syntax.StatementNode.MergeClause;
import com.sonmar.sql.syntax.StatementNode.MergeNode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Binds MERGE as an outer join, in which each row selects its WHEN clause, and that clause's new row. */
final class MergeBinder {
    private static final Expression NULL_INTEGER = new Expression.Constant(Value.ofNull(DataType.INTEGER));

    private final BindContext context;
    private final MergeNode merge;
    private final WriteBinder writes;
    private final TableDefinition table;
    private final FromBinder.Source target;
    private final FromBinder.Source joined;

    /** The only names that a WHEN NOT MATCHED clause has. */
    private final Scope sourceScope;

    MergeBinder(BindContext context, MergeNode merge) {
        this.context = context;
        this.merge = merge;
        writes = new WriteBinder(context, merge.commonTables(), merge.table());
        table = writes.getTable();
        target = writes.scanTarget();
        FromBinder from = new FromBinder(writes.getEnvironment());
        FromBinder.Source source = from.bindAll(List.of(merge.join().right()));
        sourceScope = source.scope().shift(target.relation().getColumnCount());
        joined = from.joinSources(
                merge.join(), target, source, new Correlation(context, target.scope(), Clause.FUNCTION_TABLE));
    }

    BoundStatement bindMerge() {
        Relation rows = selectClauses();
        List<Expression> conditions = new ArrayList<>();
        List<List<Expression>> outputsByClause = new ArrayList<>();
        Set<MergeAction> actions = EnumSet.noneOf(MergeAction.class);
        boolean matchesByKey = table.isKeyed();
        for (int index = 0; index < merge.clauses().size(); index++) {
            MergeClause clause = merge.clauses().get(index);
            if (clause.action() instanceof MergeAction action) {
                List<Expression> outputs = bindOutputs(clause, action);
                matchesByKey = matchesByKey && (action != MergeAction.INSERT || isMatchedKey(outputs));
                conditions.add(Expressions.compare("=", rows.getColumns().getLast(), toInteger(index)));
                outputsByClause.add(outputs);
                actions.add(action);
            }
        }
        if (actions.isEmpty()) {
            conditions.add(Expressions.FALSE);
            outputsByClause.add(bindOutputs(merge.clauses().getFirst(), MergeAction.DELETE));
        }
        RowSource changes = new RowSource(context, rows.filter(Expressions.or(conditions)));
        List<Expression> outputs = IntStream.range(0, outputsByClause.getFirst().size())
                .mapToObj(column -> changes.resolve(
                        createCase(conditions, Lists.transform(outputsByClause, row -> row.get(column)))))
                .toList();
        return new BoundStatement.Merge(
                table,
                changes.getRelation().project(outputs).toPlan(),
                actions,
                matchesByKey,
                context.getParameters().build());
    }

    /** Appends to the joined rows the index of their first applicable clause, or NULL. */
    private Relation selectClauses() {
        List<Expression> targetColumns = target.relation().getColumns();
        Expression isUnmatched = new Expression.IsNull(
                table.isKeyed() ? targetColumns.get(table.primaryKey().getFirst()) : targetColumns.getLast());
        RowSource rows = new RowSource(context, joined.relation());
        Expression clauseIndex = rows.resolve(
                new Expression.Case(List.of(isUnmatched), List.of(selectClause(false)), selectClause(true)));
        List<Expression> columns = new ArrayList<>(rows.getRelation().getColumns());
        columns.add(clauseIndex);
        return rows.getRelation().project(columns);
    }

    private Expression selectClause(boolean isMatched) {
        List<Expression> conditions = new ArrayList<>();
        List<Expression> indexes = new ArrayList<>();
        for (int index = 0; index < merge.clauses().size(); index++) {
            MergeClause clause = merge.clauses().get(index);
            if (clause.isMatched() == isMatched) {
                conditions.add(createBinder(clause, Clause.MERGE).bindCondition("WHEN", clause.condition()));
                indexes.add(toInteger(index));
            }
        }
        return conditions.isEmpty() ? NULL_INTEGER : new Expression.Case(conditions, indexes, NULL_INTEGER);
    }

    private List<Expression> bindOutputs(MergeClause clause, MergeAction action) {
        List<Expression> outputs = new ArrayList<>(
                switch (action) {
                    case INSERT ->
                        writes.bindNewRow(createBinder(clause, Clause.VALUES), clause.columns(), clause.values());
                    case UPDATE ->
                        writes.bindAssignments(
                                createBinder(clause, Clause.UPDATE), clause.assignments(), listMatchedValues());
                    case DELETE -> {
                        List<Expression> row = writes.createNullRow();
                        table.primaryKey()
                                .forEach(column -> row.set(
                                        column, target.relation().getColumns().get(column)));
                        yield row;
                    }
                });
        if (!table.isKeyed()) {
            outputs.addAll(writes.listRowLocation(target));
        }
        outputs.add(action.toConstant());
        return outputs;
    }

    private boolean isMatchedKey(List<Expression> newRow) {
        Map<Integer, Expression> values = listMatchedValues();
        return table.primaryKey().stream()
                .allMatch(column -> WriteBinder.removeCast(newRow.get(column)).equals(values.get(column)));
    }

    /** Returns, by column of the target, an expression over the source row that ON requires it to equal. */
    private Map<Integer, Expression> listMatchedValues() {
        Map<Integer, Expression> values = new HashMap<>();
        int sourceStart = target.relation().getColumnCount();
        if (joined.relation().getUnoptimizedPlan() instanceof PlanNode.Join join) {
            for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
                if (conjunct instanceof Expression.Call(String function, List<Expression> operands, DataType _)
                        && function.equals("=")) {
                    for (List<Expression> pair : List.of(operands, operands.reversed())) {
                        if (WriteBinder.removeCast(pair.getFirst()) instanceof Expression.ColumnReference column
                                && column.index() < sourceStart
                                && ColumnMapping.readsOnly(pair.getLast(), sourceStart, Integer.MAX_VALUE)) {
                            values.put(column.index(), WriteBinder.removeCast(pair.getLast()));
                        }
                    }
                }
            }
        }
        return values;
    }

    private ExpressionBinder createBinder(MergeClause clause, Clause position) {
        return new ExpressionBinder(
                writes.getEnvironment(), clause.isMatched() ? joined.scope() : sourceScope, position);
    }

    /** One of {@code conditions} holds for every row. */
    private static Expression createCase(List<Expression> conditions, List<Expression> results) {
        int lastIndex = results.size() - 1;
        return results.stream().distinct().count() == 1
                ? results.getFirst()
                : new Expression.Case(
                        List.copyOf(conditions.subList(0, lastIndex)),
                        List.copyOf(results.subList(0, lastIndex)),
                        results.getLast());
    }

    private static Expression toInteger(int value) {
        return new Expression.Constant(new Value(DataType.INTEGER, (long) value));
    }
}
