package com.sonmar.coordinator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.execution.fragment.CacheUse;
import com.sonmar.execution.fragment.ReadCounts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The totals of one gateway's queries, by user and statement shape. It keeps the most frequent shapes. Thread-safe. */
public final class QueryStatistics {
    private static final int MAX_SHAPE_COUNT = 5000;
    private static final int MAX_SQL_LENGTH = 2000;

    private final Cache<Key, Totals> totalsByShape = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_SHAPE_COUNT)
            .build();

    public record Statement(long userId, long shapeHash, String sql) {}

    private record Key(long userId, long shapeHash) {}

    /**
     * @param sql the shape's first statement
     * @param scanCount the calls in which some stage was not answered from a cache
     * @param viewGroupCount the groups that views have sent to the gateway
     * @param lastScanReason null if no call has scanned
     */
    public record Totals(
            long userId,
            String userName,
            String sql,
            long callCount,
            long failureCount,
            long scanCount,
            long newViewCount,
            long totalNanos,
            long maxNanos,
            long readRowCount,
            long viewGroupCount,
            @Nullable String lastScanReason) {
        Totals add(Totals later) {
            return new Totals(
                    userId,
                    userName,
                    sql,
                    callCount + later.callCount,
                    failureCount + later.failureCount,
                    scanCount + later.scanCount,
                    newViewCount + later.newViewCount,
                    totalNanos + later.totalNanos,
                    Math.max(maxNanos, later.maxNanos),
                    readRowCount + later.readRowCount,
                    viewGroupCount + later.viewGroupCount,
                    later.lastScanReason != null ? later.lastScanReason : lastScanReason);
        }
    }

    public List<Totals> listTotals() {
        return List.copyOf(totalsByShape.asMap().values());
    }

    /** One query, which is counted when this is closed. Thread-safe. */
    final class Call implements AutoCloseable {
        private final QueryOptions options;
        private final boolean hidesCounts;
        private final long startNanos = System.nanoTime();
        private long readRowCount;
        private long viewGroupCount;
        private long largestScanRowCount = -1;
        private @Nullable String scanReason;
        private boolean hasSucceeded;
        private boolean hasNewView;
        private boolean hasUsedCache;

        /** With {@code hidesCounts}, the call counts no rows or groups. */
        Call(QueryOptions options, boolean hidesCounts) {
            this.options = options;
            this.hidesCounts = hidesCounts;
        }

        synchronized void recordStage(CacheUse cacheUse, ReadCounts counts) {
            long rowCount = hidesCounts ? 0 : counts.archiveRowCount() + counts.tailRowCount();
            readRowCount += rowCount;
            hasUsedCache |= cacheUse.isUsed();
            hasNewView |= cacheUse.kind() == CacheUse.Kind.NEW_VIEW;
            if (!cacheUse.isUsed() && rowCount > largestScanRowCount) {
                largestScanRowCount = rowCount;
                scanReason = cacheUse.explanation();
            }
        }

        synchronized void recordViewOutput(long groupCount) {
            viewGroupCount += hidesCounts ? 0 : groupCount;
        }

        synchronized boolean hasUsedCache() {
            return hasUsedCache;
        }

        synchronized void recordSuccess() {
            hasSucceeded = true;
        }

        @Override
        public synchronized void close() {
            if (options.statement() instanceof Statement(long userId, long shapeHash, String sql)
                    && options.userName() instanceof String userName) {
                long nanos = System.nanoTime() - startNanos;
                Totals call = new Totals(
                        userId,
                        userName,
                        sql.substring(0, Math.min(sql.length(), MAX_SQL_LENGTH)),
                        1,
                        hasSucceeded ? 0 : 1,
                        scanReason == null ? 0 : 1,
                        hasNewView ? 1 : 0,
                        nanos,
                        nanos,
                        readRowCount,
                        viewGroupCount,
                        scanReason);
                totalsByShape.asMap().merge(new Key(userId, shapeHash), call, Totals::add);
            }
        }
    }
}
