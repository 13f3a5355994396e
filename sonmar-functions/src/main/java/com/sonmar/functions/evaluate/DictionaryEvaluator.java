package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.SimdKernels;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.ColumnReference;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression of one variable-length column once for each dictionary entry that the rows use.
 *
 * @param evaluator reads the column at index 0
 */
record DictionaryEvaluator(int columnIndex, TypeKind columnKind, Evaluator evaluator) implements Evaluator {
    private static final Batch NULL_ROW = Batch.of(new BytesVector(new byte[0], new int[2], new boolean[] {true}, 1));

    /** Returns the only column of a computed, non-volatile {@code expression} if it has an accepted type, or else null. */
    static @Nullable ColumnReference findOnlyColumn(Expression expression, Predicate<DataType> isAccepted) {
        Set<ColumnReference> columns = new HashSet<>();
        boolean isExcluded = expression instanceof ColumnReference
                || Expressions.anyMatch(
                        expression,
                        node -> node instanceof ColumnReference column
                                && columns.add(column)
                                && (columns.size() > 1 || !isAccepted.test(column.type())));
        return isExcluded || columns.isEmpty() || FunctionResolver.isVolatile(expression)
                ? null
                : columns.iterator().next();
    }

    @Override
    public Vector evaluate(Batch batch, int @Nullable [] rows, int count) {
        Vector column = batch.getColumn(columnIndex);
        if (!(column instanceof DictionaryVector encoded)
                || encoded.dictionary().size() >= count) {
            return evaluator.evaluate(Batch.of(column), rows, count);
        }
        // Null rows share the entry after the last one. An entry's slot is its index in distinctRows, plus 1.
        int nullEntry = encoded.dictionary().size();
        int[] slots = new int[nullEntry + 1];
        int[] distinctRows = new int[nullEntry + 1];
        int[] resultIndexes = new int[count];
        int distinctCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows == null ? i : rows[i];
            int entry = encoded.isNull(row) ? nullEntry : encoded.indexes()[row];
            if (slots[entry] == 0) {
                distinctRows[distinctCount++] = row;
                slots[entry] = distinctCount;
            }
            resultIndexes[i] = slots[entry] - 1;
        }
        return evaluator.evaluate(Batch.of(column), distinctRows, distinctCount).selectShared(resultIndexes, count);
    }

    /** An unused entry may be the empty placeholder of null rows, which is not a valid jsonb or uuid. */
    boolean canEvaluateUnusedEntries() {
        return columnKind == TypeKind.TEXT || columnKind == TypeKind.VARCHAR || columnKind == TypeKind.BYTEA;
    }

    /** Implements {@link RowFilter} for a predicate that cannot fail, and may therefore see unused entries. */
    int selectRows(Batch batch, int @Nullable [] rows, int count, int[] selected) {
        Vector column = batch.getColumn(columnIndex);
        if (!(column instanceof DictionaryVector encoded)
                || encoded.dictionary().size() >= count) {
            return RowFilters.selectTrue(evaluator).selectRows(Batch.of(column), rows, count, selected);
        }
        byte[] matches = findMatches(Batch.of(encoded.dictionary()));
        boolean[] nulls = encoded.nulls();
        if (rows == null && nulls == null && matches.length <= Integer.SIZE) {
            int members = 0;
            for (int entry = 0; entry < matches.length; entry++) {
                members |= matches[entry] << entry;
            }
            return SimdKernels.selectMembers(encoded.indexes(), count, members, selected);
        }
        int nullMatch = nulls == null ? 0 : findMatches(NULL_ROW)[0];
        int[] indexes = encoded.indexes();
        int selectedCount = 0;
        for (int i = 0; i < count; i++) {
            int row = rows == null ? i : rows[i];
            selected[selectedCount] = row;
            selectedCount += nulls != null && nulls[row] ? nullMatch : matches[indexes[row]];
        }
        return selectedCount;
    }

    private byte[] findMatches(Batch entries) {
        LongVector results = (LongVector) evaluator.evaluate(entries);
        byte[] matches = new byte[entries.rowCount()];
        for (int i = 0; i < matches.length; i++) {
            matches[i] = results.isNull(i) ? 0 : (byte) results.values()[i];
        }
        return matches;
    }
}
