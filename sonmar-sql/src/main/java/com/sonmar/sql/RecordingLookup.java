package com.sonmar.sql;

import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.sql.statement.TableLookup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Records the relations that binding one statement resolves, on which its cached plan depends. */
final class RecordingLookup implements TableLookup {
    private final TableLookup lookup;
    private final Map<String, Optional<TableDefinition>> tablesByName = new HashMap<>();

    /** System tables are left out, because they never change. */
    record UsedRelations(List<TableDefinition> tables) {
        boolean areUnchanged(TableLookup current) {
            for (TableDefinition table : tables) {
                if (!table.equals(current.findTable(table.name()).orElse(null))) {
                    return false;
                }
            }
            return true;
        }
    }

    RecordingLookup(TableLookup lookup) {
        this.lookup = lookup;
    }

    @Override
    public Optional<TableDefinition> findTable(String name) {
        return tablesByName.computeIfAbsent(name, lookup::findTable);
    }

    @Override
    public Optional<List<Column>> findSystemTable(String qualifiedName) {
        return lookup.findSystemTable(qualifiedName);
    }

    UsedRelations getUsedRelations() {
        return new UsedRelations(
                tablesByName.values().stream().flatMap(Optional::stream).toList());
    }
}
