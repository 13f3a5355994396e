package com.sonmar.gateway.schema;

import com.sonmar.archive.Archive;
import com.sonmar.archive.erasure.ErasureLog;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.RefusalReason;
import com.sonmar.metadata.TableEntry;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Finds whether a table's rows have changed between two cuts, which may be further apart than the commit shard remembers. */
public record TableChangeDetector(CutResolver cuts, LogClient log, Archive archive) {
    private static final Duration READ_WAIT = Duration.ofSeconds(1);

    /** Returns false also if {@code earlier} has expired and a change cannot be ruled out. */
    boolean isUnchanged(TableRead earlier, TableRead later) {
        boolean hasSameLogVersion =
                earlier.logVersion() != null && earlier.logVersion().equals(later.logVersion());
        try (var _ = cuts.resolveRetainedCut(earlier.cut())) {
            return !hasCatalogChange(earlier.entry(), later.entry())
                    && (hasSameLogVersion || !hasLogEntry(earlier, later));
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return hasSameLogVersion
                    && !isTruncated(earlier.entry(), later.entry())
                    && (Objects.equals(earlier.entry().archive(), later.entry().archive())
                            || (archive.loadLedger(later.entry()).sources().isEmpty()
                                    && findLastErasure(later.entry()) == 0));
        }
    }

    /**
     * Returns whether a TRUNCATE, an erasure or an import, which have no log entries, has changed the rows. Retention has none either, but it
     * only removes rows, and keeps the ledger's sources.
     */
    boolean hasCatalogChange(TableEntry earlier, TableEntry later) {
        return isTruncated(earlier, later)
                || (!Objects.equals(earlier.archive(), later.archive())
                        && readContentId(earlier) != readContentId(later)
                        && (findLastErasure(earlier) != findLastErasure(later)
                                || !archive.loadLedger(earlier)
                                        .sources()
                                        .equals(archive.loadLedger(later).sources())));
    }

    /** Returns the sequence number of the snapshot of the table's last erasure, or 0. */
    private long findLastErasure(TableEntry table) {
        List<ErasureLog.Entry> entries = archive.loadErasures(table).entries();
        return entries.isEmpty() ? 0 : entries.getLast().sequenceNumber();
    }

    /** Returns whether the commit shard refuses {@code condition}, which it then always will. */
    boolean hasConflict(CommitCondition condition, PinnedCut fresh) {
        CommitRequest probe = CommitRequest.createBuilder(fresh.getCatalog().getContentVersion())
                .addCondition(condition)
                .buildRequest();
        return Futures.getResult(log.commit(probe)) instanceof CommitResult.Refused refused
                && refused.reason() == RefusalReason.CONFLICT;
    }

    private static boolean isTruncated(TableEntry earlier, TableEntry later) {
        return earlier.definition().truncateVersion() != later.definition().truncateVersion();
    }

    private long readContentId(TableEntry table) {
        return archive.loadSnapshot(table).getContentVersion().id();
    }

    private boolean hasLogEntry(TableRead earlier, TableRead later) {
        List<Long> startPositions = earlier.cut().positions();
        List<Long> endPositions = later.cut().positions();
        return TaskGroup.mapConcurrently(
                        IntStream.range(0, endPositions.size()).boxed().toList(),
                        endPositions.size(),
                        shard -> hasShardEntry(
                                later.getTableId(), shard, startPositions.get(shard), endPositions.get(shard)))
                .contains(true);
    }

    private boolean hasShardEntry(long tableId, int shard, long startPosition, long endPosition) {
        for (long position = startPosition; position < endPosition; ) {
            ReadResult result = Futures.getResult(
                    log.read(new ReadRequest(shard, position, tableId, LogClient.MAX_PAYLOAD_BYTES, READ_WAIT)));
            if (!result.entries().isEmpty()) {
                return true;
            }
            position = result.nextPosition();
        }
        return false;
    }
}
