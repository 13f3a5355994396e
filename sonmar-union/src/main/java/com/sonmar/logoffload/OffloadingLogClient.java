package com.sonmar.logoffload;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.Barrier;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.CutPositions;
import com.sonmar.log.CutRound;
import com.sonmar.log.IdempotentPart;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.LogRegister;
import com.sonmar.log.LogSpace;
import com.sonmar.log.LogState;
import com.sonmar.log.PollResult;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.RequestRegistration;
import com.sonmar.log.StagedPart;
import com.sonmar.log.TableListing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The whole log: what {@code walClient} reports as trimmed is read from {@code offloadStore}.
 *
 * @param maxWalReadBytes limits the size of a {@link #read} from a log node, but not of one from the store
 */
public record OffloadingLogClient(LogClient walClient, OffloadStore offloadStore, int maxWalReadBytes)
        implements LogClient {
    public OffloadingLogClient(LogClient walClient, OffloadStore offloadStore) {
        this(walClient, offloadStore, Integer.MAX_VALUE);
    }

    @Override
    public CompletableFuture<ReadResult> read(ReadRequest request) {
        return walClient
                .read(new ReadRequest(
                        request.shard(),
                        request.fromPosition(),
                        request.tableId(),
                        Math.min(request.maxBytes(), maxWalReadBytes),
                        request.maxWait()))
                .exceptionallyAsync(failure -> readOffloadedEntries(request, failure), Thread::startVirtualThread);
    }

    @Override
    public CompletableFuture<PollResult> pollShard(ReadRequest request, int readerIndex) {
        return walClient
                .pollShard(request, readerIndex)
                .exceptionallyAsync(
                        failure -> new PollResult(readOffloadedEntries(request, failure), List.of()),
                        Thread::startVirtualThread);
    }

    /** Throws {@code walFailure} unless it reports a trimmed position. */
    private ReadResult readOffloadedEntries(ReadRequest request, Throwable walFailure) {
        SonmarException error = SonmarException.from(walFailure);
        if (error.getState() != SqlState.SNAPSHOT_TOO_OLD) {
            throw error;
        }
        return offloadStore.readEntries(request);
    }

    @Override
    public int getShardCount() {
        return walClient.getShardCount();
    }

    @Override
    public CompletableFuture<Optional<RequestRegistration>> findRegistration(String idempotencyKey) {
        return walClient.findRegistration(idempotencyKey);
    }

    @Override
    public CompletableFuture<OptionalLong> findPartRowCount(int shard, IdempotentPart part) {
        return walClient.findPartRowCount(shard, part);
    }

    @Override
    public CompletableFuture<CutRound> runCutRound() {
        return walClient.runCutRound();
    }

    @Override
    public CompletableFuture<Barrier> writeBarrier(long catalogVersion) {
        return walClient.writeBarrier(catalogVersion);
    }

    @Override
    public LogSpace getSpace() {
        return walClient.getSpace();
    }

    @Override
    public CompletableFuture<Void> trim(List<Long> cutPositions) {
        return walClient.trim(cutPositions);
    }

    @Override
    public CompletableFuture<StagedPart> stagePart(LogPart part) {
        return walClient.stagePart(part);
    }

    @Override
    public List<CompletableFuture<StagedPart>> stageParts(List<LogPart> parts) {
        return walClient.stageParts(parts);
    }

    @Override
    public void retainPart(StagedPart part) {
        walClient.retainPart(part);
    }

    @Override
    public CompletableFuture<CommitResult> commit(CommitRequest request) {
        return walClient.commit(request);
    }

    @Override
    public CompletableFuture<Map<String, byte[]>> findOutcomes(List<String> idempotencyKeys) {
        return walClient.findOutcomes(idempotencyKeys);
    }

    @Override
    public CompletableFuture<LogState> readState() {
        return walClient.readState();
    }

    @Override
    public CompletableFuture<Optional<LogRegister>> readRegister(String name) {
        return walClient.readRegister(name);
    }

    @Override
    public CompletableFuture<CutPositions> findCut(List<Long> minPositions) {
        return walClient
                .findCut(minPositions)
                .thenApplyAsync(
                        cut -> offloadStore.getCuts().findFirstCut(minPositions, cut), Thread::startVirtualThread);
    }

    @Override
    public boolean mayHaveLegacyKeys() {
        return walClient.mayHaveLegacyKeys();
    }

    @Override
    public CompletableFuture<TableListing> listTables(int shard, long fromPosition) {
        return walClient.listTables(shard, fromPosition);
    }

    @Override
    public CompletableFuture<Long> readTrimPosition(int shard) {
        return walClient.readTrimPosition(shard);
    }
}
