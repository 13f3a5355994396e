package com.sonmar.incremental.request;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.memory.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The reply to a {@link CacheRequest}. */
public record CacheResult(Summary summary, List<Batch> batches) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CacheResult.class);
    /**
     * @param addedRowCount for a delta, the number of leading output rows that are added; the others are removed
     * @param windows for a cube read, the rows that the output covers; for a delta without output, those whose changes are discarded
     */
    public record Summary(CacheOutcome outcome, long readRowCount, long addedRowCount, List<ChangeWindow> windows) {}

    public static CacheResult of(CacheOutcome outcome) {
        return of(outcome, 0, List.of());
    }

    public static CacheResult of(CacheOutcome outcome, long readRowCount, List<Batch> batches) {
        return ofDelta(outcome, readRowCount, batches, List.of());
    }

    public static CacheResult ofDelta(CacheOutcome outcome, long readRowCount, List<Batch> added, List<Batch> removed) {
        List<Batch> batches = new ArrayList<>(added);
        batches.addAll(removed);
        batches.removeIf(batch -> batch.rowCount() == 0);
        return new CacheResult(
                new Summary(
                        outcome,
                        readRowCount,
                        added.stream().mapToLong(Batch::rowCount).sum(),
                        List.of()),
                batches);
    }

    /** Returns the result of {@code work}, or the miss that its failure amounts to. Cancellation and bugs are still thrown. */
    public static CacheResult catchFailure(Supplier<CacheResult> work) {
        try {
            return work.get();
        } catch (SonmarException e) {
            if (Thread.currentThread().isInterrupted() || e.getState() == SqlState.INTERNAL_ERROR) {
                throw e;
            }
            LOGGER.debug("The cache did not answer: {}", e.getMessage());
            return of(CacheOutcome.forFailure(e));
        }
    }

    /** Returns the sum of the deltas of disjoint rows, or the first that has no output. */
    public static CacheResult addDeltas(List<CacheResult> deltas) {
        List<Batch> added = new ArrayList<>();
        List<Batch> removed = new ArrayList<>();
        long readRowCount = 0;
        for (CacheResult delta : deltas) {
            if (!delta.hasOutput() || deltas.size() == 1) {
                return delta;
            }
            added.addAll(delta.getAdded());
            removed.addAll(delta.getRemoved());
            readRowCount += delta.summary.readRowCount;
        }
        return ofDelta(CacheOutcome.REFRESHED, readRowCount, added, removed);
    }

    /** Counts the batches towards {@code memory} until that is closed, and returns this result. Throws SQLSTATE 53200 if they do not fit. */
    public CacheResult reserveBatches(MemoryBudget memory) {
        memory.createReservation()
                .resize(batches.stream().mapToLong(Batch::getSizeInBytes).sum());
        return this;
    }

    public CacheResult withWindows(List<ChangeWindow> windows) {
        return new CacheResult(
                new Summary(summary.outcome, summary.readRowCount, summary.addedRowCount, windows), batches);
    }

    public CacheOutcome getOutcome() {
        return summary.outcome;
    }

    public boolean hasOutput() {
        return summary.outcome.hasOutput();
    }

    public List<Batch> getAdded() {
        return batches.subList(0, countAddedBatches());
    }

    public List<Batch> getRemoved() {
        return batches.subList(countAddedBatches(), batches.size());
    }

    private int countAddedBatches() {
        int count = 0;
        for (long rowCount = 0; rowCount < summary.addedRowCount; count++) {
            rowCount += batches.get(count).rowCount();
        }
        return count;
    }
}
