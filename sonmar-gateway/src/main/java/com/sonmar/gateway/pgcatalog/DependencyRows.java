package com.sonmar.gateway.pgcatalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.sonmar.common.schema.CatalogObject.Source;
import com.sonmar.sql.binder.ViewDefinition;
import java.util.stream.Stream;

/** The rows of {@code pg_catalog} from which clients learn what a view reads, and which objects are built in. */
final class DependencyRows {
    /** It is also the name of the extension that contains the schema and its system tables. */
    private static final String SYSTEM_SCHEMA = "sonmar";

    private DependencyRows() {}

    static Stream<CatalogRow> listExtensions() {
        return Stream.of(new CatalogRow()
                .withZeroDefaults()
                .set("oid", ObjectIds.SYSTEM_EXTENSION)
                .set("extname", SYSTEM_SCHEMA)
                .set("extowner", ObjectIds.OWNER)
                .set("extnamespace", ObjectIds.forSchema(SYSTEM_SCHEMA))
                .set("extversion", "1.0"));
    }

    static Stream<CatalogRow> listRules(CatalogSnapshot snapshot) {
        return streamStoredViews(snapshot)
                .map(view -> new CatalogRow()
                        .set("oid", getRuleOid(view))
                        .set("rulename", "_RETURN")
                        .set("ev_class", view.oid())
                        .set("ev_type", "1")
                        .set("ev_enabled", "O")
                        .set("is_instead", true));
    }

    static Stream<CatalogRow> listDependencies(CatalogSnapshot snapshot) {
        return Streams.concat(
                Stream.of(createMembership(ObjectIds.PG_NAMESPACE, ObjectIds.forSchema(SYSTEM_SCHEMA))),
                snapshot.streamViews()
                        .filter(relation -> relation.schema().equals(SYSTEM_SCHEMA))
                        .map(relation -> createMembership(ObjectIds.PG_CLASS, relation.oid())),
                streamStoredViews(snapshot).map(view -> createRuleDependency(view, view.oid(), "i")),
                streamStoredViews(snapshot)
                        .flatMap(view -> Source.listRelationIds(
                                        requireNonNull(view.view()).sources())
                                .stream()
                                .map(ObjectIds::forRelation)
                                .sorted()
                                .map(sourceOid -> createRuleDependency(view, sourceOid, "n"))),
                streamStoredViews(snapshot).flatMap(view -> listKeyDependencies(snapshot, view)),
                snapshot.listDefaults().stream().flatMap(DependencyRows::listDefaultDependencies));
    }

    private static Stream<CatalogRow> listDefaultDependencies(CatalogSnapshot.CatalogDefault entry) {
        return Source.listRelationIds(entry.value().sources()).stream()
                .map(ObjectIds::forRelation)
                .filter(sourceOid -> sourceOid != entry.table().oid())
                .sorted()
                .map(sourceOid ->
                        createDependency(ObjectIds.PG_ATTRDEF, entry.oid(), ObjectIds.PG_CLASS, sourceOid, "n"));
    }

    /** From these, pg_dump defines a view after the primary keys that it needs. */
    private static Stream<CatalogRow> listKeyDependencies(CatalogSnapshot snapshot, CatalogRelation view) {
        return ViewDefinition.findGroupedKeyTables(requireNonNull(view.view()), snapshot.createLookup()).stream()
                .map(tableId -> createDependency(
                        ObjectIds.PG_REWRITE,
                        getRuleOid(view),
                        ObjectIds.PG_CONSTRAINT,
                        ObjectIds.forRelation(tableId) + 1,
                        "n"));
    }

    private static Stream<CatalogRelation> streamStoredViews(CatalogSnapshot snapshot) {
        return snapshot.streamViews().filter(relation -> relation.view() != null);
    }

    private static long getRuleOid(CatalogRelation view) {
        return view.oid() + 1;
    }

    private static CatalogRow createMembership(long classOid, long objectOid) {
        return createDependency(classOid, objectOid, ObjectIds.PG_EXTENSION, ObjectIds.SYSTEM_EXTENSION, "e");
    }

    private static CatalogRow createRuleDependency(CatalogRelation view, long relationOid, String type) {
        return createDependency(ObjectIds.PG_REWRITE, getRuleOid(view), ObjectIds.PG_CLASS, relationOid, type);
    }

    private static CatalogRow createDependency(
            long classOid, long objectOid, long referencedClassOid, long referencedOid, String type) {
        return new CatalogRow()
                .withZeroDefaults()
                .set("classid", classOid)
                .set("objid", objectOid)
                .set("refclassid", referencedClassOid)
                .set("refobjid", referencedOid)
                .set("deptype", type);
    }
}
