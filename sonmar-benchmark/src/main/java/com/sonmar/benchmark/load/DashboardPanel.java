package com.sonmar.benchmark.load;

import com.sonmar.benchmark.query.QueryClass;

/** A panel of an open dashboard. {@code timeMicros} is the current time that its timestamp literals state. */
public interface DashboardPanel {
    QueryClass getQueryClass();

    /** Returns a text that is equal for panels that differ only in their literals. */
    String getShapeKey();

    /** Returns a panel of the same shape with newly drawn literals. */
    DashboardPanel changeLiterals();

    String writeSql(long timeMicros);

    /** Returns the time at which the answer's last row arrived. Thread-safe. */
    long runQuery(long timeMicros, long deadlineMicros);
}
