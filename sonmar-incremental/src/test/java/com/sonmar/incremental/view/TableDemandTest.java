package com.sonmar.incremental.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheRequest.CubePurpose;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableDemandTest {
    private static final String PANEL = "SELECT %s FROM events WHERE t > now() - interval '%d days' AND store = %d";

    @Test
    void oneViewReadsAheadForAllWithItsCubeAndTimes(@TempDir Path directory) throws IOException {
        try (TableFixture tables = new TableFixture(directory, 1 << 28)) {
            TableDemand demand = new TableDemand();
            List<ViewPlan> plans = IntStream.range(0, 50)
                    .mapToObj(store -> tables.planView(PANEL.formatted("count(*)", 2, store), TableFixture.NOW))
                    .toList();
            plans.forEach(demand::recordRequest);

            assertThat(plans.stream().filter(plan -> demand.takeReadAheadTurn(plan, CubePurpose.READ_AHEAD)))
                    .hasSize(1);
            assertThat(List.of(PANEL.formatted("count(*)", 3, 1), PANEL.formatted("sum(amount)", 2, 1)))
                    .allMatch(panel ->
                            demand.takeReadAheadTurn(tables.planView(panel, TableFixture.NOW), CubePurpose.READ_AHEAD));
        }
    }

    @Test
    void onePercentilePanelReadsItsHistoryAhead(@TempDir Path directory) throws IOException {
        try (TableFixture tables = new TableFixture(directory, 1 << 28)) {
            Fragment scan = tables.planView(
                            "SELECT approx_percentile(amount, 0.5) FROM events WHERE t < '2027-01-04'",
                            TableFixture.NOW)
                    .getFragment();
            AggregateCall call = ((FragmentOutput.PartialAggregate) scan.output())
                    .aggregates()
                    .getFirst();
            FragmentOutput output = new FragmentOutput.PartialAggregate(
                    List.of(),
                    List.of(new AggregateCall("percentile_disc", call.arguments(), false, null, call.type())),
                    null);
            ViewPlan plan = ViewPlan.create(new Fragment(
                            scan.table(), scan.columns(), scan.bounds(), scan.context(), scan.stages(), output))
                    .orElseThrow();
            TableDemand demand = new TableDemand();

            assertThat(demand.takeReadAheadTurn(plan, CubePurpose.READ_AHEAD)).isTrue();
            assertThat(demand.takeReadAheadTurn(plan, CubePurpose.READ_AHEAD)).isFalse();
        }
    }
}
