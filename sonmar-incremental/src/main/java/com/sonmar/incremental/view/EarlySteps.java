package com.sonmar.incremental.view;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.LoadPolicy;
import com.sonmar.incremental.request.Positions;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.request.TableSnapshots;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Steps a costly view shortly before its {@link RefreshForecast} expects a refresh, which then reads only the last milliseconds of rows.
 * A wrong forecast costs time and never changes an answer, because the refresh steps to its own window and cut. Thread-safe.
 */
final class EarlySteps {
    private static final Logger LOGGER = LoggerFactory.getLogger(EarlySteps.class);

    private final ViewStepper stepper;
    private final ViewStarter starter;
    private final TableSnapshots snapshots;
    private final Supplier<Positions> committedPositions;
    private final Executor threads;

    /** An overloaded worker skips the steps that have not got a permit before their refresh, and with them their fixed costs. */
    private final Semaphore permits =
            new Semaphore(Math.max(2, Runtime.getRuntime().availableProcessors() / 2), true);

    EarlySteps(
            ViewStepper stepper,
            ViewStarter starter,
            TableSnapshots snapshots,
            Supplier<Positions> committedPositions,
            Executor threads) {
        this.stepper = stepper;
        this.starter = starter;
        this.snapshots = snapshots;
        this.committedPositions = committedPositions;
        this.threads = threads;
    }

    /** Call it after each refresh that {@code view} has answered. */
    void scheduleSteps(IncrementalView view, IncrementalView.Version answered, long arrivalNanos) {
        RefreshForecast.Schedule schedule = view.getForecast().recordRefresh(answered.plan(), arrivalNanos);
        if (!schedule.stepDelayNanos().isEmpty()) {
            threads.execute(() -> runSchedule(view, schedule, answered.cut()));
        }
    }

    /** Steps {@code view} to the current positions and to the window that {@code refresh} would have now, unless a later one has come. */
    boolean stepView(IncrementalView view, RefreshForecast.Refresh refresh, TableCut refreshCut) {
        if (!view.getForecast().isLast(refresh) || view.getUsage() != IncrementalView.Usage.REFRESHED) {
            return false;
        }
        long elapsedNanos = System.nanoTime() - refresh.arrivalNanos();
        TableCut cut = snapshots.findNewest(refreshCut).orElse(refreshCut);
        IncrementalView.Version target = new IncrementalView.Version(
                refresh.predictPlan(elapsedNanos),
                cut.withPositions(committedPositions.get().max(cut.positions())));
        // A window that has moved by more than half of its length is computed again.
        boolean startsOver =
                !WindowShift.between(view.getVersion().plan(), target.plan()).isCheaperThanRestart();
        return view.hasState()
                && view.getForecast().isLast(refresh)
                && (stepper.stepView(view, target, startsOver).hasOutput()
                        || (startsOver
                                && view.awaitState(() -> starter.startView(view, target, LoadPolicy.NON_WAITING))
                                        .filter(CacheResult::hasOutput)
                                        .isPresent()));
    }

    private void runSchedule(IncrementalView view, RefreshForecast.Schedule schedule, TableCut cut) {
        RefreshForecast.Refresh refresh = schedule.refresh();
        try {
            for (long delayNanos : schedule.stepDelayNanos()) {
                Futures.sleep(Duration.ofNanos(Math.max(0, refresh.arrivalNanos() + delayNanos - System.nanoTime())));
                permits.acquire();
                try {
                    if (!stepView(view, refresh, cut)) {
                        return;
                    }
                } finally {
                    permits.release();
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (SonmarException e) {
            // The refresh repeats the step, and reports its failure.
            LOGGER.debug("An early step of a view failed: {}", e.getMessage());
        }
    }
}
