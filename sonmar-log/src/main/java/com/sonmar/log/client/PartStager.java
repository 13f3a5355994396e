package com.sonmar.log.client;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.StagedPart;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Stages parts, with one call to each node for all that are waiting. A repeated attempt leaves at most a part that no record lists. */
final class PartStager {
    private final ClientContext context;
    private final CallBatcher<NodeAddress, ClientProtocol.PartEntry, ClientProtocol.PartOutcome> batcher;
    private final long maxPendingBytes;
    private final AtomicLong pendingBytes = new AtomicLong();

    PartStager(ClientContext context, long maxPendingBytes) {
        this.context = context;
        this.maxPendingBytes = maxPendingBytes;
        batcher = new CallBatcher<>(
                context.loop(),
                (address, parts) -> context.rpc()
                        .call(address, ClientProtocol.STAGE, new ClientProtocol.Stage(parts), ShardCall.ATTEMPT_TIMEOUT)
                        .thenApply(ClientProtocol.StageReply::outcomes));
    }

    /** It is thread-safe. */
    List<CompletableFuture<StagedPart>> stageParts(List<LogPart> parts) {
        parts.forEach(part -> Objects.checkIndex(part.shard(), context.getCommitShard()));
        List<StageCall> calls = new ArrayList<>();
        List<CompletableFuture<StagedPart>> results = new ArrayList<>();
        for (LogPart part : parts) {
            int byteCount = part.payload().length;
            if (byteCount > LogClient.MAX_PAYLOAD_BYTES) {
                results.add(CompletableFuture.failedFuture(SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                        "a log entry of %d bytes exceeds the limit of %d", byteCount, LogClient.MAX_PAYLOAD_BYTES)));
            } else if (pendingBytes.addAndGet(byteCount) > maxPendingBytes) {
                pendingBytes.addAndGet(-byteCount);
                results.add(CompletableFuture.failedFuture(SqlState.CANNOT_CONNECT_NOW.toException(
                        "unacknowledged appends exceed log.max-pending-bytes (%d)", maxPendingBytes)));
            } else {
                calls.add(new StageCall(part));
                results.add(calls.getLast().result.whenComplete((_, _) -> pendingBytes.addAndGet(-byteCount)));
            }
        }
        context.loop().execute(() -> calls.forEach(call -> call.startOnLoop(context.requestTimeout())));
        return results;
    }

    private final class StageCall extends ShardCall<ClientProtocol.PartOutcome, StagedPart> {
        private final long tableId;
        private final byte[] entry;

        StageCall(LogPart part) {
            super(PartStager.this.context, part.shard());
            tableId = part.tableId();
            entry = EntryCodec.encode(
                    new EntryHeader(EntryHeader.Kind.PART, tableId, 0, part.rowCount(), null), part.payload());
        }

        @Override
        CompletableFuture<ClientProtocol.PartOutcome> sendAttempt(ShardRecord record) {
            var part = new ClientProtocol.PartEntry(shard, record.epoch().number(), entry);
            return batcher.submitItem(record.epoch().getLeader().address(), part, entry.length);
        }

        @Override
        void onReply(ClientProtocol.PartOutcome outcome) {
            if (outcome.failureState() == null) {
                result.complete(new StagedPart(shard, getAttemptEpoch(), outcome.index(), tableId));
            } else {
                onFailure(new SonmarException(outcome.failureState(), outcome.failureMessage()));
            }
        }
    }
}
