package com.sonmar.functions.evaluate;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.RowCodes;
import com.sonmar.common.batch.SharedArrays;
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
import java.util.stream.IntStream;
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
        DictionaryVector selected = (DictionaryVector) Selections.selectColumn(batch, columnIndex, rows, count);
        RowCodes codes = RowCodes.ofDictionary(selected);
        int[] firstRows = codes.findFirstRows();
        int[] resultIndexes = SharedArrays.getPool().takeInts(count);
        codes.mapCodes(
                codes.indexByCode(
                        firstRows, IntStream.range(0, firstRows.length).toArray()),
                resultIndexes);
        return Selections.expandEntries(
                evaluator.evaluate(Batch.of(selected), firstRows, firstRows.length), resultIndexes, count);
    }

    /** An unused entry may be the empty placeholder of null rows, which is not a valid jsonb or uuid. */
    boolean canEvaluateUnusedEntries() {
        return columnKind == TypeKind.TEXT || columnKind == TypeKind.VARCHAR || columnKind == TypeKind.BYTEA;
    }

    /** Implements {@link RowFilters.BatchFilter} for a leakproof predicate, which may see the entries of rows that a filter has removed. */
    int selectRows(Batch batch, int count, int[] selected) {
        Vector column = batch.getColumn(columnIndex);
        if (!(column instanceof DictionaryVector encoded)
                || encoded.dictionary().size() >= count) {
            return RowFilters.selectTrue(evaluator).selectRows(Batch.of(column), null, count, selected);
        }
        RowCodes codes = RowCodes.ofDictionary(encoded);
        byte[] matches = new byte[codes.codeCount()];
        findMatches(Batch.of(encoded.dictionary()), matches, 0);
        if (encoded.nulls() != null) {
            findMatches(NULL_ROW, matches, encoded.dictionary().size());
        }
        int[] indexes = codes.codes();
        if (matches.length <= Integer.SIZE) {
            int members = 0;
            for (int entry = 0; entry < matches.length; entry++) {
                members |= matches[entry] << entry;
            }
            return SimdKernels.selectMembers(indexes, count, members, selected);
        }
        int selectedCount = 0;
        for (int row = 0; row < count; row++) {
            selected[selectedCount] = row;
            selectedCount += matches[indexes[row]];
        }
        return selectedCount;
    }

    private void findMatches(Batch entries, byte[] matches, int offset) {
        LongVector results = (LongVector) evaluator.evaluate(entries);
        for (int i = 0; i < entries.rowCount(); i++) {
            matches[offset + i] = results.isNull(i) ? 0 : (byte) results.values()[i];
        }
    }
}
