package com.sonmar.ingest.mutation;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.Catalog;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/** Decides whether rows that were planned for one definition of a table may be stored under a later one. */
public final class DefinitionCheck {
    private DefinitionCheck() {}

    /** Returns the definition of {@code table} in {@code catalog}, or throws if it was dropped. */
    static TableDefinition getCurrentDefinition(Catalog catalog, TableDefinition table) {
        return catalog.findTable(table.id())
                .orElseThrow(() -> catalog.hasRelation(table.name())
                        ? createFailure(table, "replaced")
                        : SqlState.UNDEFINED_TABLE.toException(
                                "relation \"%s\" was dropped before the write was applied", table.name()))
                .definition();
    }

    /**
     * Throws unless the table and its columns still have their names. The session that renamed or dropped one may have copied its
     * values, and would miss those of this write. Added and widened columns lose nothing.
     *
     * @param isWritten whether the write has a value for the column with an index
     */
    public static void checkNames(Catalog catalog, TableDefinition planned, IntPredicate isWritten) {
        TableDefinition current = getCurrentDefinition(catalog, planned);
        if (!current.name().equals(planned.name())) {
            throw createFailure(planned, "renamed");
        }
        if (current.columns().equals(planned.columns())) {
            return;
        }
        Map<Integer, String> namesById = current.columns().stream().collect(Collectors.toMap(Column::id, Column::name));
        for (int index = 0; index < planned.columns().size(); index++) {
            Column column = planned.columns().get(index);
            if (!column.name().equals(namesById.get(column.id())) && isWritten.test(index)) {
                throw SqlState.SERIALIZATION_FAILURE.toException(
                        "column \"%s\" of relation \"%s\" was renamed or dropped before the write was applied",
                        column.name(), planned.name());
            }
        }
    }

    /** A TRUNCATE changes keys without a log entry, so it invalidates rows that were computed from stored ones. */
    public static void checkNotTruncated(Catalog catalog, TableDefinition planned) {
        if (getCurrentDefinition(catalog, planned).truncateVersion() != planned.truncateVersion()) {
            throw createFailure(planned, "truncated");
        }
    }

    /** Throws unless a plan for {@code planned} can read the table in {@code catalog}. */
    static void checkLayout(Catalog catalog, TableDefinition planned) {
        if (!getCurrentDefinition(catalog, planned).hasSameLayout(planned)) {
            throw createFailure(planned, "altered");
        }
    }

    private static SonmarException createFailure(TableDefinition table, String change) {
        return SqlState.SERIALIZATION_FAILURE.toException(
                "relation \"%s\" was %s before the write was applied", table.name(), change);
    }
}
