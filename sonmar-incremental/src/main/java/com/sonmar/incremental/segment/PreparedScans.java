package com.sonmar.incremental.segment;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Equivalence;
import com.google.common.primitives.Ints;
import com.sonmar.archive.Caches;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.incremental.request.DeltaInput;
import java.time.Duration;

/** The {@link PreparedScan}s of the panels that a worker's group refreshes, by the identity of their fragments. Thread-safe. */
final class PreparedScans {
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(6);
    private static final int ENTRY_BYTES = 6 << 10;

    /** The fragment, its encoding, and its compiled forms for rows and for cells. See journal/prepared-deltas.md. */
    private static final int SIZE_FACTOR = 3;

    private final Cache<Equivalence.Wrapper<Fragment>, Entry> entries;

    private record Entry(PreparedScan scan, long sizeInBytes) {}

    PreparedScans(long maxBytes) {
        entries = Caches.registerCache(Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterAccess(IDLE_TIMEOUT)
                .maximumWeight(maxBytes)
                .weigher((Equivalence.Wrapper<Fragment> _, Entry entry) -> Ints.saturatedCast(entry.sizeInBytes))
                .build());
    }

    PreparedScan getOrCreateScan(DeltaInput input, TableDefinition storeTable) {
        if (!(input instanceof DeltaInput.Prepared prepared)) {
            return new PreparedScan(input.fragment(), storeTable);
        }
        Equivalence.Wrapper<Fragment> key = Equivalence.identity().wrap(input.fragment());
        if (entries.getIfPresent(key) instanceof Entry entry
                && entry.scan.getStoreTable().equals(storeTable)) {
            return entry.scan;
        }
        PreparedScan scan = new PreparedScan(input.fragment(), storeTable);
        entries.put(key, new Entry(scan, ENTRY_BYTES + SIZE_FACTOR * prepared.sizeInBytes()));
        return scan;
    }

    /** Frees the idle entries, which otherwise only other calls do. */
    void expireScans() {
        entries.cleanUp();
    }
}
