package com.sonmar.ingest.mutation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.TextFormat;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The boxed values of a primary key. */
record RowKey(List<Object> values) {
    /** The memory of one key in a hash table, beside the bytes of its strings. */
    static final long ESTIMATED_BYTES = 160;

    /** Returns the memory of the keys of {@code rows} in a hash table. {@code rows} has every column of the table. */
    static long estimateBytes(TableDefinition table, Batch rows) {
        return ESTIMATED_BYTES * rows.rowCount()
                + table.primaryKey().stream()
                        .map(rows::getColumn)
                        .mapToLong(column -> column instanceof BinaryVector ? column.getFlatSizeInBytes() : 0)
                        .sum();
    }

    String formatValues(TableDefinition table) {
        TextFormat format = new TextFormat("UTC");
        return Streams.zip(
                        table.primaryKey().stream().map(table.columns()::get),
                        values.stream(),
                        (column, value) -> column.name() + " = " + format.format(new Value(column.type(), value)))
                .collect(Collectors.joining(", "));
    }

    long getStringBytes() {
        return values.stream()
                .mapToLong(value -> value instanceof ByteString string ? string.bytes().length : 0)
                .sum();
    }

    /** Returns the key of a row of {@code rows}, which has every column of the table. */
    static RowKey of(TableDefinition table, Batch rows, int row) {
        return of(table, table.primaryKey(), rows, row);
    }

    /** {@code keyColumns} has the index of each primary key column in {@code rows}. */
    static RowKey of(TableDefinition table, List<Integer> keyColumns, Batch rows, int row) {
        List<Object> values = new ArrayList<>(table.primaryKey().size());
        for (int index = 0; index < keyColumns.size(); index++) {
            int column = table.primaryKey().get(index);
            Object value = requireNonNull(rows.getColumn(keyColumns.get(index)).getObject(row));
            // In an unconstrained numeric column, 1.0 and 1.00 are one key.
            values.add(
                    value instanceof BigDecimal number
                                    && table.getColumnType(column).precision() == 0
                            ? number.stripTrailingZeros()
                            : value);
        }
        return new RowKey(values);
    }

    /**
     * Returns a plan for the rows of {@code source} with one of {@code keys}. For a composite key it also returns rows
     * that combine values of different keys.
     *
     * @param keyColumns the index of each primary key column in the output of {@code source}
     */
    static PlanNode restrictPlan(PlanNode source, List<Integer> keyColumns, Collection<RowKey> keys) {
        List<Expression> conditions = new ArrayList<>();
        for (int index = 0; index < keyColumns.size(); index++) {
            int keyIndex = index;
            DataType type = source.getOutputTypes().get(keyColumns.get(index));
            List<Expression> candidates = keys.stream()
                    .map(key -> key.values().get(keyIndex))
                    .distinct()
                    .<Expression>map(value -> new Expression.Constant(new Value(type, value)))
                    .toList();
            conditions.add(new Expression.In(new Expression.ColumnReference(keyColumns.get(index), type), candidates));
        }
        return new PlanNode.Filter(source, Expressions.and(conditions));
    }

    /** Returns those of {@code keys} that are {@code candidates}, of which null means all keys. */
    static Set<RowKey> intersectKeys(Set<RowKey> keys, @Nullable Set<RowKey> candidates) {
        if (candidates == null) {
            return keys;
        }
        return keys.size() < candidates.size()
                ? Sets.intersection(keys, candidates)
                : Sets.intersection(candidates, keys);
    }
}
