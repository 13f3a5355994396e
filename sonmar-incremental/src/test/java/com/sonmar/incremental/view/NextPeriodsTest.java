package com.sonmar.incremental.view;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.sonmar.common.memory.MemoryTree;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.time.TimeRanges;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NextPeriodsTest {
    private static final String HOURS = """
            SELECT count(*) FROM generate_series(1, 4) d JOIN events e
            ON date_trunc('hour', e.t) = date_trunc('hour', now()) - d * interval '1 day' WHERE store = %d""";

    @Test
    void oneViewLoadsTheNextHourOfEachDayAhead(@TempDir Path directory) throws IOException {
        List<TimeRanges> preloadedTimes = new ArrayList<>();
        CachePeers peers = Reflection.newProxy(CachePeers.class, (_, _, arguments) -> {
            preloadedTimes.add(((CacheRequest.Delta) arguments[0]).upcomingTimes());
            return CacheResult.of(CacheOutcome.REFRESHED);
        });
        try (TableFixture tables = new TableFixture(directory, 1 << 20)) {
            ViewStarter starter = new ViewStarter(
                    new ViewRegistry(1 << 20),
                    new ViewStepper(
                            peers,
                            tables.getContext().snapshots(),
                            new MemoryPool(MemoryTree.PROCESS, 1 << 20, 1 << 20, null),
                            1 << 20),
                    tables.getContext().snapshots().archive(),
                    new TableDemand());

            for (String panel : List.of(
                    HOURS.formatted(1),
                    HOURS.formatted(2),
                    "SELECT count(*) FROM events WHERE t > now() - interval '1 day'")) {
                starter.preloadNextPeriods(
                        new IncrementalView.Version(tables.planView(panel, NOW), tables.getCut("events")));
            }

            assertThat(preloadedTimes)
                    .containsExactly(tables.planView(HOURS.formatted(1), NOW + 3600 * SECOND)
                            .findHistory());
        }
    }
}
