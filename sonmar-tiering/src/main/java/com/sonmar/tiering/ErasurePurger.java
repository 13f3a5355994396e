package com.sonmar.tiering;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Streams;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.ArchiveSnapshot;
import com.sonmar.archive.SnapshotChange;
import com.sonmar.archive.erasure.ErasureLog;
import com.sonmar.archive.erasure.FileRewrite;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.metadata.TableEntry;
import com.sonmar.metadata.TableHistory;
import com.sonmar.tiering.summary.SummaryMaintainer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Removes the bytes of one table's erased rows, and records that in its {@link ErasureLog}. Each step may be repeated after a crash. */
final class ErasurePurger {
    private final TieringContext context;
    private final SummaryMaintainer.TableAccess access;
    private final SummaryMaintainer summaries;
    private final Compactor compactor;
    private final ObjectCollector collector;
    private final BiConsumer<TableEntry, SnapshotChange> committer;
    private final BiConsumer<TableEntry, FileRewrite> rewriteCommitter;

    /** A snapshot all of whose erasures are removed; 0 stands for none. */
    private volatile long completeSnapshotId;

    /** Each committer skips a change that does not apply to the head. */
    ErasurePurger(
            TieringContext context,
            SummaryMaintainer.TableAccess access,
            SummaryMaintainer summaries,
            Compactor compactor,
            ObjectCollector collector,
            BiConsumer<TableEntry, SnapshotChange> committer,
            BiConsumer<TableEntry, FileRewrite> rewriteCommitter) {
        this.context = context;
        this.access = access;
        this.summaries = summaries;
        this.compactor = compactor;
        this.collector = collector;
        this.committer = committer;
        this.rewriteCommitter = rewriteCommitter;
    }

    /** Runs the steps that are due. */
    void advanceErasures() {
        TableEntry head = access.getCachedHead();
        if (head.definition().isKeyed() || head.getSnapshotId() == completeSnapshotId) {
            return;
        }
        List<ErasureLog.Entry> pending = listPendingEntries(head);
        long dueMillis = getNowMillis()
                - context.settings().get(TieringSettings.PURGE_DELAY).toMillis();
        if (pending.isEmpty()) {
            completeSnapshotId = head.getSnapshotId();
            return;
        }
        if (pending.stream().anyMatch(entry -> entry.purge() == null && entry.commitMillis() <= dueMillis)) {
            purgeFiles();
        }
        recordRemovals();
    }

    /** Rewrites the files that have deleted rows now, and the cells that count them, if an erasure needs that. */
    void purgeFiles() {
        record Start(TableEntry entry, long sequenceNumber, Set<String> paths) {}
        if (!(access.runOnHead(head -> {
                            if (listPendingEntries(head).stream().allMatch(entry -> entry.purge() != null)) {
                                return Optional.<Start>empty();
                            }
                            ArchiveSnapshot snapshot = context.archive().loadSnapshot(head);
                            return Optional.of(new Start(
                                    head,
                                    snapshot.getSequenceNumber(),
                                    snapshot.streamFilesWithDeletedRows()
                                            .map(ArchiveFile::path)
                                            .collect(Collectors.toSet())));
                        })
                        .orElse(null)
                instanceof Start start)) {
            return;
        }
        summaries.purgeCells();
        boolean isDone = false;
        while (!isDone) {
            isDone = access.runOnHead(head -> !hasSameTruncateVersion(head, start.entry)
                    || runPurgePass(head, start.paths, start.sequenceNumber));
        }
    }

