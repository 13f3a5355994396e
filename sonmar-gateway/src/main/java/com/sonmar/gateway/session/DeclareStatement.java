package com.sonmar.gateway.session;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.pgwire.SessionStatement.Description;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.statement.Command;
import java.util.List;

/** DECLARE CURSOR, whose parameters are those of {@code query}. */
record DeclareStatement(GatewaySession session, Command.DeclareCursor command, PlannedStatement query)
        implements SessionStatement {
    @Override
    public Description describe(List<DataType> declaredTypes) {
        return new Description(query.describe(declaredTypes).parameterTypes(), null);
    }

    @Override
    public boolean canJoinWriteGroup() {
        return false;
    }

    @Override
    public StatementResult execute(List<Value> parameters) {
        session.checkNotFailed();
        Transaction transaction = session.getTransaction();
        if (!command.withHold()) {
            transaction.checkInBlock("DECLARE CURSOR");
        } else if (transaction.isRepeatableRead()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "WITH HOLD is not supported in a REPEATABLE READ transaction");
        }
        transaction.getCursors().openCursor(command.name(), command.withHold(), () ->
                (StatementResult.Rows) query.execute(parameters));
        return new StatementResult.Completion("DECLARE CURSOR");
    }
}
