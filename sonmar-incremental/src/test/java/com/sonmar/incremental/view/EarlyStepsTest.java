package com.sonmar.incremental.view;

import static com.sonmar.incremental.TableFixture.NOW;
import static com.sonmar.incremental.TableFixture.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.LocalWorker;
import com.sonmar.incremental.TableFixture;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.LoadPolicy;
import com.sonmar.incremental.request.Positions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EarlyStepsTest {
    private static final String PANEL =
            "SELECT channel, count(*), sum(amount) FROM events WHERE t > now() - interval '1 minute' GROUP BY 1";
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final Random random = new Random(1);
    private final MemoryPool pool = new MemoryPool(1 << 26, 1 << 26, null);
    private final RefreshForecast forecast = new RefreshForecast();
    private TableFixture tables;

    @BeforeEach
    void createTables(@TempDir Path directory) throws IOException {
        tables = new TableFixture(directory, 1 << 28);
    }

    @AfterEach
    void closeTables() {
        tables.close();
    }

    @Test
    void cheapViewHasNoEarlyStep() {
        recordRefresh(0, 100_000_000);
        assertThat(recordRefresh(5000, RefreshForecast.MIN_EARLY_COST / 2)).isEmpty();
    }

    @Test
    void sharedViewIsSteppedBeforeTheEndOfEachLongInterval() {
        recordRefresh(0, 0);
        recordRefresh(100, 100_000);
        recordRefresh(1100, 1_000_000);
        List<Long> delayMillis = recordRefresh(5000, 3_900_000);
        assertThat(delayMillis).hasSize(2);
        assertThat(delayMillis.getFirst()).isBetween(800L, 999L);
        assertThat(delayMillis.getLast()).isBetween(3600L, 3899L);
    }

    @Test
    void onlyBoundsThatFollowTheClockAreMoved() {
        long elapsedMicros = 3 * SECOND;
        for (String window : List.of(
                "t > now() - interval '1 minute'",
                "t >= now() - interval '1 minute' AND t < now()",
                "t >= date_trunc('day', now()) AND t < now()",
                "t >= date_trunc('hour', now())")) {
            String sql = "SELECT count(*) FROM events WHERE " + window;
            forecast.recordRefresh(tables.planView(sql, NOW - 5 * SECOND), 0);
            ViewPlan predicted = forecast.recordRefresh(tables.planView(sql, NOW), 0)
                    .refresh()
                    .predictPlan(1000 * elapsedMicros);
            assertThat(predicted.conditions().times())
                    .as(window)
                    .isEqualTo(tables.planView(sql, NOW + elapsedMicros)
                            .conditions()
                            .times());
        }
    }

    /** After 50 s, the early step starts over. A refresh at 1 s comes before the predicted one, and steps backwards. */
    @ParameterizedTest
    @CsvSource({"5, 5", "5, 1", "50, 50"})
    void refreshAfterAnEarlyStepIsExact(int stepSeconds, int refreshSeconds) {
        try (LocalWorker worker = new LocalWorker(tables)) {
            ViewStepper stepper = new ViewStepper(worker, tables.getContext().snapshots(), pool, 1 << 20);
            ViewRegistry registry = new ViewRegistry(1 << 20);
            ViewStarter starter = new ViewStarter(
                    registry, stepper, tables.getContext().snapshots().archive(), new TableDemand());
            EarlySteps earlySteps =
                    new EarlySteps(stepper, starter, tables.getContext().snapshots(), tables::getPositions, _ -> {});
            appendRows(NOW - 70 * SECOND);
            IncrementalView.Version first =
                    new IncrementalView.Version(tables.planView(PANEL, NOW), tables.getCut("events"));
            IncrementalView view = registry.getOrCreateView(first.plan().createKey(), first);
            view.recordUse(IncrementalView.Usage.REFRESHED);
            starter.startView(view, first, LoadPolicy.WAITING);
            RefreshForecast.Refresh overtaken = view.getForecast()
                    .recordRefresh(tables.planView(PANEL, NOW - 5 * SECOND), 0)
                    .refresh();
            RefreshForecast.Refresh last = view.getForecast()
                    .recordRefresh(first.plan(), System.nanoTime() - 1000 * stepSeconds * MILLISECOND_NANOS)
                    .refresh();
            Positions earlierPositions = tables.getPositions();
            appendRows(NOW - 20 * SECOND);

            assertThat(earlySteps.stepView(view, overtaken, first.cut())).isFalse();
            assertThat(view.getVersion()).isSameAs(first);
            assertThat(earlySteps.stepView(view, last, first.cut())).isTrue();
            assertThat(view.getVersion().cut().positions()).isEqualTo(tables.getPositions());
            assertThat(view.getVersion().plan().conditions().times().getStart(0))
                    .isGreaterThan(NOW + (stepSeconds - 60) * SECOND);

            // The predicted time follows the real clock.
            long nowMicros = view.getVersion().plan().getNowMicros() + (refreshSeconds - stepSeconds) * SECOND;
            for (Positions positions : List.of(earlierPositions, tables.getPositions())) {
                tables.checkQuery(PANEL, nowMicros, positions, (cut, fragment) -> {
                    IncrementalView.Version target = new IncrementalView.Version(
                            ViewPlan.create(fragment).orElseThrow(), cut);
                    CacheResult result = stepper.readView(view, target, LoadPolicy.WAITING, pool.createBudget());
                    assertThat(result.getOutcome()).isEqualTo(CacheOutcome.REFRESHED);
                    return result.batches();
                });
            }
        }
    }

    /** Appends rows within 70 s from {@code startMicros}. */
    private void appendRows(long startMicros) {
        tables.appendRows(
                "events",
                LongStream.range(0, 500)
                        .mapToObj(id -> TableFixture.drawRow(random, id, startMicros + random.nextLong(70 * SECOND)))
                        .toList(),
                _ -> false);
    }

    /** Returns the milliseconds after which the view is stepped, if the refresh has read {@code rowCount} rows. */
    private List<Long> recordRefresh(long arrivalMillis, long rowCount) {
        forecast.recordDelta(CacheResult.of(CacheOutcome.REFRESHED, rowCount, List.of()));
        return forecast
                .recordRefresh(tables.planView(PANEL, NOW), arrivalMillis * MILLISECOND_NANOS)
                .stepDelayNanos()
                .stream()
                .map(delayNanos -> delayNanos / MILLISECOND_NANOS)
                .toList();
    }
}
