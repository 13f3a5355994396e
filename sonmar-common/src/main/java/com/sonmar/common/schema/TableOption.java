package com.sonmar.common.schema;

import java.util.Locale;

/** A table option that ALTER TABLE can change. Its value is a duration in the syntax of settings. */
public enum TableOption {
    /** Replaces the setting {@code tiering.interval} for one table. */
    TIERING_INTERVAL;

    public String getSqlName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
