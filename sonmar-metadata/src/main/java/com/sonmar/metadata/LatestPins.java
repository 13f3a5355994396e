package com.sonmar.metadata;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;

/** Pins the latest catalog version. */
public final class LatestPins {
    private LatestPins() {}

    public static Pin pinLatestVersion(MetadataClient metadata) {
        return pinLatestVersion(metadata.getCatalogStore(), metadata.getPinRegistry());
    }

    /** Retries if the horizon passes the version between the read and the pin, as it can with a very short retention. */
    public static Pin pinLatestVersion(CatalogStore catalogStore, PinRegistry pins) {
        while (true) {
            long version = catalogStore.readLatest().getVersion();
            try {
                return pins.acquire(version);
            } catch (SonmarException e) {
                if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                    throw e;
                }
            }
        }
    }
}
