package com.sonmar.incremental;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.execution.ExecutionSettings;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.execution.memory.MemoryPool;
import com.sonmar.incremental.cube.TableCubes;
import com.sonmar.incremental.feed.RecentLog;
import com.sonmar.incremental.feed.TableFeed;
import com.sonmar.incremental.plan.CubePlan;
import com.sonmar.incremental.plan.FlatFragment;
import com.sonmar.log.LogClient;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers repeated fragments from state that the log keeps current, so that a refresh costs what changed and not what it
 * covers. An answer is exactly that of a scan at the same positions. A query whose cut is older than that
 * state fails with SQLSTATE 40001. Thread-safe.
 */
public final class FragmentCache implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FragmentCache.class);
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(200);
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(5);
    /** One cube may take this part of the budget. */
    private static final int BUDGET_TO_CUBE_RATIO = 2;

    /** The answers that are being computed may take this much of the heap together. One that does not fit is a miss. */
    private static final double QUERY_HEAP_FRACTION = 0.2;

    private final RecentLog log;
    private final SpillableMemory memory;
    private final long budgetBytes;
    private final long maxKeyedRowCount;
    private final MemoryPool queryMemory;
    private final ConcurrentMap<TableKey, TableState> tables = new ConcurrentHashMap<>();
    private final Cache<TableKey, Boolean> failedTables =
            Caffeine.newBuilder().expireAfterWrite(FAILURE_TIMEOUT).build();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile long sizeInBytes;

    private record TableKey(TableDefinition definition, String contentId) {}

    private final class TableState {
        private final TableCubes cubes;
        private final SmallTableCopy copy;
        private volatile long lastUseNanos = System.nanoTime();

        TableState(TableDefinition table) {
            cubes = new TableCubes(table);
            copy = new SmallTableCopy(table, log);
        }
    }

    public FragmentCache(LogClient log, SpillableMemory memory, Settings settings) {
        this.log = new RecentLog(log);
        this.memory = memory;
        budgetBytes = (long) (Runtime.getRuntime().maxMemory() * settings.get(IncrementalSettings.HEAP_FRACTION));
        maxKeyedRowCount = settings.get(IncrementalSettings.MAX_KEYED_ROWS);
        queryMemory = new MemoryPool(
                (long) (Runtime.getRuntime().maxMemory() * QUERY_HEAP_FRACTION),
                settings.get(ExecutionSettings.QUERY_MEMORY_LIMIT),
                null);
        threads.execute(() -> repeatUntilClosed(this::evictOverBudget));
    }

    /** Returns the output of an aggregating fragment at {@code positions}, or null if the caller has to scan. */
    public @Nullable List<Batch> runAggregate(Fragment fragment, TableSource source, List<Long> positions) {
        FlatFragment flat = FlatFragment.flatten(fragment);
        if (flat == null || (fragment.table().isKeyed() && source.getArchivedRowCount() > maxKeyedRowCount)) {
            return null;
        }
        return runOnTable(source, (state, queryBudget) -> {
            CubePlan plan = state.cubes.admitFragment(flat, source);
            Batch states = plan == null
                    ? null
                    : state.cubes.runPlan(
                            plan,
                            fragment,
                            source,
                            positions,
                            () -> new TableFeed(source, positions, log, memory, budgetBytes),
                            queryBudget);
            return states == null ? null : List.of(states);
        });
    }

    /** Returns the output of any fragment of a small table at {@code positions}, or null if the caller has to scan. */
    public @Nullable List<Batch> runOnSmallTable(Fragment fragment, TableSource source, List<Long> positions) {
        return runOnTable(
                source, (state, queryBudget) -> state.copy.runFragment(fragment, source, positions, queryBudget));
    }

    public long getSizeInBytes() {
        return sizeInBytes;
    }

    @Override
    public void close() {
        threads.shutdownNow();
        log.close();
    }

    /** A failure of the cache is a miss: the scan then gives the answer, or the query's own error. */
    private @Nullable List<Batch> runOnTable(
            TableSource source, BiFunction<TableState, MemoryBudget, @Nullable List<Batch>> query) {
        TableKey key = new TableKey(source.getDefinition(), source.getContentId());
        if (failedTables.getIfPresent(key) != null) {
            return null;
        }
        TableState state = tables.computeIfAbsent(key, _ -> {
            TableState created = new TableState(key.definition());
            threads.execute(() -> maintainTable(key, created));
            return created;
        });
        state.lastUseNanos = System.nanoTime();
        try (MemoryBudget queryBudget = queryMemory.createBudget()) {
            return query.apply(state, queryBudget);
        } catch (SonmarException e) {
            if (Thread.currentThread().isInterrupted()
                    || e.getState() == SqlState.INTERNAL_ERROR
                    || e.getState() == SqlState.SERIALIZATION_FAILURE) {
                throw e;
            }
            LOGGER.debug(
                    "The cache of table {} did not answer: {}", key.definition().name(), e.getMessage());
            return null;
        }
    }

    /** Drops the table's state when it falls idle or exceeds its memory, or after it has failed to follow the log for a while. */
    private void maintainTable(TableKey key, TableState state) {
        long lastSuccessNanos = System.nanoTime();
        while (!threads.isShutdown() && System.nanoTime() - state.lastUseNanos < IDLE_TIMEOUT.toNanos()) {
            try {
                Futures.sleep(MAINTENANCE_INTERVAL);
                state.cubes.maintain(budgetBytes / BUDGET_TO_CUBE_RATIO);
                state.copy.followLog();
                lastSuccessNanos = System.nanoTime();
            } catch (RuntimeException e) {
                if (SonmarException.from(e).getState() == SqlState.OUT_OF_MEMORY
                        || System.nanoTime() - lastSuccessNanos > FAILURE_TIMEOUT.toNanos()) {
                    LOGGER.warn(
                            "Dropped the cache of table {}: {}",
                            key.definition().name(),
                            e.getMessage());
                    failedTables.put(key, true);
                    break;
                }
            }
        }
        tables.remove(key, state);
    }

    private void repeatUntilClosed(Runnable action) {
        while (!threads.isShutdown()) {
            action.run();
            LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
        }
    }

    /** Evicts the entries that were used longest ago. */
    private void evictOverBudget() {
        List<TableCubes.Entry> entries = tables.values().stream()
                .flatMap(state -> state.cubes.listEntries().stream())
                .toList();
        long remainingBytes =
                entries.stream().mapToLong(TableCubes.Entry::sizeInBytes).sum()
                        + tables.values().stream()
                                .mapToLong(state -> state.cubes.estimateFeedBytes())
                                .sum();
        if (remainingBytes > budgetBytes) {
            Iterator<TableCubes.Entry> oldest = entries.stream()
                    .sorted(Comparator.comparingLong(TableCubes.Entry::lastUseNanos))
                    .iterator();
            while (remainingBytes > budgetBytes && oldest.hasNext()) {
                TableCubes.Entry entry = oldest.next();
                entry.evict().run();
                remainingBytes -= entry.sizeInBytes();
            }
        }
        sizeInBytes = remainingBytes;
    }
}
