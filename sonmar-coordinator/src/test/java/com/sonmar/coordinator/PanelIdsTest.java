package com.sonmar.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.aggregate.RetractableAggregation;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.plan.PanelTemplate;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PanelIdsTest {
    private static final TableDefinition TABLE = new TableDefinition(
            1, "events", List.of(new Column(1, "id", DataType.BIGINT, false)), List.of(), 4, List.of(0), null);

    private final PanelIds ids = new PanelIds();

    /** A large column's digest is memoized, and a small one's is not. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5000})
    void idDependsOnTheJoinedValuesAndNotOnTheirArrays(int rowCount) {
        PanelIds.PanelId first = findId(0, rowCount, "UTC");
        PanelIds.PanelId second = findId(0, rowCount, "UTC");
        assertThat(first.isNew()).isTrue();
        assertThat(second.isNew()).isFalse();
        assertThat(second.digest()).isEqualTo(first.digest());
        assertThat(List.of(
                        first.digest(),
                        findId(1, rowCount, "UTC").digest(),
                        findId(0, rowCount, "Asia/Tokyo").digest()))
                .doesNotHaveDuplicates();
    }

    private PanelIds.PanelId findId(long firstValue, int rowCount, String timeZone) {
        Stage join = new Stage.Join(
                JoinType.INNER,
                1,
                Batch.of(LongVector.of(
                        LongStream.range(firstValue, firstValue + rowCount).toArray())),
                Expressions.compare(
                        "=",
                        new Expression.ColumnReference(0, DataType.BIGINT),
                        new Expression.ColumnReference(1, DataType.BIGINT)),
                List.of());
        Fragment fragment = new Fragment(
                TABLE,
                List.of(0),
                ScanBounds.ALL,
                new EvaluationContext(System.nanoTime(), timeZone, "token"),
                List.of(join),
                new FragmentOutput.PartialAggregate(List.of(), List.of(RetractableAggregation.COUNT_ROWS), null));
        return ids.findId(PanelTemplate.splitFragment(fragment).template()).orElseThrow();
    }
}
