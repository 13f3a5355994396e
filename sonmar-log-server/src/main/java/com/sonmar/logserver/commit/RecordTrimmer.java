package com.sonmar.logserver.commit;

import com.sonmar.log.LogRegister;
import com.sonmar.log.protocol.CommitRecord;
import com.sonmar.log.runtime.EventLoop;
import com.sonmar.logserver.replication.Leader;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Trims the commit shard to its anchor, the first record at the trim positions. It finds that record, commits a checkpoint of what
 * only earlier records have, and records the anchor's index.
 */
final class RecordTrimmer {
    private final EventLoop loop;
    private final Leader leader;
    private final RecordWriter writer;
    private final RecordReader reader;

    /** The trim positions for which {@link #anchorIndex} is final. */
    private List<Long> checkpointPositions = List.of();

    private long anchorIndex;
    private boolean isPreparing;

    RecordTrimmer(EventLoop loop, Leader leader, RecordWriter writer, RecordReader reader) {
        this.loop = loop;
        this.leader = leader;
        this.writer = writer;
        this.reader = reader;
    }

    void runTick() {
        leader.advanceTrim(anchorIndex);
        List<Long> trimPositions = writer.getState().getTrimPositions();
        if (isPreparing || trimPositions.equals(checkpointPositions)) {
            return;
        }
        isPreparing = true;
        loop.handleResult(
                writer.awaitCommit().thenCompose(_ -> findAnchor(trimPositions)).thenCompose(this::writeCheckpoint),
                index -> {
                    anchorIndex = index;
                    checkpointPositions = trimPositions;
                    isPreparing = false;
                },
                _ -> isPreparing = false);
    }

    /** If {@code trimPositions} are no cut, the anchor is the last record below them. */
    private CompletableFuture<Long> findAnchor(List<Long> trimPositions) {
        return reader.findFirstRecord(positions ->
                        positions.equals(trimPositions) || !CommitLeader.isAtLeast(trimPositions, positions))
                .thenApply(
                        found -> found.recordIndex() - (found.cut().positions().equals(trimPositions) ? 0 : 1));
    }

    private CompletableFuture<Long> writeCheckpoint(long index) {
        if (index > leader.getRecord().trimPosition()) {
            CommitState state = writer.getState();
            listRepeatedRegisters(index).forEach(writer::repeatRegister);
            writer.appendRetention(new CommitRecord.Retention(
                    false,
                    state.getTrimPositions(),
                    state.getFloorsByShard(),
                    state.getProducers().listStates(loop.getNanos())));
        }
        return writer.awaitCommit().thenApply(_ -> index);
    }

    private List<LogRegister> listRepeatedRegisters(long index) {
        return writer.getState().listRegisters(index);
    }
}
