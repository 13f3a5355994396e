package com.sonmar.dispatch;

import com.sonmar.common.batch.Batch;
import com.sonmar.execution.exchange.Partitioning;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.fragment.ExchangeFragment;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.incremental.request.CacheRequest;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.incremental.request.ResidentRows;
import com.sonmar.incremental.segment.PartitionPeers;
import com.sonmar.metadata.Member;
import com.sonmar.metadata.TableEntry;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.union.LogRange;
import com.sonmar.union.Split;
import com.sonmar.union.SplitReceipt;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The calls to a worker.
 *
 * <p>START begins a scan, and POLL asks for its next page. Both return within {@link #POLL_WAIT}, with an empty page if the
 * scan is still running, so a missing reply means a failed worker and not a slow query. The last page has the receipts.
 * A worker cancels a scan on CANCEL, or when nobody polls it.
 */
public final class WorkerProtocol {
    public static final Duration POLL_WAIT = Duration.ofMillis(250);

    public static final RpcMethod<ScanRequest, ScanPage> START =
            new RpcMethod<>("worker.start", ScanRequest.class, ScanPage.class);
    /** Like START, for a worker's cache. The last page has the result's summary, and no receipt. */
    public static final RpcMethod<CacheMessage, ScanPage> CALL_CACHE =
            new RpcMethod<>("worker.call-cache", CacheMessage.class, ScanPage.class);

    /** From another worker of the group: deltas that read no row, and only start the loads for later ones. */
    public static final RpcMethod<CacheRequest.Delta[], Boolean> PRELOAD_ROWS =
            new RpcMethod<>("worker.preload-rows", CacheRequest.Delta[].class, Boolean.class);

    public static final RpcMethod<Long, ScanPage> POLL = new RpcMethod<>("worker.poll", Long.class, ScanPage.class);
    public static final RpcMethod<Long, Boolean> CANCEL = new RpcMethod<>("worker.cancel", Long.class, Boolean.class);
    /** Returns, for each request, the number of changes of each bucket in its log ranges. */
    public static final RpcMethod<CountRequest[], long[][]> COUNT_CHANGES =
            new RpcMethod<>("worker.count-changes", CountRequest[].class, long[][].class);

    /** Returns about how many changes some log ranges have, without reading them. */
    public static final RpcMethod<CountRequest, Long> ESTIMATE_ROWS =
            new RpcMethod<>("worker.estimate-rows", CountRequest.class, Long.class);

    /** Like START, for some partitions of an exchange. */
    public static final RpcMethod<ExchangeRequest, ScanPage> START_EXCHANGE =
            new RpcMethod<>("worker.start-exchange", ExchangeRequest.class, ScanPage.class);

    /** From one worker to another. */
    public static final RpcMethod<BlockRequest, BlockPage> READ_BLOCKS =
            new RpcMethod<>("worker.read-blocks", BlockRequest.class, BlockPage.class);

    /** Keeps a scan's partitioned output, which CANCEL releases, from being abandoned. Returns whether the worker has it. */
    public static final RpcMethod<Long, Boolean> RENEW = new RpcMethod<>("worker.renew", Long.class, Boolean.class);

    /** Returns the names of the dependencies, such as the log, that the worker cannot reach. */
    public static final RpcMethod<Boolean, String[]> PROBE_DEPENDENCIES =
            new RpcMethod<>("worker.probe-dependencies", Boolean.class, String[].class);

    public static final RpcMethod<Boolean, WorkerStatus> GET_STATUS =
            new RpcMethod<>("worker.get-status", Boolean.class, WorkerStatus.class);

    /** From a worker that takes over shards. */
    public static final RpcMethod<Boolean, WorkingSet> GET_WORKING_SET =
            new RpcMethod<>("worker.get-working-set", Boolean.class, WorkingSet.class);

    /** Makes the worker send checkpoints, and returns their number once they have arrived. */
    public static final RpcMethod<ViewTransfer, Integer> SEND_VIEWS =
            new RpcMethod<>("worker.send-views", ViewTransfer.class, Integer.class);

    /** From a worker that loads rows. */
    public static final RpcMethod<PartitionPeers.Request, PartitionPeers.Reply> COPY_PARTITIONS =
            new RpcMethod<>("worker.copy-partitions", PartitionPeers.Request.class, PartitionPeers.Reply.class);

    private WorkerProtocol() {}

    /**
     * The rows that a worker holds for views, and the IDs of the tables whose tails its recent queries have read.
     *
     * @param isRecentlyStarted whether the process may still be restoring its own views
     */
    public record WorkingSet(List<ResidentRows> rows, List<Long> tailTableIds, boolean isRecentlyStarted) {}

    /** Selects the views that {@code recipient} owns once its group has {@code plannedMembers}. */
    public record ViewTransfer(Member recipient, List<Member> plannedMembers) {}

    /** @param producerCount the number of requests among which the task is divided */
    public record OutputPartitioning(Partitioning partitioning, int producerCount) {}

    /** The partitioned output of one scan. */
    public record OutputLocation(Member worker, long scanId) {}

    /** @param locations of the outputs of each task that the fragment reads, by task ID */
    public record ExchangeRequest(
            long scanId,
            ExchangeFragment fragment,
            List<Integer> partitions,
            Map<Integer, List<OutputLocation>> locations,
            @Nullable OutputPartitioning partitioning) {}

    /** The reply has at least one block, if any remains, and ends with the one that reaches {@code maxBytes}. */
    public record BlockRequest(long scanId, int partition, int firstBlock, long maxBytes) {}

    public record BlockPage(List<byte[]> blocks, boolean isLast) {}

    /**
     * @param scanId random; names the scan in POLL and CANCEL
     * @param table the table in the cut's catalog version
     */
    public record ScanRequest(
            long scanId,
            TableEntry table,
            Fragment fragment,
            List<Split> splits,
            ScanPurpose purpose,
            @Nullable OutputPartitioning partitioning) {}

    public enum ScanPurpose {
        QUERY,
        /** Reads only the middle run of each split, for an estimate. */
        SAMPLE,
        /** Dashboards wait for it, so it bypasses the queue of long scans. */
        CACHE_FILL
    }

    public record CacheMessage(long scanId, CacheRequest request) {}

    /**
     * @param receipts null unless this is the last page
     * @param retained on the last page, describes the output if it stays on the worker
     */
    public record ScanPage(
            List<Batch> batches,
            @Nullable List<SplitReceipt> receipts,
            Shuffle.@Nullable Summary retained,
            CacheResult.@Nullable Summary cached,
            ReadCounts readCounts,
            long spilledBytes) {
        /** Creates a page other than the last. */
        public ScanPage(List<Batch> batches, long spilledBytes) {
            this(batches, null, null, null, ReadCounts.NONE, spilledBytes);
        }
    }

    public record CountRequest(TableEntry table, List<LogRange> ranges) {}
}
