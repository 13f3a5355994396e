package com.sonmar.coordinator.protocol;

import com.sonmar.common.batch.Batch;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.metadata.TableEntry;
import com.sonmar.rpc.RpcMethod;
import com.sonmar.union.LogRange;
import com.sonmar.union.Split;
import com.sonmar.union.SplitReceipt;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls from a gateway to a worker.
 *
 * <p>START begins a scan, and POLL asks for its next page. Both return within {@link #POLL_WAIT}, with an empty page if the
 * scan is still running, so a missing reply means a failed worker and not a slow query. The last page has the receipts.
 * A worker cancels a scan on CANCEL, or when nobody polls it.
 */
public final class WorkerProtocol {
    public static final Duration POLL_WAIT = Duration.ofMillis(250);

    public static final RpcMethod<ScanRequest, ScanPage> START =
            new RpcMethod<>("worker.start", ScanRequest.class, ScanPage.class);
    /** Like START, for the whole table from the worker's cache. The last page has no receipt if the gateway has to scan. */
    public static final RpcMethod<CacheRequest, ScanPage> READ_CACHE =
            new RpcMethod<>("worker.read-cache", CacheRequest.class, ScanPage.class);

    public static final RpcMethod<Long, ScanPage> POLL = new RpcMethod<>("worker.poll", Long.class, ScanPage.class);
    public static final RpcMethod<Long, Boolean> CANCEL = new RpcMethod<>("worker.cancel", Long.class, Boolean.class);
    /** Returns the number of changes of each bucket in a log range. */
    public static final RpcMethod<CountRequest, long[]> COUNT_CHANGES =
            new RpcMethod<>("worker.count-changes", CountRequest.class, long[].class);

    /** Returns about how many changes a log range has, without reading them. */
    public static final RpcMethod<CountRequest, Long> ESTIMATE_ROWS =
            new RpcMethod<>("worker.estimate-rows", CountRequest.class, Long.class);

    private WorkerProtocol() {}

    /**
     * @param scanId random; names the scan in POLL and CANCEL
     * @param table the table in the cut's catalog version
     */
    public record ScanRequest(
            long scanId, TableEntry table, Fragment fragment, List<Split> splits, ScanPurpose purpose) {}

    public enum ScanPurpose {
        QUERY,

        /** Dashboards wait for it, so it bypasses the queue of long scans. */
        CACHE_FILL
    }

    /**
     * Carries what the cache needs of the snapshot, so that a hit never waits for the object store.
     *
     * @param contentId changes whenever the table's rows change other than through the log
     * @param fragment an aggregation, or any fragment of a small table
     */
    public record CacheRequest(
            long scanId,
            TableEntry table,
            String contentId,
            List<Long> coveredPositions,
            long archivedRowCount,
            List<Long> positions,
            Fragment fragment) {}

    /** @param receipts null unless this is the last page */
    public record ScanPage(List<Batch> batches, @Nullable List<SplitReceipt> receipts) {}

    public record CountRequest(TableEntry table, LogRange range) {}
}
