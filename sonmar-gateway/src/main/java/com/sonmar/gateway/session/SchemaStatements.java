package com.sonmar.gateway.session;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.gateway.security.AccountEdits;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.kafka.SourceCatalog;
import com.sonmar.metadata.Catalog;
import com.sonmar.pgwire.Client;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.statement.SourceCommand;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs DDL: as a part of the transaction block, or else as a transaction of its own. */
record SchemaStatements(GatewaySession session) {
    void runCommand(SchemaCommand command) {
        Transaction transaction = startStatement(command.getTag());
        transaction.addSchemaCommand(
                command instanceof SchemaCommand.CreateView view ? view.withTimeZone(session.getTimeZone()) : command,
                this::sendNotice);
        finishStatement();
    }

    /** Returns the command tag. {@code rows} is the bound query of CREATE TABLE AS. */
    String createTable(BoundStatement.CreateTable create, @Nullable PlanNode rows) {
        Transaction transaction = startStatement("CREATE TABLE");
        TableDefinition table = create.table();
        // The cut's pin keeps the log from being trimmed past the start positions.
        try (PinnedCut cut = session.getCuts().takeFreshCut()) {
            transaction.getSchemaChanges().getCatalog(cut).checkNameIsFree(table.name());
            if (rows == null && !transaction.isInBlock()) {
                PendingSchemaChanges.publishChange(
                        session.getServices().cutResolver(),
                        session.getServices()
                                .catalogStore()
                                .createTable(table, cut.getCut().positions()));
                return "CREATE TABLE";
            }
            table = transaction.getSchemaChanges().stageTable(table, cut);
        } catch (SonmarException e) {
            if (e.getState() != SqlState.DUPLICATE_TABLE) {
                throw e;
            }
            // The table may be a concurrent statement's, whose barrier is not written yet.
            session.getServices()
                    .cutResolver()
                    .publish(session.getServices().catalogStore().getCached().getContentVersion());
            if (!create.ifNotExists()) {
                throw e;
            }
            session.sendNotice(Client.Severity.NOTICE, e.getState(), e.getMessage() + ", skipping");
            return rows == null ? "CREATE TABLE" : "CREATE TABLE AS";
        }
        String tag = rows == null
                ? "CREATE TABLE"
                : transaction.addWrite(
                        "SELECT ",
                        new WriteCommand.Insert(table, rows, null),
                        new WriteOptions(
                                session.getTimeZone(), null, session.getUser().name()));
        finishStatement();
        return tag;
    }

    void changeAccounts(AccountStatement statement) {
        commitAlone(
                AccountEdits.getCommandTag(statement),
                () -> session.getServices()
                        .catalogStore()
                        .editCatalog(latest -> new AccountEdits(
                                        new Permissions(session.getUser(), latest),
                                        session.getServices().catalogStore())
                                .createEdits(statement)));
    }

    void changeSource(SourceCommand command) {
        session.getCuts().takeFreshCut().close();
        session.getPermissions().checkSuperuser();
        SourceCatalog sources = session.getServices().sources();
        commitAlone(command.getTag(), () -> switch (command) {
            case SourceCommand.Create create ->
                sources.createSource(create.name(), create.tableName(), create.options());
            case SourceCommand.Alter alter -> sources.alterSource(alter.name(), alter.options());
            case SourceCommand.Drop drop ->
                sources.dropSource(
                        drop.name(),
                        drop.ifExists(),
                        message -> session.sendNotice(Client.Severity.WARNING, SqlState.WARNING, message));
        });
    }

    /** Runs a catalog change that is a transaction of its own, and publishes it to every gateway. */
    private void commitAlone(String tag, Supplier<Catalog> change) {
        if (startStatement(tag).isInBlock()) {
            throw SqlState.ACTIVE_SQL_TRANSACTION.toException(
                    "%s cannot run inside a transaction block, because ROLLBACK could not undo it", tag);
        }
        session.getCuts().releaseSharedCut();
        PendingSchemaChanges.publishChange(session.getServices().cutResolver(), change.get());
    }

    private Transaction startStatement(String statementName) {
        session.getTransaction().checkWritable(statementName);
        session.getTransaction().checkNoBlockCut(statementName);
        session.getTransaction().releaseMessageCut();
        return session.getTransaction();
    }

    private void finishStatement() {
        if (!session.getTransaction().isInBlock()) {
            session.getTransaction().commitSchemaStatement();
        }
    }

    private void sendNotice(String message) {
        session.sendNotice(Client.Severity.NOTICE, SqlState.SUCCESSFUL_COMPLETION, message);
    }
}
