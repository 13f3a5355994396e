package com.sonmar.kafka.debezium.check;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.client.SourceStoppedException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an {@link UpstreamCheck} beside a running task, which does not wait for the connector or the database. */
public final class UpstreamMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(UpstreamMonitor.class);
    private static final Duration INTERVAL = Duration.ofMinutes(1);

    /** A restart of Kafka Connect or of the database fails fewer consecutive checks. */
    private static final int MAX_FAILURE_COUNT = 3;

    private final UpstreamCheck check;
    private final Duration interval;
    private final AtomicInteger failureCount = new AtomicInteger();
    private long startNanos;
    private volatile boolean isRunning;
    private volatile UpstreamCheck.Result result = UpstreamCheck.Result.EMPTY;
    private volatile @Nullable String error;

    public UpstreamMonitor(UpstreamCheck check) {
        this(check, INTERVAL);
    }

    UpstreamMonitor(UpstreamCheck check, Duration interval) {
        this.check = check;
        this.interval = interval;
        startNanos = System.nanoTime() - interval.toNanos();
    }

    /** Throws if a check has found that the table needs a reload, and starts the next one if it is due. Returns the identity to store in place of {@code stored}. */
    public @Nullable TableIdentity pollCheck(Supplier<TableDefinition> getTable, @Nullable TableIdentity stored) {
        boolean wasRunning = isRunning;
        UpstreamCheck.Result last = result;
        if (last.needsReload() && last.problems() instanceof String problems) {
            throw SourceStoppedException.requireReload("%s", problems);
        }
        TableIdentity identity = last.identity() != null ? last.identity() : stored;
        if (check.options().isChecked() && !wasRunning && System.nanoTime() - startNanos >= interval.toNanos()) {
            TableDefinition table = getTable.get();
            startNanos = System.nanoTime();
            isRunning = true;
            Thread.ofPlatform().name("kafka-check").daemon().start(() -> runCheck(table, identity));
        }
        return identity;
    }

    /** Returns why the table is not known to equal the source table, although the source may continue. */
    public @Nullable String getError() {
        return error;
    }

    private void runCheck(TableDefinition table, @Nullable TableIdentity previous) {
        try {
            result = check.inspectSource(table, previous);
            check.checkConnectorStatus();
            error = Optional.ofNullable(result.problems())
                    .or(() -> Optional.ofNullable(result.identity())
                            .flatMap(identity -> identity.findUnmatchedColumn(table)))
                    .orElse(null);
            failureCount.set(0);
        } catch (SonmarException e) {
            LOGGER.warn("Cannot check the source of {}: {}", check.options(), e.getMessage());
            if (failureCount.incrementAndGet() >= MAX_FAILURE_COUNT) {
                error = "the table may be stale or wrong, because the check keeps failing: " + e.getMessage();
            }
        } finally {
            isRunning = false;
        }
    }
}
