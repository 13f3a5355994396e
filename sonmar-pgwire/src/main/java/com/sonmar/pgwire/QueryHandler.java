package com.sonmar.pgwire;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.sonmar.common.error.AfterCommit;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.pgwire.PreparedStatements.Prepared;
import com.sonmar.pgwire.SessionStatement.Description;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Handles the messages of the simple and the extended query protocol.
 *
 * <p>From the first completion tag of a write group, all output is held. If the group is not acknowledged, the held
 * output is dropped, so the client sees the error at the group's first statement and none of the group as complete.
 * Only before a result set, COPY or Flush, or beyond a limit, are tags sent ahead of the commit, as PostgreSQL always does.
 */
final class QueryHandler implements AutoCloseable {
    private static final int MAX_PORTAL_COUNT = 256;
    private static final int MAX_HELD_OUTPUT_BYTES = 4 << 20;

    private final Session session;
    private final PreparedStatements statements;
    private final MessageWriter writer;
    private final ConnectionCanceler cancellation;
    private final ActivityTracker activity;
    private final Map<String, Portal> portals = new HashMap<>();
    /** The statements whose ParseComplete is in the held output. */
    private final List<String> heldStatementNames = new ArrayList<>();

    /** The memory of the Bind message that is being served, until its portal takes it. */
    private PortalMemory bindMemory = new PortalMemory();

    private @Nullable Portal executingPortal;

    QueryHandler(
            Session session,
            PreparedStatements statements,
            MessageWriter writer,
            ConnectionCanceler cancellation,
            ActivityTracker activity) {
        this.activity = activity;
        this.session = session;
        this.statements = statements;
        this.writer = writer;
        this.cancellation = cancellation;
    }

    void runSimpleQuery(MessageBody body) {
        String sql = body.readString();
        body.requireEnd();
        if (sql.length() > MessageMemory.MAX_UNRESERVED_BYTES) {
            // It may have a PREPARE statement.
            sql = PreparedTexts.internText(sql);
        }
        activity.startQuery(sql);
        statements.removeStatement("");
        closePortal("");
        List<SessionStatement> parsed = session.parse(sql);
        if (parsed.isEmpty()) {
            writer.writeEmptyMessage('I');
        }
        for (int index = 0; index < parsed.size(); index++) {
            cancellation.throwIfCanceled();
            cancellation.startOperation(session.getStatementTimeout());
            boolean isLast = index == parsed.size() - 1;
            if (executeStatement(parsed.get(index), List.of(), isLast) instanceof StatementResult.Rows rows) {
                try (RowSender sender = new RowSender(rows, Formats.TEXT, session.getTimeZone())) {
                    settleWriteGroup(rows, isLast, () -> {
                        writer.writeRowDescription(rows.columns(), Formats.TEXT);
                        sender.sendRows(writer, cancellation, Long.MAX_VALUE);
                    });
                }
            }
        }
        commitWriteGroup();
    }

    void parseStatement(MessageBody body) {
        String name = body.readString();
        String sql = name.isEmpty() ? body.readString() : PreparedTexts.internText(body.readString());
        List<Integer> oids = new ArrayList<>();
        for (int remaining = body.readUnsignedShort(); remaining > 0; remaining--) {
            oids.add(body.readInt());
        }
        body.requireEnd();
        if (name.isEmpty()) {
            statements.removeStatement(name);
        }
        List<SessionStatement> parsed = session.parse(sql);
        if (parsed.size() > 1) {
            throw SqlState.SYNTAX_ERROR.toException("cannot insert multiple commands into a prepared statement");
        }
        List<DataType> declaredTypes =
                oids.stream().map(BindParameters::getDeclaredType).toList();
        SessionStatement statement = parsed.isEmpty() ? null : parsed.getFirst();
        Description description =
                statement == null ? new Description(declaredTypes, null) : statement.describe(declaredTypes);
        statements.addStatement(
                name,
                new Prepared(
                        sql, statement, description, BindParameters.resolveOids(oids, description.parameterTypes())));
        if (writer.isHoldingOutput() && !name.isEmpty()) {
            heldStatementNames.add(name);
        }
        writer.writeEmptyMessage('1');
    }

    /** Waits until the parameters of a Bind message of {@code byteCount} fit, unless others may be waiting for this session. */
    void admitLargeBind(int byteCount, boolean isUnnamedPortal, BooleanSupplier isRead) {
        if (isUnnamedPortal) {
            closePortal("");
        }
        if (portals.values().stream().noneMatch(Portal::hasQueuedReservation)) {
            bindMemory.waitForBytes(byteCount, session.blocksOtherWrites(), isRead);
        }
    }

