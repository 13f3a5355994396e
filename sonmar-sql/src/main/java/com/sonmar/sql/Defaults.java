package com.sonmar.sql;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.sql.binder.StatementBinder;
import com.sonmar.sql.statement.TableLookup;

/** Defines the defaults of columns. */
public final class Defaults {
    private Defaults() {}

    /** Binds {@code value} for {@code column}, and returns it with the relations that its literals denote. */
    public static ColumnDefault defineDefault(Column column, ColumnDefault value, TableLookup tables) {
        RecordingLookup lookup = new RecordingLookup(tables);
        StatementBinder.checkNewDefault(column, value, lookup);
        return new ColumnDefault(value.sql(), value.timeZone(), lookup.getSources());
    }
}
