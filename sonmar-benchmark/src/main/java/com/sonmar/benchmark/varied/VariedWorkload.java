package com.sonmar.benchmark.varied;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.DashboardSource;
import com.sonmar.benchmark.load.FailureLog;
import com.sonmar.benchmark.load.PanelWorkload;
import com.sonmar.benchmark.load.QueryClient;
import com.sonmar.benchmark.model.CheckResult;
import com.sonmar.benchmark.query.QueryClass;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.common.error.SonmarException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Panels from a seeded grammar, over dimensions that change. */
public final class VariedWorkload implements PanelWorkload {
    /** How long before the end of the history its dense range begins. */
    private static final long DENSE_RANGE_AGE_MICROS = 4 * Micros.HOUR;

    /** Covers the spellings of a window that round its start down to a minute. */
    private static final long DENSE_RANGE_MARGIN_MICROS = Micros.MINUTE;

    /** The rest of {@code cut.retention} is the time to finish the load and save the samples' cuts. */
    private static final double SAMPLED_RETENTION_FRACTION = 0.75;

    private final SonmarTarget target;
    private final Dataset dataset;
    private final List<QueryClass> classMix;
    private final Console console;
    private final ScanChecker checker;
    private final FailureLog changeFailures = new FailureLog();
    private final ExecutorService changeThread = Executors.newVirtualThreadPerTaskExecutor();

    /** Starts changing the dimensions. The history of {@code dataset} comes from {@link #addDenseRange}. */
    public VariedWorkload(
            SonmarTarget target,
            Dataset dataset,
            boolean isRetailMix,
            int checksPerClass,
            Duration loadDuration,
            Duration cutRetention,
            Console console) {
        this.target = target;
        this.dataset = dataset;
        classMix = isRetailMix ? RetailGrammar.CLASSES : VariedDashboards.VARIED_MIX;
        this.console = console;
        checker = new ScanChecker(target, checksPerClass, Math.min(Micros.fromDuration(loadDuration), (long)
                (Micros.fromDuration(cutRetention) * SAMPLED_RETENTION_FRACTION)));
        VariedSchema.STATEMENTS.forEach(target::runStatement);
        changeThread.submit(this::changeDimensions);
    }

    /** Adds events at the live rate to {@code history}, through which a trailing edge moves for {@code duration}. */
    public static Dataset addDenseRange(Dataset history, Duration duration) {
        long start = history.getHistoryEnd() - DENSE_RANGE_AGE_MICROS;
        return history.withDenseEvents(
                start - DENSE_RANGE_MARGIN_MICROS, start + Micros.fromDuration(duration.plusSeconds(1)));
    }

    @Override
    public DashboardSource createSource(QueryClient client, double queryRate, long startMicros, long hourShiftSeconds) {
        Duration denseEdgeWindow =
                Duration.ofSeconds((startMicros - dataset.getHistoryEnd() + DENSE_RANGE_AGE_MICROS) / Micros.SECOND);
        return new VariedDashboards(
                dataset.getSeed(),
                classMix,
                queryRate,
                new VariedPanel.RunParameters(hourShiftSeconds, denseEdgeWindow, dataset.getInitialOrderBound()),
                checker);
    }

    @Override
    public CheckResult checkAnswers() {
        console.printFailures("Failed changes of dimensions", changeFailures);
        close();
        return checker.checkAnswers(console);
    }

    @Override
    public void close() {
        changeThread.shutdownNow();
        changeThread.close();
    }

    private void changeDimensions() {
        Random random = new Random(dataset.getSeed());
        long start = Micros.readClock();
        for (long second = 1; !changeThread.isShutdown(); second++) {
            Micros.sleepUntil(start + second * Micros.SECOND);
            try {
                target.runStatement(VariedSchema.writeChange(second, random));
            } catch (SonmarException e) {
                changeFailures.recordFailure(e);
            }
        }
    }
}