    /** See {@link Session#onOutputFlush}. */
    boolean onOutputFlush() {
        boolean isSessionSuspended = session.onOutputFlush();
        return (executingPortal == null || executingPortal.trySuspend()) && isSessionSuspended;
    }

    void bindPortal(MessageBody body) {
        String portalName = body.readString();
        String statementName = body.readString();
        Prepared described = statements.bindStatement(statementName);
        Formats parameterFormats = Formats.read(body);
        Prepared prepared = BindParameters.resolveRetry(described, parameterFormats);
        List<Value> parameters = BindParameters.readValues(
                body, parameterFormats, prepared.description().parameterTypes(), session.getTimeZone());
        Formats resultFormats = Formats.read(body);
        body.requireEnd();
        List<ResultColumn> columns = prepared.description().columns();
        if (columns != null) {
            resultFormats.requireValueCount(columns.size(), "result columns");
        }
        if (portalName.isEmpty()) {
            closePortal(portalName);
        }
        if (portals.size() >= MAX_PORTAL_COUNT) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a session can have at most %d open portals", MAX_PORTAL_COUNT);
        }
        if (portals.containsKey(portalName)) {
            throw SqlState.DUPLICATE_CURSOR.toException("portal \"%s\" already exists", portalName);
        }
        long byteCount = PortalMemory.estimateBytes(parameters) + PortalMemory.estimateTextBytes(portalName);
        if (statements.shareReservation(statementName) instanceof MemoryReservation reservation) {
            bindMemory.addReservation(reservation);
        } else if (!portalName.isEmpty()) {
            byteCount += PortalMemory.estimateTextBytes(prepared.sql());
        }
        if (!portalName.isEmpty() || byteCount > MessageMemory.MAX_UNRESERVED_BYTES) {
            bindMemory.reserveTotal(byteCount);
        }
        portals.put(portalName, new Portal(prepared, parameters, resultFormats, session.getSavepointId(), bindMemory));
        bindMemory = new PortalMemory();
        writer.writeEmptyMessage('2');
    }

    void describeTarget(MessageBody body) {
        boolean isPortal = readIsPortal(body);
        String name = body.readString();
        List<ResultColumn> cursorColumns = isPortal && !portals.containsKey(name)
                ? session.findCursorColumns(name).orElse(null)
                : null;
        if (cursorColumns != null) {
            writer.writeRowDescription(cursorColumns, Formats.TEXT);
        } else if (isPortal) {
            Portal portal = getPortal(name);
            describeColumns(portal.getPrepared(), portal.getResultFormats());
        } else {
            Prepared prepared = statements.getStatement(name);
            writer.writeParameterDescription(prepared.parameterOids());
            describeColumns(prepared, Formats.TEXT);
        }
    }

    /** {@code isLast} is true if Sync is known to follow. */
    void executePortal(MessageBody body, boolean isLast) {
        String name = body.readString();
        int maxRows = body.readInt();
        body.requireEnd();
        Portal portal = getPortal(name);
        if (portal.getRowSender() != null) {
            session.checkNotFailed();
        }
        executingPortal = portal;
        try {
            runPortal(name, portal, maxRows, isLast);
            portal.endExecution();
        } catch (RuntimeException | StackOverflowError e) {
            // Its client discards the rows of a failed Execute, so another one would skip them.
            closePortal(name);
            throw e;
        } finally {
            executingPortal = null;
        }
    }

    private void runPortal(String name, Portal portal, int maxRows, boolean isLast) {
        RowSender sender = portal.getRowSender();
        SessionStatement statement = sender == null ? portal.startExecution(name) : null;
        if (sender == null && statement == null) {
            writer.writeEmptyMessage('I');
            return;
        }
        activity.startQuery(portal.getPrepared().sql());
        long maxRowCount = maxRows > 0 ? maxRows : Long.MAX_VALUE;
        if (sender != null) {
            reportWriteGroup();
            sender.sendRows(writer, cancellation, maxRowCount);
        } else if (executeStatement(requireNonNull(statement), portal.getParameters(), isLast)
                instanceof StatementResult.Rows rows) {
            RowSender openedSender = portal.openRows(rows, session.getTimeZone());
            settleWriteGroup(rows, isLast, () -> openedSender.sendRows(writer, cancellation, maxRowCount));
        }
    }

    void closeTarget(MessageBody body) {
        boolean isPortal = readIsPortal(body);
        String name = body.readString();
        if (isPortal) {
            closePortal(name);
        } else {
            statements.removeStatement(name);
        }
        writer.writeEmptyMessage('3');
    }

    /** Stops holding output, because the client must receive it before the commit. */
    void reportWriteGroup() {
        if (session.hasWriteGroup()) {
            session.reportWriteGroup();
        }
        releaseHeldOutput();
    }

    void commitWriteGroup() {
        if (session.hasWriteGroup()) {
            List<String> tags = session.commitWriteGroup();
            runAfterCommit(() -> writer.replaceHeldTags(tags));
        }
        releaseHeldOutput();
    }

    /** Ends a simple query or a pipeline. Portals outlive it only inside a transaction block. */
    void endImplicitTransaction() {
        session.endImplicitTransaction();
        statements.trimUnnamedStatement();
        if (session.getTransactionStatus() == TransactionStatus.IDLE) {
            closePortals();
        }
        portals.values().forEach(Portal::markIdle);
    }

    /** Undoes all that an error invalidates, before the error is sent. */
    void abort(SonmarException error) {
        bindMemory.close();
        writer.discardHeldOutput();
        heldStatementNames.forEach(statements::removeStatement);
        heldStatementNames.clear();
        closePortalsSince(session.getSavepointId());
        session.abort(error);
    }

    @Override
    public void close() {
        bindMemory.close();
        statements.removeAll();
        closePortals();
    }

    /** Executes a statement, and writes its completion unless it has a result set. */
    private StatementResult executeStatement(SessionStatement statement, List<Value> parameters, boolean isLast) {
        if (session.hasWriteGroup()) {
            if (statement.commitsWriteGroup()) {
                commitWriteGroup();
            } else if (writer.getBufferedBytes() > MAX_HELD_OUTPUT_BYTES) {
                reportWriteGroup();
                writer.flush();
            }
        }
        boolean wasInBlock = session.getTransactionStatus() != TransactionStatus.IDLE;
        session.setMoreStatements(!isLast);
        StatementResult result = statement.execute(parameters);
        // BEGIN, COMMIT and ROLLBACK end a write group.
        if (!session.hasWriteGroup()) {
            reportWriteGroup();
        }
        if (result instanceof StatementResult.Completion(String tag, boolean isChange)) {
            if (isChange && session.hasWriteGroup()) {
                writer.holdCommandComplete(tag);
            } else {
                writer.writeCommandComplete(tag);
            }
        }
        if (wasInBlock && session.getTransactionStatus() == TransactionStatus.IDLE) {
            closePortals();
        } else if (statement.rollsBackToSavepoint()) {
            closePortalsSince(session.getSavepointId());
        }
        return result;
    }

    /** A write that ends its group commits before its rows are sent, so that a conflict can still change them. */
    private void settleWriteGroup(StatementResult.Rows rows, boolean isLast, Runnable sendRows) {
        if (rows.isChange() && isLast && session.hasWriteGroup()) {
            commitWriteGroup();
            // A cancellation would now report a committed write as failed.
            cancellation.endOperation();
            runAfterCommit(sendRows);
        } else {
            reportWriteGroup();
            sendRows.run();
        }
    }

    private static void runAfterCommit(Runnable acknowledgement) {
        try {
            acknowledgement.run();
        } catch (ConnectionLostException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            throw AfterCommit.toError(e);
        }
    }

    private void releaseHeldOutput() {
        writer.releaseHeldOutput();
        heldStatementNames.clear();
    }

    private void describeColumns(Prepared prepared, Formats formats) {
        List<ResultColumn> columns = prepared.description().columns();
        if (columns == null) {
            writer.writeEmptyMessage('n');
        } else {
            writer.writeRowDescription(columns, formats);
        }
    }

    private static boolean readIsPortal(MessageBody body) {
        char kind = body.readByte();
        if (kind != 'P' && kind != 'S') {
            throw SqlState.PROTOCOL_VIOLATION.toException("invalid Describe or Close subtype 0x%02X", (int) kind);
        }
        return kind == 'P';
    }

    private Portal getPortal(String name) {
        Portal portal = portals.get(name);
        if (portal == null) {
            throw SqlState.INVALID_CURSOR_NAME.toException("portal \"%s\" does not exist", name);
        }
        return portal;
    }

    private void closePortal(String name) {
        Portal portal = portals.remove(name);
        if (portal != null) {
            portal.close();
        }
    }

    private void closePortals() {
        closePortalsSince(0);
    }

    private void closePortalsSince(long savepointId) {
        List.copyOf(Maps.filterValues(portals, portal -> portal.getSavepointId() >= savepointId)
                        .keySet())
                .forEach(this::closePortal);
    }
}
