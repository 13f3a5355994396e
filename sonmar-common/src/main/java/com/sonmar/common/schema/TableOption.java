package com.sonmar.common.schema;

import java.util.Locale;

/** A table option that ALTER TABLE can change.  */
public enum TableOption {
    /** A SQL interval. Rows whose time column is older are removed, by whole UTC days. */
    RETENTION,
    /** A duration that replaces the setting {@code tiering.interval} for one table. */
    TIERING_INTERVAL;

    public String getSqlName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
