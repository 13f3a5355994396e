package com.sonmar.common.schema;

import com.sonmar.common.type.DataType;

/**
 * A table column.
 *
 * @param id the Iceberg field ID, from 1; never reused within a table
 */
public record Column(int id, String name, DataType type, boolean nullable) {
    public Column withName(String newName) {
        return new Column(id, newName, type, nullable);
    }
}
