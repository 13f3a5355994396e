package com.sonmar.metadata;

import com.sonmar.common.error.SqlState;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One immutable version of all tables. Versions are dense, and version 0 is the empty catalog. */
public final class Catalog {
    public static final Catalog EMPTY = new Catalog(0, 0, List.of());

    private final long version;
    private final long contentVersion;
    private final List<TableEntry> tables;
    private final Map<String, TableEntry> tablesByName = new HashMap<>();
    private final Map<Long, TableEntry> tablesById = new HashMap<>();

    public Catalog(long version, long contentVersion, Collection<TableEntry> tables) {
        this.version = version;
        this.contentVersion = contentVersion;
        this.tables = tables.stream()
                .sorted(Comparator.comparingLong(table -> table.definition().id()))
                .toList();
        for (TableEntry table : tables) {
            tablesByName.put(table.definition().name(), table);
            tablesById.put(table.definition().id(), table);
        }
    }

    public long getVersion() {
        return version;
    }

    /** Returns the version of the last change that needs a barrier: DDL, an import or the end of CALL sonmar.tier. */
    public long getContentVersion() {
        return contentVersion;
    }

    /** Returns the tables in order of ID. */
    public List<TableEntry> getTables() {
        return tables;
    }

    public Optional<TableEntry> findTable(String name) {
        return Optional.ofNullable(tablesByName.get(name));
    }

    public Optional<TableEntry> findTable(long tableId) {
        return Optional.ofNullable(tablesById.get(tableId));
    }

    /** Returns the table, or throws SQLSTATE 42P01. */
    public TableEntry getTable(String name) {
        return findTable(name)
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.toException("relation \"%s\" does not exist", name));
    }

    /** Returns the table, or throws SQLSTATE 42P01. */
    public TableEntry getTable(long tableId) {
        return findTable(tableId)
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.toException(
                        "the table with ID %d does not exist in catalog version %d", tableId, version));
    }
}
