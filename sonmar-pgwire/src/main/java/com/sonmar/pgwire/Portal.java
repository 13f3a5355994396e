package com.sonmar.pgwire;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.Value;
import com.sonmar.pgwire.PreparedStatements.Prepared;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values. The first Execute message starts it, and later ones continue its rows. */
final class Portal implements AutoCloseable {
    private final PortalMemory memory;
    private final Formats resultFormats;
    private final long savepointId;
    private Prepared prepared;
    private List<Value> parameters;
    private @Nullable RowSender rowSender;
    private boolean started;

    Portal(Prepared prepared, List<Value> parameters, Formats resultFormats, long savepointId, PortalMemory memory) {
        this.memory = memory;
        this.savepointId = savepointId;
        this.prepared = prepared;
        this.parameters = parameters;
        this.resultFormats = resultFormats;
    }

    Prepared getPrepared() {
        return prepared;
    }

    /** Returns the {@linkplain Session#getSavepointId innermost savepoint} when the portal was opened. */
    long getSavepointId() {
        return savepointId;
    }

    Formats getResultFormats() {
        return resultFormats;
    }

    List<Value> getParameters() {
        return parameters;
    }

    boolean hasQueuedReservation() {
        return memory.hasQueuedReservation();
    }

    /** Returns the statement for the portal's only execution, or null for an empty query. */
    @Nullable
    SessionStatement startExecution(String portalName) {
        if (started) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException("portal \"%s\" cannot be run", portalName);
        }
        started = prepared.statement() != null;
        return prepared.statement();
    }

    /** Drops the statement and its parameters unless rows remain, since a portal stays open until its transaction ends. */
    void endExecution() {
        if (rowSender == null || rowSender.isClosed()) {
            String sql = prepared.sql();
            prepared = new Prepared(
                    sql.substring(0, Math.min(sql.length(), SessionActivity.MAX_QUERY_LENGTH)),
                    null,
                    prepared.description(),
                    prepared.parameterOids());
            parameters = List.of();
            memory.close();
        } else {
            markIdle();
        }
    }

    /** Call it when the portal stays open for as long as its client chooses. */
    void markIdle() {
        memory.markIdle();
    }

    boolean trySuspend() {
        return memory.trySuspend();
    }

    /** Keeps the result set, which must still have the types that the client was told. */
    RowSender openRows(StatementResult.Rows rows, String timeZone) {
        if (!rows.columns().equals(prepared.description().columns())) {
            rows.batches().close();
            throw new ResultTypeChangedException();
        }
        rowSender = new RowSender(rows, resultFormats, timeZone);
        if (rows.isChange()) {
            // Its rows may be encoded only after the commit.
            rowSender.checkFormats();
        }
        return rowSender;
    }

    @Nullable
    RowSender getRowSender() {
        return rowSender;
    }

    @Override
    public void close() {
        memory.close();
        if (rowSender != null) {
            rowSender.close();
        }
    }
}
