package com.sonmar.ingest;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.CatalogObject.WriteLock;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.WriteLocks;
import java.time.Duration;
import java.util.List;

/** Delays a write while its table has a {@link WriteLock}. Removing another's lock fails that commit, so no clock decides safety. */
public record WriteLockWaiter(CatalogStore store, CutResolver cuts) {
    /** After this time the lock's gateway is taken to have failed. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** Returns once the locks that the table has in {@code catalog} are gone. */
    void waitForRemoval(Catalog catalog, long tableId) {
        waitForRemoval(catalog.getWriteLocks().stream()
                .filter(lock -> lock.tableId() == tableId)
                .toList());
    }

    public void waitForRemoval(List<WriteLock> locks) {
        long startNanos = System.nanoTime();
        while (locks.stream().anyMatch(cuts.getCatalog().getWriteLocks()::contains)) {
            if (System.nanoTime() - startNanos < TIMEOUT.toNanos()) {
                Futures.sleep(POLL_INTERVAL);
            } else {
                cuts.publish(new WriteLocks(store).removeLocks(locks).getContentVersion());
            }
        }
    }
}
