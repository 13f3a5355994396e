package com.sonmar.execution.fragment;

import com.sonmar.common.batch.BatchStream;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.ShuffleResult;
import com.sonmar.execution.mirror.ViewMirror;
import com.sonmar.execution.mirror.ViewMirrors;
import java.util.List;
import java.util.Optional;

/** Runs fragments at one cut. Several threads call it concurrently; interrupting a caller cancels its fragment. */
public interface FragmentRunner {
    /** Returns the outputs of all workers, in any order. Together they cover each row within the bounds exactly once. */
    BatchStream run(Fragment fragment);

    /** Runs a task whose output stays on the workers if it is large. The default is for a runner without workers. */
    default ShuffleResult runShuffle(WorkerTask task, Partitioning partitioning) {
        return new ShuffleResult.Inline(runTraced((Fragment) task));
    }

    /** Like {@link #run}, over outputs that {@link #runShuffle} left on the workers. */
    default BatchStream runExchange(ExchangeFragment fragment) {
        throw new IllegalStateException("this runner has retained no output");
    }

    /** Runs a fragment on a few runs of rows, which depend only on its table and bounds. The default reads none. */
    default BatchStream runSample(Fragment fragment) {
        return BatchStream.of(List.of());
    }

    /** Estimates the number of rows within {@code bounds}. The estimate affects the speed of a query, never its result. */
    long estimateRowCount(TableDefinition table, ScanBounds bounds);

    /** The default is for a runner without an archive. */
    default ScanSummary summarizeScan(TableDefinition table, ScanBounds bounds) {
        return new ScanSummary(0, 0, 0, estimateRowCount(table, bounds), List.of());
    }

    /** Like {@link #run}, and reports what was read and whether a cache answered. */
    default TracedOutput runTraced(Fragment fragment) {
        return new TracedOutput(run(fragment));
    }

    /**
     * Returns the output of an aggregating fragment if a view has it. If {@link com.sonmar.execution.aggregate.ValueSummary}
     * supports the aggregates, the output has their results instead of states.
     */
    default Optional<TracedOutput> readView(Fragment fragment) {
        return Optional.empty();
    }

    /** Returns the mirrors that {@link #refreshMirror} keeps, unless the query uses no views. */
    default Optional<ViewMirrors> findMirrors() {
        return Optional.empty();
    }

    /** Brings the gateway's mirror of an aggregating fragment's view to the cut, if a view has the fragment's output. */
    default Optional<MirrorRefresh> refreshMirror(Fragment fragment) {
        return Optional.empty();
    }

    /** {@code changes} are the groups that were transferred. */
    record MirrorRefresh(ViewMirror.Version version, TracedOutput changes) {}

    record TracedOutput(BatchStream batches, CacheUse cacheUse, ReadCounts readCounts) {
        public TracedOutput(BatchStream batches) {
            this(batches, CacheUse.NOT_APPLICABLE, ReadCounts.NONE);
        }

        public TracedOutput withCacheUse(CacheUse newCacheUse) {
            return new TracedOutput(batches, newCacheUse, readCounts);
        }
    }
}
