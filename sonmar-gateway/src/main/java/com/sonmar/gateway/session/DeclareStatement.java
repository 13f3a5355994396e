package com.sonmar.gateway.session;

import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.pgwire.PortalMemory;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.pgwire.SessionStatement.Description;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.statement.Command;
import java.util.List;

/** DECLARE CURSOR, whose parameters are those of {@code query}. */
record DeclareStatement(GatewaySession session, Command.DeclareCursor command, PlannedStatement query, String sql)
        implements SessionStatement {
    @Override
    public Description describe(List<DataType> declaredTypes) {
        return new Description(query.describe(declaredTypes).parameterTypes(), null);
    }

    @Override
    public StatementResult execute(List<Value> parameters) {
        session.checkNotFailed();
        Transaction transaction = session.getTransaction();
        query.setOutlivesTransaction(command.withHold());
        // The statements of one message or pipeline form an implicit transaction block.
        if (!command.withHold() && !session.hasSeveralStatements()) {
            transaction.checkInBlock("DECLARE CURSOR");
        }
        transaction.getCursors().openCursor(command.name(), command.withHold(), () -> startQuery(parameters));
        return new StatementResult.Completion("DECLARE CURSOR");
    }

    /** The stream retains the text, the plan and the parameters until it is closed. */
    private StatementResult.Rows startQuery(List<Value> parameters) {
        StatementResult.Rows rows = (StatementResult.Rows) query.execute(parameters);
        try {
            MemoryReservation memory =
                    PortalMemory.reserveForCursor(StatementMemory.estimateRetainedBytes(sql), parameters);
            return new StatementResult.Rows(rows.columns(), rows.batches().onClose(memory::close), rows.tagFormatter());
        } catch (RuntimeException e) {
            rows.batches().close();
            throw e;
        }
    }
}
