package com.sonmar.sql.statement;

import com.sonmar.common.schema.TableDefinition;
import java.util.Optional;

/** The tables of one catalog version. */
@FunctionalInterface
public interface TableLookup {
    Optional<TableDefinition> findTable(String name);
}
