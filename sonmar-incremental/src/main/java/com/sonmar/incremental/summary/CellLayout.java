package com.sonmar.incremental.summary;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.AggregateResolver;
import com.sonmar.execution.aggregate.GroupTable;
import com.sonmar.execution.aggregate.StateRollup;
import com.sonmar.execution.aggregate.StoredStates;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The columns of a summary's cells: the start of the time bucket, the dimensions, and the state columns of each measure. On a keyed
 * table, one more key tells the cells of superseded and deleted rows, which a query subtracts, from those of added rows.
 */
public record CellLayout(TableDefinition table, SummaryDefinition definition) {
    /** Returns the cells as an append-only table, as which their files are written and scanned. */
    public TableDefinition createCellTable() {
        List<Column> columns = new ArrayList<>();
        for (DataType type : createGroupTable().getStateTypes()) {
            columns.add(new Column(columns.size() + 1, "c" + columns.size(), type, !columns.isEmpty()));
        }
        return new TableDefinition(table.id(), table.name(), List.copyOf(columns), List.of(), 1, List.of(), 0);
    }

    /** Returns an empty table whose states are cells. */
    public GroupTable createGroupTable() {
        return new GroupTable(ColumnMapping.getTypes(listKeys(false)), listAggregates());
    }

    /** Returns the keys of a row's cell, over the table's columns. */
    public List<Expression> listKeys(boolean isRemoval) {
        checkArgument(table.isKeyed() || !isRemoval, "append-only table %s has no cells of removed rows", table.name());
        List<Expression> keys = new ArrayList<>(List.of(referenceColumn(requireNonNull(table.timeColumn()))));
        definition.dimensions().forEach(field -> keys.add(referenceColumn(field.findIndex(table))));
        if (table.isKeyed()) {
            keys.add(isRemoval ? Expressions.TRUE : Expressions.FALSE);
        }
        return keys;
    }

    /** Returns the measures, over the table's columns. */
    public List<AggregateCall> listAggregates() {
        return definition.measures().stream().map(this::createCall).toList();
    }

    int findDimensionColumn(SummaryDefinition.Field field) {
        return 1 + definition.dimensions().indexOf(field);
    }

    /** Returns the cell column that is true for removed rows. Only a keyed table's cells have it. */
    public int findRemovalColumn() {
        return 1 + definition.dimensions().size();
    }

    /** Returns the cell columns with the state of {@code measure}. */
    List<Expression> listStateColumns(SummaryDefinition.Measure measure) {
        int firstColumn = listKeys(false).size()
                + definition.measures().stream()
                        .takeWhile(earlier -> !earlier.equals(measure))
                        .mapToInt(earlier ->
                                StateRollup.getStateTypes(createCall(earlier)).size())
                        .sum();
        List<DataType> types = StateRollup.getStateTypes(createCall(measure));
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(index -> new Expression.ColumnReference(firstColumn + index, types.get(index)))
                .toList();
    }

    private AggregateCall createCall(SummaryDefinition.Measure measure) {
        List<Expression> arguments = Stream.concat(
                        Stream.ofNullable(measure.argument()).map(field -> referenceColumn(field.findIndex(table))),
                        Stream.ofNullable(measure.formula()).map(formula -> Formulas.toExpression(formula, table)))
                .toList();
        DataType type = AggregateResolver.resolve(measure.function(), ColumnMapping.getTypes(arguments))
                .resultType();
        return StoredStates.listStoredCalls(new AggregateCall(measure.function(), arguments, false, null, type))
                .getFirst();
    }

    private Expression referenceColumn(int column) {
        return new Expression.ColumnReference(column, table.getColumnType(column));
    }
}
