package com.sonmar.gateway.schema;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The schemas of the relations that a statement edited when it first ran. A stored name has its schema only as a prefix, so concurrent DDL
 * could otherwise put the replayed statement into another one.
 *
 * @param schemasByName by the old and the new stored names
 * @param committedSchemas the others are the transaction's own, whose IDs differ in each replay
 */
record Placements(Map<String, Schema> schemasByName, Set<Schema> committedSchemas) {
    static final Placements NONE = new Placements(Map.of(), Set.of());

    /** {@code edits} have turned {@code before} into {@code after}. */
    static Placements create(Catalog committed, Catalog before, Catalog after, List<CatalogEdit> edits) {
        Map<String, Schema> schemasByName = mapSchemas(before, after, edits);
        return new Placements(
                schemasByName,
                Set.copyOf(schemasByName.values().stream()
                        .filter(schema -> committed
                                .findSchema(schema.name())
                                .filter(found -> found.id() == schema.id())
                                .isPresent())
                        .toList()));
    }

    /** Throws SQLSTATE 40001 if the replayed {@code edits} concern a recorded name in another schema. */
    void checkEdits(Catalog before, Catalog after, List<CatalogEdit> edits) {
        mapSchemas(before, after, edits).forEach((name, schema) -> {
            if (schemasByName.get(name) instanceof Schema expected
                    && !(committedSchemas.contains(expected)
                            ? schema.id() == expected.id()
                            : schema.name().equals(expected.name()))) {
                throw SqlState.SERIALIZATION_FAILURE.toException(
                        "the schema of relation \"%s\" was dropped or created by a concurrent transaction", name);
            }
        });
    }

    private static Map<String, Schema> mapSchemas(Catalog before, Catalog after, List<CatalogEdit> edits) {
        Map<String, Schema> schemasByName = new HashMap<>();
        Stream.of(before, after)
                .forEach(catalog -> edits.forEach(edit -> catalog.findRelationName(edit.id())
                        .ifPresent(name -> schemasByName.put(name, catalog.getSchemaOf(name)))));
        return schemasByName;
    }
}
