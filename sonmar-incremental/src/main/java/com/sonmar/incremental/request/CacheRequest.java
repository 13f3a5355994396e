package com.sonmar.incremental.request;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.codec.Interned;
import com.sonmar.common.type.ByteString;
import com.sonmar.execution.aggregate.ChangeCursor;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.incremental.plan.PanelTemplate;
import com.sonmar.incremental.plan.ViewPlan;
import com.sonmar.incremental.time.TimeRanges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call to a worker's cache. */
public sealed interface CacheRequest {
    /** A worker keeps a whole copy of a table with at most this many rows. */
    long SMALL_TABLE_ROW_COUNT = 20_000;

    /** From a gateway to a view's owner. */
    sealed interface ViewRead extends CacheRequest {
        ViewRead withEffort(Effort newEffort);
    }

    /**
     * The output of an aggregating fragment, or of any fragment of a small table.
     *
     * @param seed the view's states at the cut, if the gateway has scanned them
     */
    record Refresh(
            TableCut cut,
            Fragment fragment,
            Effort effort,
            @Nullable List<Batch> seed) implements ViewRead {
        @Override
        public Refresh withEffort(Effort newEffort) {
            return new Refresh(cut, fragment, newEffort, seed);
        }
    }

    /**
     * Like {@link Refresh}, for a template that the worker analyzes only once.
     *
     * @param panelId the SHA-256 of the template
     * @param template if null, a worker that lacks it answers {@link CacheOutcome#UNKNOWN_PANEL}
     * @param cursors unless null, the output is the {@link com.sonmar.execution.aggregate.GroupChanges} since one of them
     */
    record PanelRefresh(
            TableCut cut,
            ByteString panelId,
            @Nullable PanelTemplate template,
            TimeRanges times,
            long nowMicros,
            @Nullable List<ChangeCursor> cursors,
            Effort effort)
            implements ViewRead {
        @Override
        public PanelRefresh withEffort(Effort newEffort) {
            return new PanelRefresh(cut, panelId, template, times, nowMicros, cursors, newEffort);
        }

        public PanelRefresh withoutTemplate() {
            return new PanelRefresh(cut, panelId, null, times, nowMicros, cursors, effort);
        }
    }

    /** How much a worker does for a {@link Refresh} before it answers {@link CacheOutcome#COLD}. */
    enum Effort {
        /** Steps a temporary copy of a view that it has, if the state and the step are small. The view stays as it is. */
        SMALL_COPY,
        /** Refreshes a view that it has, from rows that are resident. */
        EXISTING_VIEW,
        /** Also computes a new view. Missing rows start to load. */
        RESIDENT_ROWS,
        /** Also waits for missing rows. */
        LOAD_ROWS
    }

    /** From a view's owner to its owner in another serving group: the encoded states, which that keeps for a failover. */
    record Checkpoint(TableCut cut, @Interned PanelTemplate template, TimeRanges times, long nowMicros, byte[] states)
            implements CacheRequest {
        public Checkpoint(TableCut cut, ViewPlan plan, byte[] states) {
            this(cut, plan.panel().getTemplate(), plan.windowTimes(), plan.nowMicros(), states);
        }
    }

    /**
     * To the owner of {@code shards}: the outputs that turn an earlier state into that of {@code input} at {@code cut}.
     *
     * @param windows the parts of the earlier state that need only the log's changes
     * @param addedTimes the rows that the earlier state lacks
     * @param upcomingTimes the rows that later requests are expected to read
     * @param medium where missing rows are loaded
     */
    record Delta(
            TableCut cut,
            List<Integer> shards,
            DeltaInput input,
            List<ChangeWindow> windows,
            TimeRanges addedTimes,
            @Nullable Removal removal,
            TimeRanges upcomingTimes,
            LoadPolicy policy,
            Medium medium)
            implements CacheRequest {
        public Delta withShards(List<Integer> newShards) {
            return new Delta(cut, newShards, input, windows, addedTimes, removal, upcomingTimes, policy, medium);
        }
    }

    /** The part of an earlier state that a {@link Delta} takes out. */
    record Removal(DeltaInput input, ChangeWindow rows) {}

    /**
     * To the owner of a table's cubes: the states of {@code fragment} for as much of its history as a cube or
     * segments on disk can cover.
     *
     * @param liftedColumns those whose equalities become dimensions
     * @param times the output covers no others
     */
    record CubeRead(TableCut cut, Fragment fragment, List<Integer> liftedColumns, TimeRanges times, CubePurpose purpose)
            implements CacheRequest {}

    enum CubePurpose {
        /** A query that may never be repeated. It gets no cube that it alone would use. */
        FIRST_EXECUTION,
        REPEATED_EXECUTION,
        /** Only requests the slices that later reads need. */
        READ_AHEAD,
        /** Only loads the rows that later reads need to disk, or keeps them there. */
        LOAD_AHEAD
    }
}
