package com.sonmar.sql.statement;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.schema.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The relations of one catalog version, by their stored names. */
@FunctionalInterface
public interface TableLookup {
    Optional<TableDefinition> findTable(String name);

    /** Returns the stored name of the relation that {@code name} denotes, or else a name that no relation has. */
    default String resolveName(RelationName name) {
        return name.toStoredName();
    }

    /** Returns the stored names of the relations called {@code name} in all permanent schemas, whatever the search path is. */
    default List<String> listStoredNames(String name) {
        return findTable(name).isPresent() || findView(name).isPresent() ? List.of(name) : List.of();
    }

    /** Returns the stored name that a new relation {@code name} gets, or throws SQLSTATE 3F000. */
    default String resolveNewName(RelationName name) {
        if (!name.isPublicOrUnqualified()) {
            throw SqlState.INVALID_SCHEMA_NAME.toException("schema \"%s\" does not exist", name.schema());
        }
        return name.name();
    }

    default RelationName splitName(String storedName) {
        return new RelationName(Schema.PUBLIC.name(), storedName);
    }

    default Optional<TableDefinition> findTableById(long id) {
        return Optional.empty();
    }

    /** Like {@link #findTableById}, but at the latest catalog version. */
    default Optional<TableDefinition> findLatestTable(long id) {
        return findTableById(id);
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

    /** Returns whether the search path has a relation called {@code name} before {@code pg_catalog}. */
    default boolean hidesCatalogTable(String name) {
        return false;
    }

    /** Returns what the role {@code readerId} reads of a table or view. */
    default ReadAccess resolveAccess(long relationId, long readerId) {
        return ReadAccess.UNRESTRICTED;
    }

    /** Returns the defaults of a table, by column ID. */
    default Map<Integer, ColumnDefault> getColumnDefaults(long tableId) {
        return Map.of();
    }
}
