package com.sonmar.sql.binder;

import com.google.common.collect.Streams;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.VolatileCallBinder;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.syntax.QueryBody;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds a RETURNING clause. A write without one has no {@code items}. */
final class ReturningBinder {
    private final BindContext context;
    private final List<QueryBody.SelectItem> items;
    private BoundStatement.@Nullable Returning result;

    ReturningBinder(BindContext context, List<QueryBody.SelectItem> items) {
        this.context = context;
        this.items = items;
    }

    boolean hasItems() {
        return !items.isEmpty();
    }

    BoundStatement.@Nullable Returning findResult() {
        return result;
    }

    /**
     * Binds the items, and returns the columns of {@code source} that the write's plan must output for them.
     *
     * @param source starts with the scan of {@code table}
     * @param readsNewRow whether the table's columns denote the written row, and not the scanned one
     */
    List<Expression> bindItems(TableDefinition table, FromBinder.Source source, boolean readsNewRow) {
        if (items.isEmpty()) {
            return List.of();
        }
        SelectList list = new SelectList(new ArrayList<>(), new ArrayList<>());
        ExpressionBinder binder = new ExpressionBinder(Environment.of(context), source.scope(), Clause.RETURNING);
        items.forEach(item -> list.addItem(item, binder, source.scope(), context.getPlaceholders()));
        List<Expression> outputs = Plans.rewriteAll(list.expressions(), this::resolveOutput);
        int width = table.columns().size();
        BitSet sourceColumns = new BitSet();
        outputs.forEach(output -> sourceColumns.or(Expressions.getReferencedColumns(output)));
        if (readsNewRow) {
            sourceColumns.clear(0, width);
            if (!sourceColumns
                    .get(width, width + FromBinder.HIDDEN_COLUMN_NAMES.size())
                    .isEmpty()) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "a hidden column of a new row in RETURNING is not supported");
            }
        }
        List<Integer> indexes = sourceColumns.stream().boxed().toList();
        List<Expression> identity = List.of(new Expression.ColumnReference(width + indexes.size(), DataType.BIGINT));
        result = new BoundStatement.Returning(
                Streams.zip(
                                list.names().stream(),
                                outputs.stream(),
                                (name, output) -> new BoundStatement.OutputColumn(name, output.type()))
                        .toList(),
                Plans.rewriteAll(
                        outputs,
                        output -> VolatileCallBinder.bindExpression(
                                Expressions.remapColumns(
                                        output,
                                        index -> sourceColumns.get(index) ? width + indexes.indexOf(index) : index),
                                identity)));
        return indexes.stream().map(source.relation().getColumns()::get).toList();
    }

    private Expression resolveOutput(Expression output) {
        Coercions coercions = context.getCoercions();
        // It refuses a set-returning function.
        Expression resolved = new RowSource(context, context.getRelations().createSingleRow())
                .resolve(coercions.resolveOidAlias(coercions.resolveUnknown(output)));
        return Expressions.rewrite(resolved, Relation::compareJsonbKeys);
    }
}
