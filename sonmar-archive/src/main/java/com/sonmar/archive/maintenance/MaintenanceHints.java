package com.sonmar.archive.maintenance;

import com.google.common.cache.CacheBuilder;
import com.sonmar.common.error.SonmarException;
import java.time.Duration;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends requests that no query waits for to the tables' tiering tasks, each at most once in 10 s. Thread-safe. */
public final class MaintenanceHints {
    private static final Logger LOGGER = LoggerFactory.getLogger(MaintenanceHints.class);
    private static final int MAX_REQUEST_COUNT = 10_000;

    private final MaintenanceClient maintenance;
    private final Map<MaintenanceRequest, Boolean> sentRequests = CacheBuilder.newBuilder()
            .maximumSize(MAX_REQUEST_COUNT)
            .expireAfterWrite(Duration.ofSeconds(10))
            .<MaintenanceRequest, Boolean>build()
            .asMap();

    public MaintenanceHints(MaintenanceClient maintenance) {
        this.maintenance = maintenance;
    }

    /** Does not block. */
    public void sendHint(MaintenanceRequest request) {
        if (sentRequests.putIfAbsent(request, true) == null) {
            Thread.startVirtualThread(() -> {
                try {
                    maintenance.sendHint(request);
                } catch (SonmarException e) {
                    LOGGER.warn(
                            "Cannot send a hint to the tiering task of table {}: {}",
                            request.tableId(),
                            e.getMessage());
                }
            });
        }
    }
}
