package com.sonmar.log.client;

import com.sonmar.log.TableListing;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.ShardRecord;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Lists the tables of a shard's committed entries. */
final class ListTablesCall extends CommittedReadCall<TableListing> {
    private final ClientProtocol.ListTables request;

    ListTablesCall(ClientContext context, ClientProtocol.ListTables request) {
        super(context, request.shard());
        this.request = request;
    }

    @Override
    CompletableFuture<TableListing> sendAttempt(ShardRecord record) {
        return callHolder(record, ClientProtocol.LIST_TABLES, Duration.ZERO, _ -> request);
    }
}
