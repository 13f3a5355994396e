package com.sonmar.execution.aggregate;

import com.google.common.base.Suppliers;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RowCodes;
import com.sonmar.common.batch.SharedArrays;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.Representation;
import com.sonmar.execution.batch.Projection;
import com.sonmar.execution.key.DistinctRows;
import com.sonmar.functions.evaluate.TimeGranules;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The compiled keys of an aggregation. Where the columns that they read have few combinations in a batch, such as a category and
 * a timestamp's minute, they are evaluated only for one row of each. Thread-safe.
 */
final class GroupKeys {
    /** For fewer rows, analyzing the expressions costs more than evaluating them. */
    private static final int MIN_ENCODED_ROW_COUNT = 256;

    private final Projection keys;

    /** The indexes of the keys that may be far longer than their inputs. */
    private final int[] longKeys;

    private final Supplier<List<Input>> inputs;

    /** {@code granuleMicros} is 0 if the keys depend on the column's exact value. */
    private record Input(int column, long granuleMicros) {
        @Nullable
        RowCodes findCodes(Batch rows, int maxCodeCount) {
            return granuleMicros == 0
                    ? DistinctRows.findColumnCodes(rows.getColumn(column), maxCodeCount)
                    : TimeGranules.findCodes((LongVector) rows.getColumn(column), granuleMicros, maxCodeCount);
        }
    }

    GroupKeys(List<Expression> expressions, EvaluationContext context) {
        keys = new Projection(expressions, context);
        longKeys = IntStream.range(0, expressions.size())
                .filter(key -> Projection.canOutgrowInput(expressions.get(key)))
                .toArray();
        inputs = Suppliers.memoize(() -> findInputs(expressions, context));
    }

    /** Computes the keys of {@code rows}, passes the long ones to {@code sizeCheck}, and returns what assigns the rows their groups. */
    Function<GroupTable, RowGroups> evaluateKeys(Batch rows, Consumer<Vector> sizeCheck) {
        List<Input> columns = rows.rowCount() < MIN_ENCODED_ROW_COUNT ? List.of() : inputs.get();
        if (!columns.isEmpty()
                && DistinctRows.findCodes(
                                rows.rowCount(),
                                columns.size(),
                                (index, maxCodeCount) -> columns.get(index).findCodes(rows, maxCodeCount))
                        instanceof RowCodes codes) {
            int[] firstRows = codes.findFirstRows();
            Batch firstKeys = evaluateChecked(rows.select(firstRows, firstRows.length), sizeCheck);
            return table -> table.assignCodeGroups(codes, firstRows, firstKeys);
        }
        Batch allKeys = evaluateChecked(rows, sizeCheck);
        return table -> table.assignRowGroups(allKeys, SharedArrays.getPool().takeInts(rows.rowCount()));
    }

    private Batch evaluateChecked(Batch rows, Consumer<Vector> sizeCheck) {
        Batch values = keys.evaluate(rows);
        for (int key : longKeys) {
            sizeCheck.accept(values.getColumn(key));
        }
        return values;
    }

    /** Returns nothing if no key is computed, or if the columns do not determine the keys or have no cheap codes. */
    private static List<Input> findInputs(List<Expression> expressions, EvaluationContext context) {
        if (expressions.stream().allMatch(Expression.ColumnReference.class::isInstance)
                || expressions.stream().anyMatch(FunctionResolver::isVolatile)) {
            return List.of();
        }
        Map<Expression.ColumnReference, Long> granules = new LinkedHashMap<>();
        expressions.forEach(key -> collectColumns(key, TimeGranules.findGranuleMicros(key, context), granules));
        if (granules.keySet().stream().anyMatch(column -> column.type().getRepresentation() == Representation.OBJECT)) {
            return List.of();
        }
        return granules.entrySet().stream()
                .map(entry -> new Input(entry.getKey().index(), entry.getValue()))
                .toList();
    }

    private static void collectColumns(
            Expression expression, long granuleMicros, Map<Expression.ColumnReference, Long> granules) {
        if (expression instanceof Expression.ColumnReference column) {
            granules.merge(
                    column,
                    TimeGranules.isTimestamp(column.type()) ? granuleMicros : 0,
                    TimeGranules::intersectGranules);
        }
        Expressions.getChildren(expression).forEach(child -> collectColumns(child, granuleMicros, granules));
    }
}
