package com.sonmar.log.client;

import com.google.common.collect.Comparators;
import com.sonmar.log.DataEntry;
import com.sonmar.log.PollResult;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.log.protocol.ShardRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads committed entries. */
class ReadCall extends CommittedReadCall<PollResult> {
    /** Readers poll an idle shard for this long. A longer wait is for an entry that is known to be committed. */
    private static final Duration MAX_EXPECTED_WAIT = Duration.ofSeconds(1);

    private final ReadRequest request;
    private final long startNanos;

    ReadCall(ClientContext context, ReadRequest request) {
        super(context, request.shard());
        this.request = request;
        startNanos = context.loop().getNanos();
    }

    @Override
    CompletableFuture<PollResult> sendAttempt(ShardRecord record) {
        return callHolder(
                        record,
                        ClientProtocol.READ,
                        getRemainingWait(),
                        wait -> new ReadRequest(
                                shard, request.fromPosition(), request.tableId(), request.maxBytes(), wait))
                .thenApply(ReadCall::decodeReply);
    }

    @Override
    void onReply(PollResult reply) {
        context.raiseCommittedEnds(reply.cutPositions());
        if (reply.read().nextPosition() == request.fromPosition()
                && getRemainingWait().isPositive()) {
            startAttempt();
        } else {
            result.complete(reply);
        }
    }

    /** A node learns of a commit a little after its leader, so the call waits for an entry that it knows to be committed. */
    private Duration getRemainingWait() {
        boolean isCommitted = request.fromPosition() < context.committedEnds().get(shard);
        Duration remainingWait = request.maxWait().minusNanos(context.loop().getNanos() - startNanos);
        return Comparators.max(remainingWait, isCommitted ? MAX_EXPECTED_WAIT : Duration.ZERO);
    }

    @Override
    Duration getExpectedWait() {
        return Comparators.min(request.maxWait(), MAX_EXPECTED_WAIT);
    }

    private static PollResult decodeReply(ClientProtocol.ReadReply reply) {
        List<DataEntry> entries = new ArrayList<>(reply.entries().size());
        for (ClientProtocol.PositionedEntry positioned : reply.entries()) {
            EntryCodec.verifyChecksum(positioned.entry());
            EntryHeader header = EntryCodec.decodeHeader(positioned.entry());
            entries.add(new DataEntry(
                    positioned.position(),
                    header.tableId(),
                    positioned.catalogVersion(),
                    header.rowCount(),
                    EntryCodec.copyPayload(positioned.entry())));
        }
        return new PollResult(new ReadResult(entries, reply.nextPosition()), reply.cutPositions());
    }
}
