package com.sonmar.gateway.session;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.TableEntry;
import com.sonmar.pgwire.Client;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.Command;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/** Changes the catalog, and returns only when every gateway's next cut shows the change. No rollback undoes it. */
record CatalogChanges(GatewaySession session) {
    void createTable(BoundStatement.CreateTable create) {
        // The cut's pin keeps the log from being trimmed past the start positions.
        try (PinnedCut cut = session.getCuts().takeFreshCut()) {
            publishChange(getStore().createTable(create.table(), cut.getCut().positions()));
        } catch (SonmarException e) {
            if (e.getState() != SqlState.DUPLICATE_TABLE) {
                throw e;
            }
            publishLatest();
            if (!create.ifNotExists()) {
                throw e;
            }
            session.sendNotice(Client.Severity.NOTICE, e.getState(), e.getMessage() + ", skipping");
            return;
        }
        if (session.getTransaction().isInBlock()) {
            session.sendNotice(
                    Client.Severity.WARNING,
                    SqlState.ACTIVE_SQL_TRANSACTION,
                    "CREATE TABLE takes effect at once; ROLLBACK does not undo it");
        }
    }

    void dropTables(Command.DropTable drop) {
        session.getTransaction().checkWritable("DROP TABLE");
        if (session.getTransaction().isInBlock()) {
            throw SqlState.ACTIVE_SQL_TRANSACTION.toException(
                    "DROP TABLE cannot run inside a transaction block, because ROLLBACK could not undo it");
        }
        Catalog catalog = publishLatest();
        Set<Long> tableIds = new LinkedHashSet<>();
        for (String name : drop.names()) {
            Optional<TableEntry> table = catalog.findTable(name);
            String message = "table \"" + name + "\" does not exist";
            if (table.isPresent()) {
                tableIds.add(table.get().definition().id());
            } else if (drop.ifExists()) {
                session.sendNotice(Client.Severity.NOTICE, SqlState.SUCCESSFUL_COMPLETION, message + ", skipping");
            } else {
                throw new SonmarException(SqlState.UNDEFINED_TABLE, message);
            }
        }
        boolean hasDroppedTable = false;
        for (long tableId : tableIds) {
            try {
                publishChange(getStore().dropTable(tableId));
                hasDroppedTable = true;
            } catch (SonmarException e) {
                if (e.getState() != SqlState.UNDEFINED_TABLE || !drop.ifExists()) {
                    throw hasDroppedTable ? toUnknownOutcome(e) : e;
                }
                publishLatest();
            }
        }
    }

    /** Makes the archive snapshots that are committed so far visible on every gateway. */
    void publishSnapshots() {
        publishChange(getStore().addContentVersion());
    }

    /** Returns the latest catalog, after completing the barrier of a concurrent or crashed change. */
    private Catalog publishLatest() {
        session.getCuts().releaseSharedCut();
        Catalog catalog = getStore().readLatest();
        session.getServices().cutResolver().publish(catalog.getContentVersion());
        return catalog;
    }

    private void publishChange(Catalog catalog) {
        session.getCuts().releaseSharedCut();
        try {
            session.getServices().cutResolver().publish(catalog.getContentVersion());
        } catch (SonmarException e) {
            throw toUnknownOutcome(e);
        }
    }

    private static SonmarException toUnknownOutcome(SonmarException cause) {
        return new SonmarException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "the catalog was changed, but the statement did not finish: " + cause.getMessage(),
                cause);
    }

    private CatalogStore getStore() {
        return session.getServices().catalogStore();
    }
}
