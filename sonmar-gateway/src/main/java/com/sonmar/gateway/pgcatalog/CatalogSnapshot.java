package com.sonmar.gateway.pgcatalog;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.sonmar.archive.Archive;
import com.sonmar.archive.SnapshotTotals;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.security.Privilege;
import com.sonmar.gateway.schema.CatalogLookup;
import com.sonmar.gateway.security.AccountTables;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.system.SystemContext;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import com.sonmar.sql.binder.ViewDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects that one statement sees. Statistics are those of the archive, so they lag by the tiering interval. */
record CatalogSnapshot(SystemContext context, SystemTables systemTables, Archive archive) {
    static final String OWNER_NAME = User.ADMIN.name();
    private static final int MAX_CONCURRENT_READS = 16;

    Stream<CatalogRelation> streamRelations() {
        return CatalogRelation.listRelations(context.getCatalog(), systemTables).stream();
    }

    Stream<CatalogRelation> streamTables() {
        return streamRelations().filter(CatalogRelation::isTable);
    }

    Stream<CatalogRelation> streamKeyedTables() {
        return streamRelations().filter(CatalogRelation::isKeyed);
    }

    /** A system table counts as a view. */
    Stream<CatalogRelation> streamViews() {
        return streamRelations().filter(relation -> !relation.isTable());
    }

    /** Returns null for a system table. */
    @Nullable
    String formatViewDefinition(CatalogRelation relation) {
        return relation.view() == null
                ? null
                : ViewDefinition.formatQuery(relation.view(), new CatalogLookup(context.getCatalog(), systemTables));
    }

    Stream<Account> streamUsers() {
        return AccountTables.listUsers(context.getCatalog()).stream();
    }

    /** Returns {@code statistic} of each table's snapshot, by OID. */
    Map<Long, Long> readStatistics(Function<SnapshotTotals, Long> statistic) {
        Catalog catalog = context.getCut().getCatalog();
        return catalog.getTables().stream()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_READS,
                        table -> Map.entry(
                                ObjectIds.forRelation(table.definition().id()),
                                archive.loadSnapshot(table)
                                        .findTotals()
                                        .map(statistic)
                                        .orElse(0L))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** A user's privileges on a relation, under PostgreSQL's names. */
    record Grant(Account user, CatalogRelation relation, List<String> privileges) {}

    Stream<Grant> streamGrants() {
        Catalog catalog = context.getCatalog();
        List<Account> users = streamUsers().toList();
        return streamRelations()
                .flatMap(relation -> users.stream()
                        .map(user -> new Grant(
                                user,
                                relation,
                                listPrivileges(new Permissions(new User(user.id(), user.name()), catalog), relation))))
                .filter(grant -> !grant.privileges().isEmpty());
    }

    private static List<String> listPrivileges(Permissions permissions, CatalogRelation relation) {
        TableEntry table = relation.table();
        if (table == null) {
            return relation.view() == null
                            || canRead(permissions, relation.view().id())
                    ? List.of("SELECT")
                    : List.of();
        }
        return Arrays.stream(Privilege.values())
                .filter(privilege -> permissions.hasPrivilege(table.definition(), privilege))
                .flatMap(privilege -> switch (privilege) {
                    case READ -> Stream.of("SELECT");
                    case WRITE -> Stream.of("INSERT", "UPDATE", "DELETE");
                    case ADMIN -> Stream.of("TRUNCATE");
                })
                .toList();
    }

    /** A view needs the privilege of every table that it reads. */
    private static boolean canRead(Permissions permissions, long relationId) {
        Catalog catalog = permissions.catalog();
        Traverser<Long> sources = Traverser.forGraph(id -> catalog.findView(id).stream()
                .flatMap(view -> view.sources().values().stream())
                .map(CatalogObject.Source::relationId)
                .toList());
        return Streams.stream(sources.breadthFirst(relationId))
                .flatMap(id -> catalog.findTable(id).stream())
                .allMatch(table -> permissions.hasPrivilege(table.definition(), Privilege.READ));
    }
}
