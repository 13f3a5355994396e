package com.sonmar.gateway.session;

import com.sonmar.archive.maintenance.MaintenanceClient;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryOptions;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.gateway.session.SessionCuts.Lease;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.union.Cut;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** The {@code CALL sonmar.*} procedures, whose arguments are text. */
record Procedures(GatewaySession session) {
    /** The procedures that a table's ADMIN may call. All others need a superuser. */
    static final Set<String> TABLE_PROCEDURES =
            Set.of("sonmar.tier", "sonmar.compact", "sonmar.expire", "sonmar.pause_tiering", "sonmar.resume_tiering");

    void callProcedure(BoundStatement.Call call, List<Value> values) {
        switch (call.procedure()) {
            case "sonmar.save_cut" -> {
                // sonmar.current_cut() must name the cut that the session's queries read.
                try (Lease lease = session.acquireReadCut(
                        session.getVariables().getValueIfSet(SessionVariable.CUT),
                        () -> new Lease(session.getCuts().getSharedCut(), false))) {
                    List<String> arguments = evaluateArguments(call, values, 2, lease.pinnedCut());
                    new SavedCuts(session).saveCut(arguments.getFirst(), arguments.getLast());
                }
            }
            case "sonmar.drop_cut" -> new SavedCuts(session).dropCut(evaluateName(call, values));
            case "sonmar.backup" -> {
                if (!call.arguments().isEmpty()) {
                    throw toUndefinedProcedure(call);
                }
                session.getServices().maintenanceClient().backUpCluster();
            }
            default -> callTableProcedure(call, values);
        }
    }

    private void callTableProcedure(BoundStatement.Call call, List<Value> values) {
        CatalogStore store = session.getServices().catalogStore();
        MaintenanceClient maintenance = session.getServices().maintenanceClient();
        BiConsumer<Long, Cut> procedure = switch (call.procedure()) {
            case "sonmar.tier" -> this::tierTable;
            case "sonmar.compact" ->
                (tableId, _) -> {
                    maintenance.compact(tableId);
                    publishSnapshots();
                };
            case "sonmar.expire" -> (tableId, _) -> maintenance.expire(tableId);
            case "sonmar.pause_tiering" -> (tableId, _) -> store.setTieringPaused(tableId, true);
            case "sonmar.resume_tiering" -> (tableId, _) -> store.setTieringPaused(tableId, false);
            default -> throw toUndefinedProcedure(call);
        };
        String name = evaluateName(call, values);
        Cut cut;
        long tableId;
        // The pin ends before the procedure starts, or it would keep sonmar.expire from expiring this version.
        try (PinnedCut pinnedCut = session.getCuts().takeFreshCut()) {
            cut = pinnedCut.getCut();
            TableDefinition table = getTable(
                            session.getTransaction().getSchemaChanges().getCatalog(pinnedCut), name)
                    .definition();
            if (pinnedCut
                    .getCatalog()
                    .findTable(table.id())
                    .filter(committed -> committed.definition().equals(table))
                    .isEmpty()) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "%s takes effect at once, so it is not supported while this transaction has created or altered table \"%s\"; COMMIT first",
                        call.procedure(), table.name());
            }
            session.getPermissions().checkPrivilege(table, Privilege.ADMIN);
            tableId = table.id();
        }
        procedure.accept(tableId, cut);
    }

    private void tierTable(long tableId, Cut cut) {
        TableEntry table = session.getServices().catalogStore().readLatest().getTable(tableId);
        if (table.tieringPaused()) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException(
                    "tiering of table \"%s\" is paused; call sonmar.resume_tiering first",
                    table.definition().name());
        }
        session.getServices().maintenanceClient().tier(tableId, cut.positions());
        publishSnapshots();
    }

    /** Makes the archive snapshots that are committed so far visible on every gateway. */
    private void publishSnapshots() {
        PendingSchemaChanges.publishChange(
                session.getServices().cutResolver(),
                session.getServices().catalogStore().addContentVersion());
    }

    /** {@code name} is not quoted, and may start with a schema. */
    private TableEntry getTable(Catalog catalog, String name) {
        int end = name.indexOf('.');
        RelationName qualified = end < 0
                ? new RelationName(null, name)
                : catalog.hasRelation(name)
                        ? catalog.splitName(name)
                        : new RelationName(name.substring(0, end), name.substring(end + 1));
        return catalog.getTable(session.getSearchPath().resolveName(qualified, catalog));
    }

    private String evaluateName(BoundStatement.Call call, List<Value> values) {
        return evaluateArguments(call, values, 1, session.getCuts().getSharedCut())
                .getFirst();
    }

    private List<String> evaluateArguments(
            BoundStatement.Call call, List<Value> values, int expectedCount, PinnedCut cut) {
        List<DataType> types = call.arguments().stream().map(Expression::type).toList();
        if (types.size() != expectedCount
                || !types.stream().map(DataType::kind).allMatch(Set.of(TypeKind.TEXT, TypeKind.VARCHAR)::contains)) {
            throw toUndefinedProcedure(call);
        }
        PlanNode plan = Plans.bindParameters(new PlanNode.Values(types, List.of(call.arguments())), values);
        List<Batch> batches = session.getServices()
                .queryRunner()
                .run(plan, cut, new QueryOptions(session.getUser().name(), session.getTimeZone(), false))
                .readAll();
        return Batch.concatenate(types, batches).columns().stream()
                .map(column -> {
                    Object argument = column.getObject(0);
                    if (argument == null) {
                        throw SqlState.NULL_VALUE_NOT_ALLOWED.toException(
                                "the arguments of %s must not be NULL", call.procedure());
                    }
                    return argument.toString();
                })
                .toList();
    }

    private static SonmarException toUndefinedProcedure(BoundStatement.Call call) {
        return SqlState.UNDEFINED_FUNCTION.toException(
                "procedure %s(%s) does not exist",
                call.procedure(),
                call.arguments().stream()
                        .map(argument -> argument.type().toString())
                        .collect(Collectors.joining(", ")));
    }
}
