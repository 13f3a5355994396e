package com.sonmar.execution.bounds;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Derives {@link ScanBounds} from conjuncts that every used row satisfies, and from the evaluated sides of its inner
 * joins. The conjuncts read the scan columns and then the columns of each joined side.
 */
public final class ScanBoundsBuilder {
    /** A larger join side bounds only the time column and the primary key, by which files are sorted. */
    private static final int MAX_ROWS_FOR_ANY_COLUMN = 256;

    private static final int MAX_ROWS_FOR_SORTED_COLUMNS = 100_000;

    private final TableDefinition table;
    private final List<Integer> scanColumns;
    private final List<Expression> conjuncts;
    private final EvaluationContext context;
    private ScanBounds bounds;

    /**
     * All that determines the bounds from a join side, besides its rows and the evaluation context.
     *
     * @param relatedConjuncts those that share a column with {@code joinConjuncts}, which they include
     */
    public record JoinCondition(
            List<Integer> scanColumns,
            int firstBuildColumn,
            List<Expression> joinConjuncts,
            List<Expression> relatedConjuncts) {}

    /** Supplies the bounds from a join side. */
    @FunctionalInterface
    public interface JoinBoundsCache {
        ScanBounds getBounds(Batch build, JoinCondition condition, Supplier<ScanBounds> deriver);
    }

    public ScanBoundsBuilder(
            TableDefinition table, List<Integer> scanColumns, List<Expression> conjuncts, EvaluationContext context) {
        this.table = table;
        this.scanColumns = scanColumns;
        this.conjuncts = conjuncts;
        this.context = context;
        bounds = deriveBounds(new Batch(List.of(), 1), new JoinCondition(scanColumns, 0, conjuncts, conjuncts));
    }

    /** Returns whether {@code bounds} admit no row. */
    public static boolean isEmpty(ScanBounds bounds) {
        return ColumnRanges.isEmpty(bounds);
    }

    /** Restricts the bounds to rows that can match a row of {@code build}, whose columns start at {@code firstColumn}. */
    public void addJoinSide(Batch build, int firstColumn) {
        addJoinSide(build, firstColumn, (_, _, deriver) -> deriver.get());
    }

    public void addJoinSide(Batch build, int firstColumn, JoinBoundsCache cache) {
        if (build.rowCount() == 0 || build.rowCount() > MAX_ROWS_FOR_SORTED_COLUMNS) {
            return;
        }
        List<Expression> joinConjuncts = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            BitSet columns = Expressions.getReferencedColumns(conjunct);
            if (!columns.get(firstColumn, firstColumn + build.columns().size()).isEmpty()
                    && (build.rowCount() <= MAX_ROWS_FOR_ANY_COLUMN
                            || columns.stream().anyMatch(this::isSortedColumn))) {
                joinConjuncts.add(conjunct);
            }
        }
        if (!joinConjuncts.isEmpty()) {
            BitSet joinColumns = ColumnMapping.findColumns(joinConjuncts);
            List<Expression> relatedConjuncts = new ArrayList<>(conjuncts);
            relatedConjuncts.removeIf(
                    conjunct -> !Expressions.getReferencedColumns(conjunct).intersects(joinColumns));
            JoinCondition condition = new JoinCondition(scanColumns, firstColumn, joinConjuncts, relatedConjuncts);
            bounds = ColumnRanges.intersectBounds(
                    bounds, cache.getBounds(build, condition, () -> deriveBounds(build, condition)));
        }
    }

    public ScanBounds build() {
        return bounds;
    }

    private boolean isSortedColumn(int index) {
        return index < scanColumns.size()
                && (scanColumns.get(index).equals(table.timeColumn())
                        || table.primaryKey().contains(scanColumns.get(index)));
    }

    private ScanBounds deriveBounds(Batch build, JoinCondition condition) {
        KnownValues knownValues = new KnownValues(build, condition.firstBuildColumn(), context);
        PredicateBounds predicateBounds = new PredicateBounds(
                scanColumns,
                knownValues,
                new RangeInverter(condition.relatedConjuncts(), knownValues, context),
                context);
        List<ScanBounds> alternatives = new ArrayList<>(build.rowCount());
        for (int row = 0; row < build.rowCount(); row++) {
            knownValues.setRow(row);
            alternatives.add(predicateBounds.deriveConjunction(condition.joinConjuncts()));
        }
        return ColumnRanges.uniteBounds(alternatives);
    }
}
