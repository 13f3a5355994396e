package com.sonmar.ingest;

/** Idempotency keys that belong to no table, so that a retry finds its first attempt after the table was replaced. */
public final class UniqueKeys {
    private static final String PREFIX = "sonmar-unique:";

    private UniqueKeys() {}

    public static boolean isUnique(String clientKey) {
        return clientKey.startsWith(PREFIX);
    }
}
