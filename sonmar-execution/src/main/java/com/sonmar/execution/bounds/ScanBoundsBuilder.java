package com.sonmar.execution.bounds;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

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
    private ScanBounds bounds = ScanBounds.ALL;

    public ScanBoundsBuilder(
            TableDefinition table, List<Integer> scanColumns, List<Expression> conjuncts, EvaluationContext context) {
        this.table = table;
        this.scanColumns = scanColumns;
        this.conjuncts = conjuncts;
        this.context = context;
        restrictByRows(new Batch(List.of(), 1), 0, conjuncts);
    }

    /** Returns whether {@code bounds} admit no row. */
    public static boolean isEmpty(ScanBounds bounds) {
        return ColumnRanges.isEmpty(bounds);
    }

    /** Restricts the bounds to rows that can match a row of {@code build}, whose columns start at {@code firstColumn}. */
    public void addJoinSide(Batch build, int firstColumn) {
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
            restrictByRows(build, firstColumn, joinConjuncts);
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

    private void restrictByRows(Batch build, int firstColumn, List<Expression> predicates) {
        KnownValues knownValues = new KnownValues(build, firstColumn, context);
        PredicateBounds predicateBounds = new PredicateBounds(
                scanColumns, knownValues, new RangeInverter(conjuncts, knownValues, context), context);
        List<ScanBounds> alternatives = new ArrayList<>(build.rowCount());
        for (int row = 0; row < build.rowCount(); row++) {
            knownValues.setRow(row);
            alternatives.add(predicateBounds.deriveConjunction(predicates));
        }
        bounds = ColumnRanges.intersectBounds(bounds, ColumnRanges.uniteBounds(alternatives));
    }
}
