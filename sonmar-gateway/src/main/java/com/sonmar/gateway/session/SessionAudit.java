package com.sonmar.gateway.session;

import com.google.common.collect.MapMaker;
import com.google.common.collect.Streams;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.MergeAction;
import com.sonmar.functions.format.TextFormat;
import com.sonmar.gateway.audit.AuditEvent;
import com.sonmar.gateway.audit.AuditLog;
import com.sonmar.gateway.security.User;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.statement.SourceCommand;
import com.sonmar.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reports one session's statements to the {@link AuditLog}, each once its transaction has ended. */
final class SessionAudit {
    private final AuditLog log;
    private final Supplier<User> currentUser;
    private final IntSupplier processId;

    /** By identity, the own text of each statement of a message with several. */
    private final Map<Statement, String> textsByStatement;

    private final List<PendingEvent> pendingEvents = new ArrayList<>();
    private long lastSavepointId;

    /** {@code savepointId} is that of the last savepoint before the statement. */
    private record PendingEvent(AuditEvent event, long savepointId) {}

    SessionAudit(AuditLog log, Supplier<User> currentUser, IntSupplier processId) {
        this.log = log;
        this.currentUser = currentUser;
        this.processId = processId;
        textsByStatement = log.isEnabled() ? new MapMaker().weakKeys().makeMap() : Map.of();
    }

    /** Call it for a message {@code sql} with several {@code statements}. */
    void registerMessage(String sql, List<Statement> statements) {
        if (log.isEnabled()) {
            Streams.forEachPair(
                    statements.stream(), SqlParser.formatStatements(sql, false).stream(), textsByStatement::put);
        }
    }

    /** Call it when {@code statement}, which is in the message {@code sql}, has run as {@code bound}. */
    void recordStatement(Statement statement, BoundStatement bound, String sql, List<Value> parameters) {
        if (!log.isEnabled() || !(findKind(bound) instanceof AuditEvent.Kind kind)) {
            return;
        }
        String text = String.join(
                "; ",
                SqlParser.formatStatements(
                        textsByStatement.getOrDefault(statement, sql), hasSecret(bound, statement, sql)));
        AuditEvent event = createEvent(
                kind,
                AuditEvent.SUCCESS,
                parameters.isEmpty()
                        ? text
                        : text + " -- "
                                + parameters.stream()
                                        .map(new TextFormat("UTC")::format)
                                        .toList());
        if (bound instanceof SourceCommand || bound instanceof BoundStatement.Call) {
            log.recordEvent(event);
        } else {
            pendingEvents.add(new PendingEvent(event, lastSavepointId));
        }
    }

    void recordFailure(SonmarException error, String sql) {
        if (error.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
            endStatements(0, error.getState().getCode());
        } else if (error.getState() == SqlState.INSUFFICIENT_PRIVILEGE && log.isEnabled()) {
            log.recordEvent(createEvent(
                    AuditEvent.Kind.DENIAL, error.getState().getCode(), StatementRedactor.redactSecrets(sql)));
        }
    }

    /** IDs ascend from 1. */
    void recordSavepoint(long savepointId) {
        lastSavepointId = savepointId;
    }

    /** Reports the statements since the savepoint {@code savepointId}, or for 0 all of them. */
    void endStatements(long savepointId, String outcome) {
        if (!pendingEvents.isEmpty()) {
            pendingEvents.stream()
                    .filter(pending -> pending.savepointId() >= savepointId)
                    .forEach(pending -> log.recordEvent(pending.event().withOutcome(outcome)));
            pendingEvents.removeIf(pending -> pending.savepointId() >= savepointId);
        }
    }

    private AuditEvent createEvent(AuditEvent.Kind kind, String outcome, String detail) {
        User user = currentUser.get();
        return new AuditEvent(kind, user.name(), user.getCurrentName(), processId.getAsInt(), outcome, detail);
    }

    /** The statement of a PREPARE is logged with its whole message, whose other statements may have passwords. */
    private boolean hasSecret(BoundStatement bound, Statement statement, String sql) {
        return bound instanceof SourceCommand
                || bound instanceof Command.ChangeAccounts(AccountStatement.CreateRole _)
                || bound instanceof Command.ChangeAccounts(AccountStatement.AlterRole _)
                || (!textsByStatement.containsKey(statement)
                        && SqlParser.formatStatements(sql, true).size() > 1);
    }

    private static AuditEvent.@Nullable Kind findKind(BoundStatement bound) {
        return switch (bound) {
            case BoundStatement.Delete _, SchemaCommand.Truncate _ -> AuditEvent.Kind.ERASURE;
            case BoundStatement.Update update when !update.table().isKeyed() -> AuditEvent.Kind.ERASURE;
            case BoundStatement.CreateTable _, SchemaCommand _, SourceCommand _, Command.ChangeAccounts _ ->
                AuditEvent.Kind.DDL;
            case BoundStatement.Merge merge
            when merge.actions().contains(MergeAction.DELETE)
                    || (!merge.table().isKeyed() && merge.actions().contains(MergeAction.UPDATE)) ->
                AuditEvent.Kind.ERASURE;
            case BoundStatement.Call _ -> AuditEvent.Kind.CALL;
            default -> null;
        };
    }
}