    /** Records the erasures whose rows neither a stored snapshot nor the log has any more. */
    void recordRemovals() {
        TableEntry head = access.getCachedHead();
        List<ErasureLog.Entry> purged = listPendingEntries(head).stream()
                .filter(entry -> entry.purge() != null)
                .toList();
        if (purged.isEmpty()) {
            return;
        }
        List<TableHistory> histories = context.backups().readBackedUpHistory().stream()
                .filter(history -> history.tableId() == head.definition().id())
                .toList();
        List<TableEntry> storedEntries = histories.stream()
                .flatMap(history -> Streams.concat(
                        history.expired().values().stream(),
                        history.retained().stream(),
                        history.saved().stream().map(TableHistory.SavedEntry::entry)))
                .filter(entry -> hasSameTruncateVersion(entry, head))
                .toList();
        List<LogRetention.SavedRange> savedRanges = histories.stream()
                .flatMap(history -> history.saved().stream())
                .map(saved -> LogRetention.SavedRange.load(saved, context.archive()))
                .toList();
        Map<List<Long>, Boolean> isLoggedByEnd = new HashMap<>();
        Set<Long> removedNumbers = purged.stream()
                .filter(entry -> storedEntries.stream().noneMatch(entry::isReferencedBy)
                        && !isLoggedByEnd.computeIfAbsent(
                                requireNonNull(entry.purge()).positions(),
                                ends -> hasEntriesBefore(head, ends, savedRanges)))
                .map(ErasureLog.Entry::sequenceNumber)
                .collect(Collectors.toSet());
        if (!removedNumbers.isEmpty()) {
            // A round, a compaction or an erasure that did not commit may have left a copy of the rows.
            collector.sweepObjects();
            long nowMillis = getNowMillis();
            access.runOnHead(latest -> {
                if (hasSameTruncateVersion(latest, head)) {
                    committer.accept(
                            latest,
                            new SnapshotChange.ErasureProgress(entry -> removedNumbers.contains(entry.sequenceNumber())
                                    ? entry.withRemoval(nowMillis)
                                    : entry));
                }
                return latest;
            });
        }
    }

    /** Returns false if it has rewritten some of {@code paths}. The cells are purged already; changed days are those of later commits. */
    private boolean runPurgePass(TableEntry head, Set<String> paths, long maxSequenceNumber) {
        ArchiveSnapshot snapshot = context.archive().loadSnapshot(head);
        List<List<ArchiveFile>> jobs = snapshot.streamFilesWithDeletedRows()
                .filter(file -> paths.contains(file.path()))
                .limit(context.writerPool().getThreadCount())
                .map(List::of)
                .toList();
        compactor.writeChange(head, jobs).ifPresent(rewrite -> rewriteCommitter.accept(head, rewrite));
        if (jobs.isEmpty()) {
            ErasureLog.Purge purge = new ErasureLog.Purge(
                    snapshot.getSequenceNumber() + 1,
                    getNowMillis(),
                    context.archive().loadCoverage(head).positions());
            committer.accept(
                    head,
                    new SnapshotChange.ErasureProgress(
                            entry -> entry.purge() == null && entry.sequenceNumber() <= maxSequenceNumber
                                    ? entry.withPurge(purge)
                                    : entry));
        }
        return jobs.isEmpty();
    }

    /**
     * Returns whether the log nodes or the object store may have an entry of the table before {@code ends}. The entries of
     * {@code savedRanges} do not count: a saved cut that reads an erased row's entry also refers to a snapshot before its purge.
     */
    private boolean hasEntriesBefore(TableEntry table, List<Long> ends, List<LogRetention.SavedRange> savedRanges) {
        return TaskGroup.mapConcurrently(
                        IntStream.range(0, ends.size()).boxed().toList(), LogOffloader.SHARD_PARALLELISM, shard -> {
                            RangeSet<Long> allowedPositions = LogRetention.SavedRange.getPositions(savedRanges, shard);
                            allowedPositions.add(Range.atLeast(ends.get(shard)));
                            return Futures.getResult(context.log().readTrimPosition(shard)) < ends.get(shard)
                                    || context.offloadStore()
                                            .hasOtherEntries(
                                                    shard, table.definition().id(), allowedPositions);
                        })
                .contains(true);
    }

    private List<ErasureLog.Entry> listPendingEntries(TableEntry table) {
        return context.archive().loadErasures(table).entries().stream()
                .filter(entry -> entry.removalMillis() == null)
                .toList();
    }

    private long getNowMillis() {
        return context.metadata().getClock().millis();
    }

    /** Sequence numbers restart at a TRUNCATE. */
    private static boolean hasSameTruncateVersion(TableEntry first, TableEntry second) {
        return first.definition().truncateVersion() == second.definition().truncateVersion();
    }
}
