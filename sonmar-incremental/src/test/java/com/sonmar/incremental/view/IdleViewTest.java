package com.sonmar.incremental.view;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.LocalWorker;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.LoadPolicy;
import com.sonmar.incremental.time.TimeRanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleViewTest {
    private static final String PANEL = "SELECT count(*), sum(amount) FROM events WHERE t > now() - interval '5 days'";

    private final Random random = new Random(1);
    private final MemoryPool pool = new MemoryPool(1 << 26, 1 << 26, null);

    @ParameterizedTest
    @CsvSource({"30, REFRESHED", "2, FROM_SEGMENTS"})
    void importRestartsAnIdleViewOnlyWithinItsWindow(int importAgeDays, CacheOutcome expected, @TempDir Path directory)
            throws IOException {
        try (TableFixture tables = new TableFixture(directory, 1 << 28);
                LocalWorker worker = new LocalWorker(tables)) {
            Views views =
                    new Views(worker, tables.getContext().snapshots(), tables::getPositions, pool, 1 << 20, _ -> {});
            tables.appendRows("events", drawRows(1), _ -> false);
            checkRefresh(tables, views);
            checkRefresh(tables, views);
            importRow(tables, worker, importAgeDays);

            views.stepIdleViews(tables::getPositions, Duration.ZERO);

            assertThat(checkRefresh(tables, views)).isEqualTo(expected);
        }
    }

    /** An erasure's rows are read from the version's cut, with the column indexes of its plan. */
    @Test
    void idleStepNeverPairsAPlanWithOtherColumnIndexes(@TempDir Path directory) throws IOException {
        try (TableFixture tables = new TableFixture(directory, 1 << 28);
                LocalWorker worker = new LocalWorker(tables)) {
            Views views =
                    new Views(worker, tables.getContext().snapshots(), tables::getPositions, pool, 1 << 20, _ -> {});
            tables.appendRows("events", drawRows(1), _ -> false);
            checkRefresh(tables, views);
            checkRefresh(tables, views);
            importRow(tables, worker, 30);
            tables.alterColumns(
                    "events",
                    columns -> columns.removeIf(column -> column.name().equals("channel")));

            views.stepIdleViews(tables::getPositions, Duration.ZERO);

            IncrementalView.Version version = views.listViews().getFirst().getVersion();
            assertThat(version.cut().getDefinition().columns())
                    .isEqualTo(version.plan().getTable().columns());
            assertThat(checkRefresh(tables, views).hasOutput()).isTrue();
        }
    }

    /** Returns once the replaced content has no changes. */
    private void importRow(TableFixture tables, LocalWorker worker, int ageDays) {
        IncrementalView.Version replaced =
                new IncrementalView.Version(tables.planView(PANEL, NOW), tables.getCut("events"));
        tables.replaceEvents(TimeRanges.NONE, drawRows(ageDays));
        tables.appendRows("events", drawRows(0), _ -> false);
        ViewStepper stepper = new ViewStepper(worker, tables.getContext().snapshots(), pool, 1 << 20);
        await().atMost(Duration.ofMinutes(1))
                .until(() ->
                        stepper.requestDelta(replaced, List.of(), null, LoadPolicy.NON_WAITING, pool.createBudget())
                                        .getOutcome()
                                == CacheOutcome.CHANGES_UNAVAILABLE);
    }

    private List<List<Object>> drawRows(int ageDays) {
        return List.of(TableFixture.drawRow(random, 1, NOW - ageDays * 86_400 * SECOND));
    }

    private CacheOutcome checkRefresh(TableFixture tables, Views views) {
        List<CacheOutcome> outcomes = new ArrayList<>();
        tables.checkQuery(PANEL, NOW, tables.getPositions(), (cut, fragment) -> {
            CacheResult result = views.refreshView(
                    new CacheRequest.Refresh(cut, fragment, CacheRequest.Effort.LOAD_ROWS, null), pool.createBudget());
            outcomes.add(result.getOutcome());
            return result.hasOutput() ? result.batches() : tables.scanTable(cut, fragment);
        });
        return outcomes.getLast();
    }
}
