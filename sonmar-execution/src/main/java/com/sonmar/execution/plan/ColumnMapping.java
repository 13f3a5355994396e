package com.sonmar.execution.plan;

import com.sonmar.common.collect.Transforms;
import com.sonmar.common.type.DataType;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** A subset of an input's columns, and the translation of expressions to that subset. */
public final class ColumnMapping {
    private final List<Integer> columns;

    public ColumnMapping(BitSet columns) {
        this.columns = new ArrayList<>(columns.cardinality());
        for (int column = columns.nextSetBit(0); column >= 0; column = columns.nextSetBit(column + 1)) {
            this.columns.add(column);
        }
    }

    public static BitSet findColumns(List<Expression> expressions) {
        BitSet columns = new BitSet();
        expressions.forEach(expression -> columns.or(Expressions.getReferencedColumns(expression)));
        return columns;
    }

    /** Returns whether {@code expression} reads no column outside {@code start} to {@code end}, exclusive. */
    public static boolean readsOnly(Expression expression, int start, int end) {
        BitSet columns = Expressions.getReferencedColumns(expression);
        return columns.isEmpty() || (columns.nextSetBit(0) >= start && columns.length() <= end);
    }

    /** Adds {@code distance} to the index of each column reference. */
    public static Expression shiftColumns(Expression expression, int distance) {
        return Expressions.remapColumns(expression, column -> column + distance);
    }

    /** Returns references to consecutive columns from {@code firstIndex}. */
    public static List<Expression> createReferences(List<DataType> types, int firstIndex) {
        List<Expression> references = new ArrayList<>(types.size());
        for (DataType type : types) {
            references.add(new Expression.ColumnReference(firstIndex + references.size(), type));
        }
        return references;
    }

    public static List<DataType> getTypes(List<Expression> expressions) {
        return Transforms.mapList(expressions, Expression::type);
    }

    /** Returns the input's indexes of the columns in the subset, in ascending order. */
    public List<Integer> getColumns() {
        return columns;
    }

    /** Returns the index within the subset of one of its columns. */
    public int mapColumn(int column) {
        return Collections.binarySearch(columns, column);
    }

    public Expression mapExpression(Expression expression) {
        return Expressions.remapColumns(expression, this::mapColumn);
    }

    public List<SortKey> mapSortKeys(List<SortKey> keys) {
        return Transforms.mapList(keys, key -> key.withColumn(mapColumn(key.column())));
    }
}
