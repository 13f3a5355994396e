package com.sonmar.gateway.audit;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.base.Ascii;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes each event to the node's log at once, and queues it for {@link AuditTableWriter}. Thread-safe. */
public final class AuditLog {
    public static final AuditLog DISABLED = new AuditLog("", false);

    private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
    private static final int MAX_TEXT_LENGTH = 10_000;
    private static final int MAX_QUEUED_CHARACTER_COUNT = 8 << 20;
    private static final int MAX_BATCH_SIZE = 1000;

    private final String gatewayName;
    private final boolean isEnabled;
    private final BlockingQueue<String> queuedLines = new LinkedBlockingQueue<>();
    private final Semaphore queueCapacity = new Semaphore(MAX_QUEUED_CHARACTER_COUNT);

    public AuditLog(String gatewayName, boolean isEnabled) {
        this.gatewayName = gatewayName;
        this.isEnabled = isEnabled;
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
            LOGGER.warn("The audit queue is full, so the table will lack {}", line);
        }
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
