package com.sonmar.incremental.cube;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.execution.fragment.FragmentExecutor;
import com.sonmar.execution.fragment.TaggedBatch;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.incremental.plan.CubeDefinition;
import com.sonmar.incremental.time.Slice;
import com.sonmar.sql.Planner;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.BoundStatement;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SliceScansTest {
    @Test
    void sliceThatIsRequestedTwiceIsCountedOnce() {
        TableDefinition table = ((BoundStatement.CreateTable) new Planner()
                        .plan(
                                SqlParser.parse("CREATE TABLE events (t timestamptz) WITH (time_column = 't')")
                                        .getFirst(),
                                _ -> Optional.empty(),
                                List.of()))
                .table();
        CubeDefinition cube = new CubeDefinition(
                List.of(),
                Expressions.TRUE,
                List.of(),
                List.of(new AggregateCall("count", List.of(), false, null, DataType.BIGINT)),
                "UTC");
        Slice slice = new Slice(0, 10);
        FragmentExecutor executor = new FragmentExecutor(
                SliceScans.createCubeFragment(
                        table,
                        List.of(new SliceScans.CubeSlices(cube, List.of(slice, slice), Long.MAX_VALUE)),
                        List.of(slice)),
                1 << 20);

        executor.createSink().accept(Batch.of(LongVector.of(new long[] {1, 2, 3, 10})));

        assertThat(executor.finish())
                .extracting(row ->
                        TaggedBatch.fromRow(row).decodeRows().getColumn(0).getObject(0))
                .containsExactly(3L);
    }
}
