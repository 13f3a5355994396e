package com.sonmar.gateway.pgcatalog;

import com.sonmar.common.schema.Column;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A row of a catalog table. A column that is not set is NULL or, after {@link #withZeroDefaults}, the zero of its type. */
final class CatalogRow {
    /** An entry of the map, its value, and the value's copy in the plan. */
    private static final int BYTES_PER_VALUE = 96;

    private final Map<String, @Nullable Object> valuesByColumn = new HashMap<>();
    private boolean hasZeroDefaults;

    CatalogRow set(String column, @Nullable Object value) {
        valuesByColumn.put(column, value);
        return this;
    }

    /** Makes the numbers that are not set 0, and the booleans false. */
    CatalogRow withZeroDefaults() {
        hasZeroDefaults = true;
        return this;
    }

    long estimateBytes() {
        return BYTES_PER_VALUE * (1L + valuesByColumn.size());
    }

    Set<String> getColumnNames() {
        return valuesByColumn.keySet();
    }

    @Nullable
    Object getValue(Column column) {
        Object value = valuesByColumn.get(column.name());
        if (value != null || !hasZeroDefaults) {
            return value;
        }
        return switch (column.type().kind()) {
            case BOOLEAN -> false;
            case SMALLINT, INTEGER, OID, REAL -> 0;
            default -> null;
        };
    }
}
