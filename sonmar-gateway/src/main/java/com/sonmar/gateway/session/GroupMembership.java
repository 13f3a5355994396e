package com.sonmar.gateway.session;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.Plans;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.metadata.Catalog;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.CatalogMap;
import com.sonmar.sql.statement.SchemaCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Decides whether DDL, or a statement after it, can join the session's write group, so that its failure discards the group. Otherwise
 * the group is committed first. The statement is checked before that, so an invalid one discards the group in either case.
 */
record GroupMembership(GatewaySession session) {
    /** Each statement replays the steps. */
    private static final int MAX_STEP_COUNT = 256;

    /** With the largest value of one more step, a commit still fits into a metadata transaction. */
    private static final int MAX_EDIT_BYTES = 192 << 10;

    boolean admitsCommand(SchemaCommand command) {
        Transaction transaction = session.getTransaction();
        List<String> emptiedNames = switch (command) {
            case SchemaCommand.Truncate truncate -> truncate.names();
            case SchemaCommand.Drop drop -> drop.names();
            default -> List.of();
        };
        Catalog catalog = getSchemaChanges().getCatalog(session.getCuts().getSharedCut());
        boolean emptiesWrittenTable = emptiedNames.stream()
                .flatMap(name -> catalog.findTable(name).stream())
                .anyMatch(table -> transaction.hasWrites(table.definition().id()));
        if (hasCapacity() && !emptiesWrittenTable) {
            return true;
        }
        transaction.checkFollowingCommand(new SchemaStatements(session).bindCommand(command));
        return false;
    }

    /** A new table appears with its rows, so its query cannot wait for the commit of the group. */
    boolean admitsTable(BoundStatement.CreateTable create) {
        return hasCapacity() && (create.query() == null || readsOnlyCommittedTables(create.query()));
    }

    /** A write can read a table that the group has truncated, but not one whose columns it has changed. */
    boolean admitsWrite(BoundStatement write) {
        List<TableDefinition> tables = new ArrayList<>();
        switch (write) {
            case BoundStatement.Insert insert -> {
                tables.addAll(Plans.listScannedTables(insert.source()));
                if (mayRestoreRows(insert.table()) && tables.stream().anyMatch(this::hasNewLayout)) {
                    return false;
                }
                if (insert.onConflict() != null) {
                    tables.add(insert.table());
                }
            }
            case BoundStatement.Update update -> tables.addAll(Plans.listScannedTables(update.source()));
            case BoundStatement.Delete delete -> tables.addAll(Plans.listScannedTables(delete.source()));
            default -> {}
        }
        return tables.stream().noneMatch(session.getTransaction()::changesColumns);
    }

    /** A rerun at the query's cut must give the same rows, so nothing that it reads may depend on the group. */
    boolean admitsQuery(BoundStatement.Query query, Function<Catalog, BoundStatement> planner) {
        return readsOnlyCommittedTables(query)
                && RetryPlanner.tryPlan(
                                planner, session.getCuts().getSharedCut().getCatalog())
                        .filter(query::equals)
                        .isPresent();
    }

    private boolean readsOnlyCommittedTables(BoundStatement.Query query) {
        return !session.getServices().systemTables().isReadBy(query.plan())
                && query.parameters().sessionValues().stream().noneMatch(CatalogMap.class::isInstance)
                && Plans.listScannedTables(query.plan()).stream()
                        .noneMatch(table -> session.getTransaction().hasWrites(table.id()) || hasNewLayout(table));
    }

    private boolean hasNewLayout(TableDefinition table) {
        return getSchemaChanges().findFirstLayoutChange(Set.of(table.id())) >= 0;
    }

    /** A retry that reads a truncated table is refused in the group, which would leave {@code target} empty. */
    private boolean mayRestoreRows(TableDefinition target) {
        return session.getVariables().getValueIfSet(SessionVariable.IDEMPOTENCY_KEY) != null
                && getSchemaChanges().hasCommittedTruncate(target);
    }

    /** Returns whether the group can take a further step of DDL. All steps must precede its deferred writes, and none may prevent a reload. */
    private boolean hasCapacity() {
        return !session.getTransaction().hasDeferredWrites()
                && !session.getTransaction().restoresTruncatedRows()
                && !session.blocksOtherWrites()
                && getSchemaChanges().getStepCount() < MAX_STEP_COUNT
                && getSchemaChanges().estimateEditBytes(session.getCuts().getSharedCut()) < MAX_EDIT_BYTES;
    }

    private PendingSchemaChanges getSchemaChanges() {
        return session.getTransaction().getSchemaChanges();
    }
}
