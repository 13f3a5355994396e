package com.sonmar.incremental.view;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CacheOutcome;
import com.sonmar.incremental.request.CachePeers;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.SplitScan;
import com.sonmar.incremental.request.TableCut;
import com.sonmar.incremental.request.TableSnapshots;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.union.Split;
import java.util.List;

/** Moves a view's state across erasures, by aggregating the copies of their rows. */
final class ErasureDelta {
    private ErasureDelta() {}

    /** Returns what gives the state at {@code current} the content of {@code target}, at unchanged times and positions. */
    static CacheResult computeDelta(
            CachePeers peers,
            TableSnapshots snapshots,
            IncrementalView.Version current,
            TableCut target,
            MemoryBudget memory) {
        boolean isForward = current.cut().catalogVersion() < target.catalogVersion();
        CacheResult delta = CacheResult.catchFailure(() -> (isForward
                        ? snapshots.findErasedRows(current.cut(), target)
                        : snapshots.findErasedRows(target, current.cut()))
                .map(files -> aggregateRows(peers, current, files, memory))
                .orElse(CacheResult.of(CacheOutcome.CHANGES_UNAVAILABLE)));
        if (!delta.hasOutput()) {
            return delta.getOutcome() == CacheOutcome.MEMORY_IN_USE
                    ? delta
                    : CacheResult.of(CacheOutcome.CHANGES_UNAVAILABLE);
        }
        return isForward
                ? CacheResult.ofDelta(
                        CacheOutcome.REFRESHED, delta.summary().readRowCount(), List.of(), delta.batches())
                : CacheResult.of(CacheOutcome.REFRESHED, delta.summary().readRowCount(), delta.batches());
    }

    private static CacheResult aggregateRows(
            CachePeers peers, IncrementalView.Version version, List<ArchiveFile> files, MemoryBudget memory) {
        TimeRanges times = version.plan().conditions().times();
        List<Split> splits = files.stream()
                .filter(file -> file.day() == null
                        || times.overlaps(
                                file.sortRange().min(), file.sortRange().max()))
                .<Split>map(file -> new Split.File(file, null))
                .toList();
        return splits.isEmpty()
                ? CacheResult.of(CacheOutcome.REFRESHED)
                : peers.runScan(
                        new SplitScan(version.cut().entry(), version.plan().createStateFragment(), splits), memory);
    }
}
