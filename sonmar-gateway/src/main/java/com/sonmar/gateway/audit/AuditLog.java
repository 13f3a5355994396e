package com.sonmar.gateway.audit;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.base.Ascii;
import com.sonmar.metadata.Catalog;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes each event to the node's log at once, and queues it for {@link AuditTableWriter}. Thread-safe. */
public final class AuditLog {
    public static final AuditLog DISABLED = new AuditLog("", "");

    private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
    private static final int MAX_TEXT_LENGTH = 10_000;
    private static final int MAX_QUEUED_CHARACTER_COUNT = 8 << 20;
    private static final int MAX_BATCH_SIZE = 1000;

    private final String gatewayName;
    private final boolean isEnabled;
    private final AuditTable table;
    private final LongAdder droppedCount = new LongAdder();
    private volatile boolean isFailing;
    private final BlockingQueue<String> queuedLines = new LinkedBlockingQueue<>();
    private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_CHARACTER_COUNT);

    /** An empty {@code tableName} turns the log off. */
    public AuditLog(String gatewayName, String tableName) {
        this.gatewayName = gatewayName;
        isEnabled = !tableName.isEmpty();
        table = AuditTable.parseSetting(tableName);
    }

    public void registerMetrics(MeterRegistry meters) {
        Gauge.builder("sonmar.audit.failing", () -> isFailing ? 1 : 0).register(meters);
        FunctionCounter.builder("sonmar.audit.dropped.events", droppedCount, LongAdder::sum)
                .register(meters);
    }

    /** Throws SQLSTATE 55000 if the change from {@code previous} to {@code next} would stop the table. */
    public void checkChange(Catalog previous, Catalog next) {
        if (isEnabled) {
            table.checkChange(previous, next);
        }
    }

    public boolean isEnabled() {
        return isEnabled;
    }

    public void recordEvent(AuditEvent event) {
        if (!isEnabled) {
            return;
        }
        String line = JsonNodeFactory.instance
                .objectNode()
                .put("event_time", Instant.now().truncatedTo(ChronoUnit.MICROS).toString())
                .put("event", event.kind().name().toLowerCase(Locale.ROOT))
                .put("user_name", toStorableText(event.userName()))
                .put("role_name", toStorableText(event.roleName()))
                .put("gateway", gatewayName)
                .put("pid", event.processId())
                .put("outcome", event.outcome())
                .put("detail", toStorableText(event.detail()))
                .toString();
        if (queueCapacity.tryAcquire(line.length())) {
            LOGGER.info("{}", line);
            queuedLines.add(line);
        } else {
            droppedCount.increment();
            LOGGER.warn("The audit queue is full, so the table will lack {}", line);
        }
    }

    AuditTable getTable() {
        return table;
    }

    /** Records whether the last attempt to append to the table has failed. */
    void setFailing(boolean hasFailed) {
        isFailing = hasFailed;
    }

    /** Waits for an event, and returns the queued ones as JSON Lines. */
    String takeBatch() throws InterruptedException {
        List<String> lines = new ArrayList<>(List.of(queuedLines.take()));
        queuedLines.drainTo(lines, MAX_BATCH_SIZE);
        lines.forEach(line -> queueCapacity.release(line.length()));
        return String.join("\n", lines);
    }

    /** A value that the table refuses would block every later event. */
    private static String toStorableText(String text) {
        return Ascii.truncate(text, MAX_TEXT_LENGTH, "...").replace('\0', ' ');
    }
}
