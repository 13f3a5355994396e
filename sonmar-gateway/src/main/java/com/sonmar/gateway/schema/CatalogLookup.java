package com.sonmar.gateway.schema;

import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.gateway.security.Reader;
import com.sonmar.gateway.system.SystemTable;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import com.sonmar.sql.statement.ReadAccess;
import com.sonmar.sql.statement.TableLookup;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The relations that a statement can name at one catalog version.
 *
 * @param reader null for a plan that only defines or describes an object, and is never run
 */
public record CatalogLookup(
        Catalog catalog,
        SystemTables systemTables,
        SearchPath searchPath,
        @Nullable Reader reader) implements TableLookup {
    @Override
    public String resolveName(RelationName name) {
        return searchPath.resolveName(name, catalog);
    }

    @Override
    public List<String> listStoredNames(String name) {
        return catalog.getSchemas().stream()
                .filter(schema -> !schema.isTemporary())
                .map(schema -> resolveName(new RelationName(schema.name(), name)))
                .filter(catalog::hasRelation)
                .toList();
    }

    @Override
    public boolean hidesCatalogTable(String name) {
        return searchPath.hidesCatalogTable(name, catalog);
    }

    @Override
    public String resolveNewName(RelationName name) {
        return searchPath.resolveNewName(name, catalog);
    }

    @Override
    public Map<Integer, ColumnDefault> getColumnDefaults(long tableId) {
        return catalog.getColumnDefaults(tableId);
    }

    @Override
    public RelationName splitName(String storedName) {
        return catalog.splitName(storedName);
    }

    @Override
    public ReadAccess resolveAccess(long relationId, long readerId) {
        return reader == null ? ReadAccess.UNRESTRICTED : reader.resolveAccess(relationId, readerId, catalog);
    }

    @Override
    public Optional<TableDefinition> findTable(String name) {
        return catalog.findTable(name).map(TableEntry::definition);
    }

    @Override
    public Optional<TableDefinition> findTableById(long id) {
        return catalog.findTable(id).map(TableEntry::definition);
    }

    @Override
    public Optional<TableDefinition> findLatestTable(long id) {
        return (reader == null ? catalog : reader.permissions().catalog())
                .findTable(id)
                .map(TableEntry::definition);
    }

    @Override
    public Optional<View> findView(String name) {
        return catalog.findView(name);
    }

    @Override
    public Optional<View> findViewById(long id) {
        return catalog.findView(id);
    }

    @Override
    public Optional<List<Column>> findSystemTable(String qualifiedName) {
        return systemTables.findTable(qualifiedName).map(SystemTable::getColumns);
    }
}
