package com.sonmar.benchmark.ingest;

import com.sonmar.benchmark.data.Table;

/** What the requests do. */
public enum IngestMode {
    APPEND,
    UPSERT,
    UPDATE,
    DELETE;

    public Table getTable() {
        return this == APPEND ? Table.EVENTS : Table.ORDERS;
    }

    public boolean isPointStatement() {
        return this == UPDATE || this == DELETE;
    }
}
