package com.sonmar.execution.explain;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.FragmentOutput;
import com.sonmar.execution.fragment.FragmentRunner;
import com.sonmar.execution.fragment.ScanSummary;
import com.sonmar.execution.fragment.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Runs fragments, and records one stage of EXPLAIN ANALYZE for each. */
public final class StageRecorder implements FragmentRunner {
    private final FragmentRunner runner;
    private final long startNanos = System.nanoTime();
    private final Queue<RecordedStream> stages = new ConcurrentLinkedQueue<>();

    public StageRecorder(FragmentRunner runner) {
        this.runner = runner;
    }

    @Override
    public BatchStream run(Fragment fragment) {
        RecordedStream stage = new RecordedStream(fragment);
        stages.add(stage);
        return stage;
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
            Fragment fragment = stage.fragment;
            lines.add("Stage " + ++number + ": " + describeFragment(fragment));
            lines.add("  " + summarizeScan(fragment.table(), fragment.bounds()).format());
            lines.add("  Cache: %s. Output: %d rows. Start: %s. Time: %s"
                    .formatted(
                            stage.output.isCached() ? "used" : "not used",
                            stage.rowCount,
                            formatMillis(stage.firstNanos - startNanos),
                            formatMillis(stage.lastNanos - stage.firstNanos)));
        }
        lines.add(total);
        return lines;
    }

    private static String describeFragment(Fragment fragment) {
        StringJoiner steps =
                new StringJoiner(", ").add("scan " + fragment.table().name());
        for (Stage stage : fragment.stages()) {
            steps.add(
                    stage instanceof Stage.Join join
                            ? join.joinType().name().toLowerCase(Locale.ROOT) + " join to "
                                    + join.build().rowCount() + " rows"
                            : "filter");
        }
        return steps.add(
                        switch (fragment.output()) {
                            case FragmentOutput.Rows _ -> "send rows";
                            case FragmentOutput.TopN topN -> "keep the first " + topN.count();
                            default -> "aggregate";
                        })
                .toString();
    }

    private static String formatMillis(long nanos) {
        return String.format(Locale.ROOT, "%.1f ms", nanos / 1e6);
    }

    private final class RecordedStream implements BatchStream {
        private final Fragment fragment;
        private final long firstNanos = System.nanoTime();
        private final TracedOutput output;
        private long lastNanos = firstNanos;
        private long rowCount;

        RecordedStream(Fragment fragment) {
            this.fragment = fragment;
            output = runner.runTraced(fragment);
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
