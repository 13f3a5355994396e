package com.sonmar.logserver;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.log.CommitRequest;
import com.sonmar.log.CommitResult;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import java.util.List;

/** Blocking writes for tests. */
final class Commits {
    private Commits() {}

    static CommitRequest.Builder stageParts(LogClient log, long contentVersion, LogPart... parts) {
        return CommitRequest.createBuilder(contentVersion)
                .addParts(log.stageParts(List.of(parts)).stream()
                        .map(Futures::getResult)
                        .toList());
    }

    /** Commits one part of {@code payloadBytes} bytes. */
    static void commitPart(LogClient log, int shard, long tableId, int payloadBytes) {
        CommitRequest request = stageParts(log, 0, new LogPart(shard, tableId, 1, new byte[payloadBytes]))
                .buildRequest();
        assertThat(Futures.getResult(log.commit(request))).isInstanceOf(CommitResult.Committed.class);
    }
}
