package com.sonmar.incremental.segment;

import com.google.common.math.LongMath;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.evaluate.ExpressionCompiler;
import com.sonmar.functions.evaluate.RangeFilter;
import com.sonmar.functions.evaluate.RowFilter;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.incremental.time.TimeRanges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A conjunct that compares one column with constants. It cannot fail, and can be tested on a segment's packed values. Thread-safe. */
final class ColumnPredicate {
    private final int scanColumn;
    private final @Nullable RangeFilter range;
    /** Reads the column at index 0. */
    private final RowFilter filter;

    private volatile @Nullable Matches lastMatches;

    private record Matches(BytesVector dictionary, TimeRanges indexes) {}

    private ColumnPredicate(int scanColumn, Expression conjunct, EvaluationContext context) {
        this.scanColumn = scanColumn;
        Expression remapped = Expressions.remapColumns(conjunct, _ -> 0);
        range = RangeFilter.match(remapped);
        filter = range != null ? range : ExpressionCompiler.compileFilter(remapped, context);
    }

    static @Nullable ColumnPredicate match(Expression conjunct, EvaluationContext context) {
        if (RangeFilter.match(conjunct) instanceof RangeFilter range) {
            return new ColumnPredicate(range.column(), conjunct, context);
        }
        List<Expression> operands = Expressions.getChildren(conjunct);
        return (conjunct instanceof Expression.In || ComparisonOperator.find(conjunct) != null)
                        && operands.getFirst() instanceof Expression.ColumnReference(int index, DataType type)
                        && (type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR)
                        && operands.stream().skip(1).allMatch(Expression.Constant.class::isInstance)
                ? new ColumnPredicate(index, conjunct, context)
                : null;
    }

    /** Returns the column's index among those of the fragment. */
    int getScanColumn() {
        return scanColumn;
    }

    /** Returns the packed values of {@code column} that pass, or null if only {@link #selectRows} can tell. */
    @Nullable
    TimeRanges findPackedValues(SegmentColumn column) {
        if (column.dictionary() instanceof BytesVector dictionary) {
            return matchDictionary(dictionary);
        }
        // The end of a range is exclusive, so no set has the greatest long.
        if (!column.isPacked() || range == null || column.summary().max() == Long.MAX_VALUE) {
            return null;
        }
        long end = LongMath.saturatedAdd(range.last(), 1);
        return range.first() <= range.last()
                ? TimeRanges.of(range.first(), end)
                : TimeRanges.ALL.subtract(TimeRanges.of(end, range.first()));
    }

    EncodedBatch selectRows(EncodedBatch rows, EncodedColumn column, ArrayPool pool) {
        int[] selected = pool.takeInts(rows.rowCount());
        Batch values = Batch.of(column.decodeRows(rows.rows(), rows.rowCount(), pool));
        return rows.selectRows(selected, filter.selectRows(values, null, rows.rowCount(), selected));
    }

    private TimeRanges matchDictionary(BytesVector dictionary) {
        if (lastMatches instanceof Matches matches && matches.dictionary == dictionary) {
            return matches.indexes;
        }
        int[] entries = new int[dictionary.size()];
        int count = filter.selectRows(Batch.of(dictionary), null, entries.length, entries);
        TimeRanges.Builder indexes = new TimeRanges.Builder();
        for (int index = 0; index < count; index++) {
            indexes.addRange(entries[index], entries[index] + 1L);
        }
        Matches matches = new Matches(dictionary, indexes.build());
        lastMatches = matches;
        return matches.indexes;
    }
}
