package com.sonmar.execution.explain;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.exchange.PartitionOperator;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.ShuffleResult;
import com.sonmar.execution.fragment.CacheUse;
import com.sonmar.execution.fragment.ExchangeFragment;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.fragment.FragmentRunner.TracedOutput;
import com.sonmar.execution.fragment.ScanSummary;
import com.sonmar.execution.fragment.Stage;
import com.sonmar.execution.fragment.WorkerTask;
import com.sonmar.execution.mirror.ViewMirrors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Runs fragments, and records one stage of EXPLAIN ANALYZE for each. */
public final class StageRecorder implements FragmentRunner {
    private final FragmentRunner runner;
    private final boolean hidesCounts;
    private final long startNanos = System.nanoTime();
    private final Queue<RecordedStream> stages = new ConcurrentLinkedQueue<>();

    /** With {@code hidesCounts}, the stages have no counts of rows or files. */
    public StageRecorder(FragmentRunner runner, boolean hidesCounts) {
        this.runner = runner;
        this.hidesCounts = hidesCounts;
    }

    @Override
    public BatchStream run(Fragment fragment) {
        return new RecordedStream(fragment).recordOutput(runner.runTraced(fragment));
    }

    @Override
    public BatchStream runExchange(ExchangeFragment fragment) {
        return new RecordedStream(fragment).recordOutput(new TracedOutput(runner.runExchange(fragment)));
    }

    @Override
    public ShuffleResult runShuffle(WorkerTask task, Partitioning partitioning) {
        RecordedStream stage = new RecordedStream(task);
        return switch (runner.runShuffle(task, partitioning)) {
            case ShuffleResult.Inline(TracedOutput output) ->
                new ShuffleResult.Inline(new TracedOutput(stage.recordOutput(output)));
            case ShuffleResult.Retained retained -> {
                stage.rowCount = retained.shuffle().summary().rowCount();
                stage.isExchanged = true;
                stage.recordOutput(
                        new TracedOutput(stage.output.batches(), retained.cacheUse(), retained.readCounts()));
                yield retained;
            }
        };
    }

    @Override
    public Optional<TracedOutput> readView(Fragment fragment) {
        RecordedStream stage = new RecordedStream(fragment);
        return runner.readView(fragment).map(output -> new TracedOutput(stage.recordOutput(output)));
    }

    @Override
    public Optional<ViewMirrors> findMirrors() {
        return runner.findMirrors();
    }

    @Override
    public Optional<MirrorRefresh> refreshMirror(Fragment fragment) {
        RecordedStream stage = new RecordedStream(fragment);
        Optional<MirrorRefresh> refresh = runner.refreshMirror(fragment);
        refresh.ifPresent(result -> stage.recordOutput(result.changes()).forEach(_ -> {}));
        return refresh;
    }

    @Override
    public BatchStream runSample(Fragment fragment) {
        return runner.runSample(fragment);
    }

    @Override
    public long estimateRowCount(TableDefinition table, ScanBounds bounds) {
        return runner.estimateRowCount(table, bounds);
    }

    @Override
    public ScanSummary summarizeScan(TableDefinition table, ScanBounds bounds) {
        return runner.summarizeScan(table, bounds);
    }

    /** Returns the stages in the order of their start, and the totals. Call it as soon as the result has been read. */
    public List<String> formatStages(long resultRowCount) {
        String total = "Result: " + resultRowCount + " rows after " + formatMillis(System.nanoTime() - startNanos);
        List<String> lines = new ArrayList<>();
        int number = 0;
        for (RecordedStream stage : stages.stream()
                .sorted(Comparator.comparingLong(stream -> stream.firstNanos))
                .toList()) {
            WorkerTask fragment = stage.fragment;
            lines.add("Stage " + ++number + ": " + describeFragment(fragment)
                    + (stage.isExchanged ? ", partition by hash" : ""));
            if (hidesCounts) {
                lines.add("  Rows: not shown behind a barrier");
            } else if (stage.output.cacheUse().kind() == CacheUse.Kind.SUMMARY) {
                lines.add("  Archive: %d rows read, cells included. Tail: %d rows read"
                        .formatted(
                                stage.output.readCounts().archiveRowCount(),
                                stage.output.readCounts().tailRowCount()));
            } else if (stage.output.cacheUse().isUsed()) {
                lines.add("  Memory: " + stage.output.readCounts().tailRowCount() + " rows read");
            } else if (fragment instanceof Fragment scan) {
                lines.add("  " + summarizeScan(scan.table(), scan.bounds()).formatReads(stage.output.readCounts()));
            }
            lines.add("  Cache: %s.%s Start: %s. Time: %s"
                    .formatted(
                            stage.output.cacheUse().format(),
                            hidesCounts ? "" : " Output: " + stage.rowCount + " rows.",
                            formatMillis(stage.firstNanos - startNanos),
                            formatMillis(stage.lastNanos - stage.firstNanos)));
        }
        lines.add(total);
        return lines;
    }

    private String describeFragment(WorkerTask fragment) {
        StringJoiner steps = new StringJoiner(", ")
                .add(
                        switch (fragment) {
                            case Fragment scan -> "scan " + scan.table().name();
                            case ExchangeFragment exchange ->
                                switch (exchange.operator()) {
                                    case PartitionOperator.Aggregation _ -> "merge partitions";
                                    case PartitionOperator.Join _ -> "join partitions";
                                    case PartitionOperator.Window _ -> "window over partitions";
                                };
                        });
        for (Stage stage : fragment.stages()) {
            steps.add(
                    stage instanceof Stage.Join join
                            ? join.joinType().name().toLowerCase(Locale.ROOT) + " join"
                                    + (hidesCounts ? "" : " to " + join.build().rowCount() + " rows")
                            : "filter");
        }
        return steps.add(
                        switch (fragment.output()) {
                            case FragmentOutput.Rows _ -> "send rows";
                            case FragmentOutput.TopN topN -> "keep the first " + topN.count();
                            case FragmentOutput.PartitionTopN topN ->
                                "keep the first " + topN.count() + " of each partition";
                            default -> "aggregate";
                        })
                .toString();
    }

    private static String formatMillis(long nanos) {
        return String.format(Locale.ROOT, "%.1f ms", nanos / 1e6);
    }

    private final class RecordedStream implements BatchStream {
        private final WorkerTask fragment;
        private final long firstNanos = System.nanoTime();
        private TracedOutput output = new TracedOutput(BatchStream.of(List.of()));
        private long lastNanos;
        private long rowCount;
        private boolean isExchanged;

        RecordedStream(WorkerTask fragment) {
            this.fragment = fragment;
        }

        RecordedStream recordOutput(TracedOutput result) {
            output = result;
            lastNanos = System.nanoTime();
            stages.add(this);
            return this;
        }

        @Override
        public @Nullable Batch readNext() {
            Batch batch = output.batches().readNext();
            rowCount += batch == null ? 0 : batch.rowCount();
            lastNanos = System.nanoTime();
            return batch;
        }

        @Override
        public void close() {
            output.batches().close();
        }
    }
}
