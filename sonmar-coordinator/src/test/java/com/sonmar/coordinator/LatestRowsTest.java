package com.sonmar.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.fragment.CacheUse;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.FragmentRunner.TracedOutput;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The span that one execution stores must not keep a user with a scan limit from reading the last second. */
class LatestRowsTest {
    private static final long NOW_MICROS = 1_800_000_000_000_000L;
    private static final TableDefinition TABLE = new TableDefinition(
            1,
            "logs",
            List.of(new Column(1, "time", DataType.TIMESTAMPTZ, false), new Column(2, "code", DataType.BIGINT, false)),
            List.of(),
            1,
            List.of(),
            0);
    private static final FragmentOutput.TopN TOP_N = new FragmentOutput.TopN(
            List.of(new Expression.ColumnReference(0, DataType.TIMESTAMPTZ)),
            1,
            List.of(new SortKey(0, true, true)),
            1,
            true,
            Long.MIN_VALUE);

    private final LatestRows latestRows = new LatestRows();

    /** A table whose only row that matches, if {@code hasMatch}, is current. */
    private record FixedSource(boolean hasMatch, boolean hasScanLimit) implements LatestRows.Source {
        @Override
        public TracedOutput scanFrom(Fragment fragment, long minTime) {
            if (hasScanLimit && minTime == Long.MIN_VALUE) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException("the query would scan the whole table");
            }
            return new TracedOutput(
                    BatchStream.of(hasMatch ? List.of(Batch.of(LongVector.of(NOW_MICROS))) : List.of()),
                    CacheUse.NOT_APPLICABLE,
                    ReadCounts.NONE);
        }

        @Override
        public Optional<TracedOutput> readView(Fragment aggregation) {
            return Optional.empty();
        }

        @Override
        public MemoryBudget getBudget() {
            return new MemoryBudget(1 << 20);
        }
    }

    @Test
    void anotherFilterDoesNotWidenTheSpan() {
        assertThat(findRows(1, new FixedSource(false, false))).isEmpty();

        assertThat(findRows(2, new FixedSource(true, true))).hasSize(1);
    }

    @Test
    void spanBeyondTheScanLimitIsForgotten() {
        assertThat(findRows(1, new FixedSource(false, false))).isEmpty();
        assertThatThrownBy(() -> findRows(1, new FixedSource(true, true))).hasMessageContaining("whole table");

        assertThat(findRows(1, new FixedSource(true, true))).hasSize(1);
    }

    /** The view has the time in place of the identity, which may therefore only break ties. */
    @ParameterizedTest
    @CsvSource({"1, false, true", "2, false, false", "1, true, false"})
    void viewSuppliesNoRowIdentity(int outputCount, boolean filtersByIdentity, boolean isSupported) {
        List<Expression> columns = ColumnMapping.createReferences(List.of(DataType.TIMESTAMPTZ, DataType.BIGINT), 0);
        FragmentOutput.TopN topN = new FragmentOutput.TopN(
                columns,
                outputCount,
                List.of(new SortKey(0, true, true), new SortKey(1, false, false)),
                1,
                true,
                Long.MIN_VALUE);
        Fragment fragment = new Fragment(
                TABLE,
                List.of(0, HiddenColumn.ROW_IDENTITY.getIndex()),
                ScanBounds.ALL,
                new EvaluationContext(NOW_MICROS, "UTC", "cut"),
                List.of(new Stage.Filter(new Expression.IsNull(columns.get(filtersByIdentity ? 1 : 0)), List.of(0, 1))),
                topN);
        assertThat(new RowListView(fragment, topN).isSupported()).isEqualTo(isSupported);
    }

    private List<Batch> findRows(long excludedCode, LatestRows.Source source) {
        Expression predicate = Expressions.compare(
                "<>",
                new Expression.ColumnReference(1, DataType.BIGINT),
                new Expression.Constant(new Value(DataType.BIGINT, excludedCode)));
        Fragment fragment = new Fragment(
                TABLE,
                List.of(0, 1),
                ScanBounds.ALL,
                new EvaluationContext(NOW_MICROS, "UTC", "cut"),
                List.of(new Stage.Filter(predicate, List.of(0))),
                TOP_N);
        return latestRows.findRows(fragment, TOP_N, source).batches().readAll();
    }
}
