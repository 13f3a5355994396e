package com.sonmar.sql.statement;

import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import java.util.List;
import java.util.Optional;

/** The relations of one catalog version. */
@FunctionalInterface
public interface TableLookup {
    Optional<TableDefinition> findTable(String name);

    default Optional<TableDefinition> findTableById(long id) {
        return Optional.empty();
    }

    default Optional<View> findView(String name) {
        return Optional.empty();
    }

    default Optional<View> findViewById(long id) {
        return Optional.empty();
    }

    /**
     * Returns the columns of a table whose rows the gateway computes. The plan reads it with a table function that has
     * no arguments and {@code qualifiedName}, such as {@code sonmar.nodes}, as its name.
     */
    default Optional<List<Column>> findSystemTable(String qualifiedName) {
        return Optional.empty();
    }

    /** Returns what the role {@code readerId} reads of a table or view. */
    default ReadAccess resolveAccess(long relationId, long readerId) {
        return ReadAccess.UNRESTRICTED;
    }
}
