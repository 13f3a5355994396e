package com.sonmar.gateway.session;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.Plans;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.syntax.FromItem.TableReference;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.StatementNode;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Plans a retry that the current catalog rejects, as after RENAME COLUMN, with the catalog of its idempotency key's first attempt. */
record RetryPlanner(GatewaySession session) {
    /** Returns nothing unless the session's key is registered for the target of {@code statement}, and {@code planner} succeeds. */
    Optional<BoundStatement> planRetry(
            DataStatement statement, Catalog current, Function<Catalog, BoundStatement> planner) {
        String key = session.getVariables().getValueIfSet(SessionVariable.IDEMPOTENCY_KEY);
        TableReference target = switch (statement.syntax()) {
            case StatementNode.InsertNode insert -> insert.table();
            case StatementNode.UpdateNode update -> update.table();
            case StatementNode.DeleteNode delete -> delete.table();
            case StatementNode.CopyFromNode copy -> copy.table();
            default -> null;
        };
        if (key == null || target == null) {
            return Optional.empty();
        }
        try {
            return current.findTable(target.name())
                    .flatMap(table -> findFirstCatalog(table.definition(), key))
                    .map(planner);
        } catch (SqlException _) {
            return Optional.empty();
        } catch (SonmarException e) {
            if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return Optional.empty();
        }
    }

    static boolean hasAlteredSource(BoundStatement.Insert insert, Catalog current) {
        return Plans.listScannedTables(insert.source()).stream().anyMatch(source -> isAltered(source, current));
    }

    /** Returns whether {@code current} lacks the table of {@code planned}, or has it in another layout. */
    static boolean isAltered(TableDefinition planned, Catalog current) {
        return current.findTable(planned.id())
                .filter(entry -> entry.definition().hasSameLayout(planned))
                .isEmpty();
    }

    /** The target keeps its current {@code truncateVersion}, which decides whether the retry stores its rows again. */
    private Optional<Catalog> findFirstCatalog(TableDefinition target, String key) {
        SessionServices services = session.getServices();
        return services.writeService()
                .findPlannedCatalogVersion(target, key)
                .map(services.catalogStore()::getVersion)
                .flatMap(first -> first.findTable(target.id())
                        .map(entry -> replaceTruncateVersion(first, entry, target.truncateVersion())));
    }

    private static Catalog replaceTruncateVersion(Catalog catalog, TableEntry entry, long truncateVersion) {
        TableEntry replaced = new TableEntry(
                entry.definition().withTruncateVersion(truncateVersion),
                entry.startPositions(),
                entry.archive(),
                entry.tieringPaused());
        return catalog.withEdits(
                catalog.getVersion(), catalog.getContentVersion(), List.of(CatalogEdit.forTable(replaced)));
    }
}
