package com.sonmar.tiering;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.metadata.MetadataClient;
import com.sonmar.metadata.Pin;

/** Pins the latest catalog version. */
public final class LatestPins {
    private LatestPins() {}

    /** Retries if the horizon passes the version between the read and the pin, as it can with a very short retention. */
    public static Pin pinLatestVersion(MetadataClient metadata) {
        while (true) {
            long version = metadata.getCatalogStore().readLatest().getVersion();
            try {
                return metadata.getPinRegistry().acquire(version);
            } catch (SonmarException e) {
                if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                    throw e;
                }
            }
        }
    }
}
