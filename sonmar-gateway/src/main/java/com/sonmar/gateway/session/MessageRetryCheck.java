package com.sonmar.gateway.session;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.union.Cut;
import java.util.List;
import java.util.Optional;

/**
 * Applies the rule of {@link DestructiveRetryGuard} before a message's first statement runs. Its DDL commits statement by statement, so
 * a later refusal could not undo it.
 */
record MessageRetryCheck(GatewaySession session, MessageChanges changes) {
    void checkMessage() {
        if (changes.hasDestructiveCommand() && changes.hasMultipleCommits()) {
            for (MessageChanges.Write write : changes.getWrites()) {
                if (write.key() instanceof String key && write.initialTargetName() instanceof String name) {
                    getCatalog()
                            .findTable(name)
                            .map(TableEntry::definition)
                            .filter(target -> write.isReload() || !restoresTruncatedRows(target, key))
                            .ifPresent(target -> checkWrite(write, target, key));
                }
            }
        }
    }

    /** If an earlier message has truncated {@code target}, a refusal would leave it empty. */
    private boolean restoresTruncatedRows(TableDefinition target, String key) {
        return session.getTransaction().getSchemaChanges().hasCommittedTruncate(target)
                && !session.getServices().writeService().isWriteComplete(target, key);
    }

    private void checkWrite(MessageChanges.Write write, TableDefinition target, String key) {
        SessionServices services = session.getServices();
        Cut firstCut = services.writeService().findRegisteredCut(target, key).orElse(null);
        boolean losesValues = changes.dropsColumnOf(target.name()) || changes.removesRowsOf(write);
        if (firstCut == null) {
            if (losesValues && services.writeService().isWriteComplete(target, key)) {
                throw createError(target, key);
            }
            return;
        }
        Catalog firstCatalog = FirstAttempt.findAttempt(services, getCatalog(), target, key)
                .map(FirstAttempt::catalog)
                .orElseGet(this::getCatalog);
        // A statement that cannot be planned reads a table that the message creates.
        boolean isAccepted = planStatement(write.statement(), firstCatalog)
                .map(MessageRetryCheck::listSourceNames)
                .filter(sourceNames ->
                        sourceNames.isEmpty() ? !losesValues : isReload(sourceNames) && isRetained(firstCut))
                .isPresent();
        if (!isAccepted) {
            throw createError(target, key);
        }
    }

    private SonmarException createError(TableDefinition target, String key) {
        session.getPermissions().checkPrivilege(target, Privilege.WRITE);
        return DestructiveRetryGuard.createError(session.getServices(), target, key);
    }

    /** Returns whether the message only reloads tables, and has no write whose refusal would leave one truncated. */
    private boolean isReload(List<String> sourceNames) {
        return changes.destroysOnlyReloadedTables()
                && sourceNames.stream().noneMatch(changes::truncatesTable)
                && changes.getWrites().stream()
                        .allMatch(write -> write.isReload() || isIndependent(write, sourceNames));
    }

    private boolean isIndependent(MessageChanges.Write write, List<String> sourceNames) {
        return !sourceNames.contains(write.targetName())
                && planStatement(write.statement(), getCatalog())
                        .filter(bound -> (bound instanceof BoundStatement.Insert insert && !mayAdvanceWatermark(insert))
                                || bound instanceof BoundStatement.CopyFrom)
                        .filter(bound -> listSourceNames(bound).stream().noneMatch(sourceNames::contains))
                        .isPresent();
    }

    /** Returns whether {@code insert} may combine the current time with existing rows. */
    private static boolean mayAdvanceWatermark(BoundStatement.Insert insert) {
        return insert.onConflict() instanceof BoundStatement.OnConflict.DoUpdate
                || ((insert.table().isKeyed() || !listSourceNames(insert).isEmpty())
                        && Plans.containsNode(
                                insert.source(),
                                node -> Plans.getExpressions(node).stream()
                                        .anyMatch(FunctionResolver::dependsOnStatement)));
    }

    private boolean isRetained(Cut cut) {
        try {
            session.getServices().cutResolver().resolveRetainedCut(cut).close();
            return true;
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return false;
        }
    }

    private Catalog getCatalog() {
        return session.getCuts().getSharedCut().getCatalog();
    }

    private Optional<BoundStatement> planStatement(DataStatement statement, Catalog catalog) {
        return RetryPlanner.tryPlan(new PlannedStatement(session, statement, "")::planWithCatalog, catalog);
    }

    /** The first scan of an UPDATE or DELETE is that of its target. */
    private static List<String> listSourceNames(BoundStatement bound) {
        List<TableDefinition> tables = switch (bound) {
            case BoundStatement.Insert insert -> Plans.listScannedTables(insert.source());
            case BoundStatement.Update update -> Plans.listScannedTables(update.source());
            case BoundStatement.Delete delete -> Plans.listScannedTables(delete.source());
            default -> List.of();
        };
        return tables.stream()
                .skip(bound instanceof BoundStatement.Insert ? 0 : 1)
                .map(TableDefinition::name)
                .toList();
    }
}
