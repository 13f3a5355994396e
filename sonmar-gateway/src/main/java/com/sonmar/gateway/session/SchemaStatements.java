package com.sonmar.gateway.session;

import com.google.common.collect.Maps;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.Privilege;
import com.sonmar.gateway.schema.CommandResolver;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.gateway.schema.SchemaChange;
import com.sonmar.gateway.schema.TemporaryRelations;
import com.sonmar.kafka.SourceCatalog;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import com.sonmar.pgwire.Client;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.statement.SourceCommand;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Adds DDL to the session's transaction. */
record SchemaStatements(GatewaySession session) {
    StatementResult runCommand(SchemaCommand command) {
        CommandResolver resolver = createResolver();
        SchemaCommand resolved;
        try {
            resolved = resolver.resolveCommand(command);
        } catch (SonmarException e) {
            throw new CommittedKeys(session, resolver.catalog()).explainError(null, e);
        }
        return addChange(command.getTag(), new SchemaChange.RunCommand(resolved));
    }

    StatementResult changeAccounts(AccountStatement statement) {
        if (statement instanceof AccountStatement.SetRoleSetting set && set.setting() != null) {
            session.getVariables().checkRoleSetting(set.setting(), set.value());
        }
        return addChange(
                statement.getTag(),
                new SchemaChange.ChangeAccounts(createResolver().resolveStatement(statement), session.getTimeZone()));
    }

    /** Returns the table as later statements see it, or null if IF NOT EXISTS has skipped it. The caller adds its rows, if any. */
    @Nullable
    TableDefinition createTable(BoundStatement.CreateTable create) {
        Transaction transaction = session.getTransaction();
        TableDefinition table = create.table();
        boolean hasRows = create.query() != null;
        Catalog catalog =
                transaction.getSchemaChanges().getCatalog(session.getCuts().getSharedCut());
        boolean exists = catalog.hasRelation(table.name());
        if (!session.getSearchPath().isTemporaryRelation(table.name())) {
            session.getPermissions().checkSchemaPrivilege(catalog.getSchemaOf(table.name()), Privilege.CREATE);
        }
        // A reservation costs a catalog version, and only later statements and rows need it.
        long id = !exists && (hasRows || transaction.mayContinue())
                ? session.getServices().catalogStore().reserveTableId()
                : 0;
        table = table.withIdentity(id, table.name());
        String tagWithoutWrite = exists && findWritableTable(table.name()).isEmpty() ? "CREATE TABLE AS" : null;
        bufferChange(
                hasRows ? tagWithoutWrite : "CREATE TABLE",
                new SchemaChange.CreateTable(
                        table,
                        create.ifNotExists(),
                        Map.copyOf(Maps.transformValues(
                                create.defaults(), sql -> new ColumnDefault(sql, session.getTimeZone())))),
                SqlState.DUPLICATE_TABLE);
        return exists ? null : table;
    }

    /** Returns the table that a skipped CREATE TABLE AS has found, if the role may write to it. */
    Optional<TableDefinition> findWritableTable(String name) {
        return session.getTransaction()
                .getSchemaChanges()
                .getCatalog(session.getCuts().getSharedCut())
                .findTable(name)
                .map(TableEntry::definition)
                .filter(table -> session.getPermissions().hasPrivilege(table.id(), Privilege.WRITE));
    }

    /** A source has state outside the catalog, so its change is a transaction of its own. */
    void changeSource(SourceCommand command) {
        session.getCuts().takeFreshCut().close();
        session.getPermissions().checkSuperuser();
        session.getTransaction().checkWritable(command.getTag());
        if (session.getTransaction().isInBlock()) {
            throw SqlState.ACTIVE_SQL_TRANSACTION.toException(
                    "%s cannot run inside a transaction block, because ROLLBACK could not undo it", command.getTag());
        }
        SourceCatalog sources = session.getServices().sources();
        Catalog catalog = switch (command) {
            case SourceCommand.Create create ->
                sources.createSource(create.name(), resolveSourceTable(create.tableName()), create.options());
            case SourceCommand.Alter alter -> sources.alterSource(alter.name(), alter.options());
            case SourceCommand.Drop drop ->
                sources.dropSource(
                        drop.name(),
                        drop.ifExists(),
                        message -> session.sendNotice(Client.Severity.WARNING, SqlState.WARNING, message));
        };
        PendingSchemaChanges.publishChange(session.getServices().cutResolver(), catalog);
    }

    /** A source would keep a temporary table from being dropped. */
    private String resolveSourceTable(String encodedName) {
        String name = createResolver().resolveName(encodedName, false);
        if (session.getSearchPath().isTemporaryRelation(name)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "a Kafka source cannot load the temporary table \"%s\"", name);
        }
        return name;
    }

    private CommandResolver createResolver() {
        Catalog catalog = session.getTransaction()
                .getSchemaChanges()
                .getCatalog(session.getCuts().getSharedCut());
        return new CommandResolver(session.getSearchPath(), catalog, session.getTimeZone());
    }

    private StatementResult addChange(String tag, SchemaChange change) {
        session.getTransaction().checkWritable(tag);
        bufferChange(tag, change, SqlState.SUCCESSFUL_COMPLETION);
        return new StatementResult.Completion(tag, true);
    }

    private void bufferChange(@Nullable String tag, SchemaChange change, SqlState noticeState) {
        Transaction transaction = session.getTransaction();
        Catalog catalog =
                transaction.getSchemaChanges().getCatalog(session.getCuts().getSharedCut());
        if (TemporaryRelations.isCreatedBy(change, session.getSearchPath())) {
            session.getClient().checkKeepsSession("a temporary relation");
            session.getTemporarySchema().markUsed();
        }
        try {
            transaction.addSchemaChange(
                    tag,
                    change,
                    new PendingSchemaChanges.Author(session.getUser(), session.getSearchPath()),
                    message -> session.sendNotice(Client.Severity.NOTICE, noticeState, message));
        } catch (SonmarException e) {
            throw new CommittedKeys(session, catalog).explainError(change, e);
        }
    }
}
