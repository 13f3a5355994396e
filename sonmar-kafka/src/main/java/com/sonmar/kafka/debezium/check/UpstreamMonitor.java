package com.sonmar.kafka.debezium.check;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.client.SourceStoppedException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an {@link UpstreamCheck} beside a running task, which does not wait for the connector or the database. */
public final class UpstreamMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(UpstreamMonitor.class);
    private static final Duration INTERVAL = Duration.ofMinutes(1);

    private final UpstreamCheck check;
    private long startNanos = System.nanoTime() - INTERVAL.toNanos();
    private volatile UpstreamCheck.Result result = new UpstreamCheck.Result(null, null);
    private volatile @Nullable String error;

    public UpstreamMonitor(UpstreamCheck check) {
        this.check = check;
    }

    /** Throws if a check has found a problem, and starts the next one if it is due. Returns the identity to store in place of {@code stored}. */
    public @Nullable TableIdentity pollCheck(Supplier<TableDefinition> getTable, @Nullable TableIdentity stored) {
        UpstreamCheck.Result last = result;
        if (last.problems() instanceof String problems) {
            throw SourceStoppedException.requireReload("%s", problems);
        }
        TableIdentity identity = last.identity() != null ? last.identity() : stored;
        if (check.options().isChecked() && System.nanoTime() - startNanos >= INTERVAL.toNanos()) {
            startNanos = System.nanoTime();
            TableDefinition table = getTable.get();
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
            error = Optional.ofNullable(result.identity())
                    .flatMap(identity -> identity.findUnmatchedColumn(table))
                    .orElse(null);
        } catch (SonmarException e) {
            LOGGER.warn("Cannot check the source of {}: {}", check.options(), e.getMessage());
        }
    }
}
