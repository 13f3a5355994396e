package com.sonmar.gateway.session;

import com.google.common.collect.Lists;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the names in a request denoted in the first attempt of its idempotency key.
 *
 * @param target the table of that time, with its current {@code truncateVersion}, which decides whether a retry stores its rows again
 */
public record FirstAttempt(Catalog catalog, TableDefinition target, TableDefinition currentTarget) {
    /** Returns nothing unless {@code key} is registered for {@code table} with a catalog that precedes {@code current} and has not expired. */
    public static Optional<FirstAttempt> findAttempt(
            SessionServices services, Catalog current, TableDefinition table, @Nullable String key) {
        if (key == null) {
            return Optional.empty();
        }
        try {
            return services.writeService()
                    .findPlannedCatalogVersion(table, key)
                    .filter(version -> version < current.getVersion())
                    .map(services.catalogStore()::getVersion)
                    .flatMap(first -> first.findTable(table.id())
                            .map(entry -> new FirstAttempt(
                                    first, entry.definition().withTruncateVersion(table.truncateVersion()), table)));
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Returns whether a name of the target's columns now denotes another column, or none. */
    public boolean hasChangedColumnNames() {
        Map<String, Integer> idsByName =
                currentTarget.columns().stream().collect(Collectors.toMap(Column::name, Column::id));
        return target.columns().stream().anyMatch(column -> idsByName.getOrDefault(column.name(), 0) != column.id());
    }

    /** Returns the current target with the first attempt's column names. A newer column gets a name that no statement can have. */
    TableDefinition restoreColumnNames() {
        Map<Integer, String> namesById = target.columns().stream().collect(Collectors.toMap(Column::id, Column::name));
        return currentTarget.withColumns(currentTarget.columns().stream()
                .map(column -> column.withName(namesById.getOrDefault(column.id(), "\0" + column.name())))
                .toList());
    }

    /** Returns whether a column of the target was added or dropped since the first attempt. */
    boolean hasOtherColumnIds() {
        return !Lists.transform(target.columns(), Column::id)
                .equals(Lists.transform(currentTarget.columns(), Column::id));
    }

    /** Returns the first attempt's target with a further column, whose name no statement can have. */
    TableDefinition addUnnamedColumn() {
        List<Column> columns = new ArrayList<>(target.columns());
        int columnId = columns.stream().mapToInt(Column::id).max().orElse(0) + 1;
        columns.add(new Column(columnId, "\0", DataType.TEXT, true));
        return target.withColumns(columns);
    }

    /** Returns the catalog with {@code definition} in place of the target's. */
    Catalog createCatalog(TableDefinition definition) {
        TableEntry entry = catalog.getTable(target.id());
        TableEntry replaced =
                new TableEntry(definition, entry.startPositions(), entry.archive(), entry.tieringPaused());
        return catalog.withEdits(
                catalog.getVersion(), catalog.getContentVersion(), List.of(CatalogEdit.forTable(replaced)));
    }
}
