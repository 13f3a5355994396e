package com.sonmar.pgwire;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.Value;
import com.sonmar.pgwire.PreparedStatements.Prepared;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values. The first Execute message starts it, and later ones continue its rows. */
final class Portal implements AutoCloseable {
    private final Prepared prepared;
    private final List<Value> parameters;
    private final Formats resultFormats;
    private final long savepointId;
    private @Nullable RowSender rowSender;
    private boolean started;

    Portal(Prepared prepared, List<Value> parameters, Formats resultFormats, long savepointId) {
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

    /** Returns the parameters for the portal's only execution. */
    List<Value> startExecution(String portalName) {
        if (started) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException("portal \"%s\" cannot be run", portalName);
        }
        started = true;
        return parameters;
    }

    /** Keeps the result set, which must still have the types that the client was told. */
    RowSender openRows(StatementResult.Rows rows, String timeZone) {
        if (!rows.columns().equals(prepared.description().columns())) {
            rows.batches().close();
            throw new ResultTypeChangedException();
        }
        rowSender = new RowSender(rows, resultFormats, timeZone);
        return rowSender;
    }

    @Nullable
    RowSender getRowSender() {
        return rowSender;
    }

    @Override
    public void close() {
        if (rowSender != null) {
            rowSender.close();
        }
    }
}
