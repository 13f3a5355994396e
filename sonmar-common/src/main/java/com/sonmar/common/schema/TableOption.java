package com.sonmar.common.schema;

import java.util.Locale;

/** A table option. */
public enum TableOption {
    /** A SQL interval. Rows whose time column is older are removed, by whole UTC days. */
    RETENTION,
    /** A duration that replaces the setting {@code tiering.interval} for one table. */
    TIERING_INTERVAL,

    /** The ID of a keyed table's column whose highest value wins. ALTER TABLE cannot change it. */
    VERSION_COLUMN;

    public String getSqlName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
