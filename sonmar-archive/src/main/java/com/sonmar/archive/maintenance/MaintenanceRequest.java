package com.sonmar.archive.maintenance;

import com.sonmar.archive.summary.SummaryDemand;
import com.sonmar.common.schema.SummaryDefinition;
import com.sonmar.rpc.RpcMethod;
import java.util.List;

/** A procedure that a table's tiering task runs. Each is idempotent. */
public sealed interface MaintenanceRequest {
    /** The reply is false if the node does not run the table's task, or stopped running it. */
    RpcMethod<MaintenanceRequest, Boolean> METHOD =
            new RpcMethod<>("tiering.maintain", MaintenanceRequest.class, Boolean.class);

    /** Backs up the whole cluster, on any tiering node. The request has no meaning, and the reply is false if the node is stopping. */
    RpcMethod<Boolean, Boolean> BACKUP_METHOD = new RpcMethod<>("tiering.backup", Boolean.class, Boolean.class);

    long tableId();

    /** Archives the log up to at least {@code positions}, which has an exclusive end for each shard. */
    record Tier(long tableId, List<Long> positions) implements MaintenanceRequest {}

    record Compact(long tableId) implements MaintenanceRequest {}

    record Expire(long tableId) implements MaintenanceRequest {}

    /** Only records the demand. The task meets it in the background, if the summary is small enough. */
    record Summarize(long tableId, SummaryDemand demand) implements MaintenanceRequest {}

    record DropSummary(long tableId, SummaryDefinition definition) implements MaintenanceRequest {}
}
