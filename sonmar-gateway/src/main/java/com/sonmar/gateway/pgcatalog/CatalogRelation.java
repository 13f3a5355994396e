package com.sonmar.gateway.pgcatalog;

import static com.sonmar.functions.scalar.Identifiers.quoteIdentifier;

import com.google.common.base.Splitter;
import com.sonmar.common.schema.CatalogObject.RelationAccess;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.gateway.schema.StagingNames;
import com.sonmar.gateway.system.SystemTable;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A table, view or system table, as PostgreSQL's catalogs describe it. A column's number is its ID.
 *
 * @param comments by column ID, with 0 for the relation itself
 */
record CatalogRelation(
        long oid,
        long schemaOid,
        String schema,
        String name,
        List<Column> columns,
        @Nullable TableEntry table,
        @Nullable View view,
        Map<Integer, String> comments,
        RelationAccess access) {

    /** No object has this ID, so a system table has no grants. */
    private static final RelationAccess SYSTEM_ACCESS = Catalog.EMPTY.getAccess(-1);

    static List<CatalogRelation> listRelations(Catalog catalog, SystemTables systemTables) {
        List<CatalogRelation> relations = new ArrayList<>();
        for (SystemTable<?> table : systemTables.getTables()) {
            List<String> parts = Splitter.on('.').splitToList(table.getQualifiedName());
            relations.add(new CatalogRelation(
                    ObjectIds.forSystemTable(parts.getLast(), relations.size()),
                    ObjectIds.forSchema(parts.getFirst()),
                    parts.getFirst(),
                    parts.getLast(),
                    table.getColumns(),
                    null,
                    null,
                    Map.of(),
                    SYSTEM_ACCESS));
        }
        for (TableEntry entry : catalog.getTables()) {
            TableDefinition table = entry.definition();
            if (!StagingNames.isHiddenName(table.name())) {
                relations.add(new CatalogRelation(
                        ObjectIds.forRelation(table.id()),
                        ObjectIds.forSchema(catalog.getSchemaOf(table.name()).id()),
                        catalog.getSchemaOf(table.name()).name(),
                        catalog.splitName(table.name()).name(),
                        table.columns(),
                        entry,
                        null,
                        catalog.getComments(table.id()),
                        catalog.getAccess(table.id())));
            }
        }
        for (View view : catalog.getViews()) {
            relations.add(new CatalogRelation(
                    ObjectIds.forRelation(view.id()),
                    ObjectIds.forSchema(catalog.getSchemaOf(view.name()).id()),
                    catalog.getSchemaOf(view.name()).name(),
                    catalog.splitName(view.name()).name(),
                    view.columns(),
                    null,
                    view,
                    catalog.getComments(view.id()),
                    catalog.getAccess(view.id())));
        }
        return relations;
    }

    boolean isTable() {
        return table != null;
    }

    boolean isTemporary() {
        return schema.startsWith(Schema.TEMPORARY_PREFIX);
    }

    boolean isMaterializedView() {
        return view != null && view.summary() != null;
    }

    boolean isKeyed() {
        return table != null && table.definition().isKeyed();
    }

    List<Column> getKeyColumns() {
        return table == null
                ? List.of()
                : table.definition().primaryKey().stream().map(columns::get).toList();
    }

    /** Returns the OID of the primary key, both as a constraint and as an index. */
    long getKeyOid() {
        return oid + 1;
    }

    String getKeyName() {
        return name + RelationName.KEY_INDEX_SUFFIX;
    }

    String getKeyDefinition() {
        return "PRIMARY KEY " + joinKeyColumns();
    }

    String getIndexDefinition(boolean isQualified) {
        String schemaPrefix = isQualified ? quoteIdentifier(schema) + "." : "";
        return "CREATE UNIQUE INDEX %s ON %s%s USING btree %s"
                .formatted(quoteIdentifier(getKeyName()), schemaPrefix, quoteIdentifier(name), joinKeyColumns());
    }

    private String joinKeyColumns() {
        return getKeyColumns().stream()
                .map(column -> quoteIdentifier(column.name()))
                .collect(Collectors.joining(", ", "(", ")"));
    }
}
