package com.sonmar.gateway.session;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.pgwire.PreparedStatements;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.pgwire.SessionStatement.Description;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.statement.Command;
import java.util.List;

/** PREPARE. Its statements share their names with those of Parse messages. */
record PrepareStatement(GatewaySession session, Command.Prepare command, String sql) implements SessionStatement {
    @Override
    public Description describe(List<DataType> declaredTypes) {
        return new Description(declaredTypes, null);
    }

    @Override
    public boolean canJoinWriteGroup() {
        return false;
    }

    @Override
    public StatementResult execute(List<Value> parameters) {
        SessionStatement statement = new PlannedStatement(session, command.statement(), sql);
        Description description = statement.describe(command.parameterTypes());
        session.getClient()
                .getPreparedStatements()
                .addStatement(
                        command.name(),
                        new PreparedStatements.Prepared(
                                sql,
                                statement,
                                description,
                                description.parameterTypes().stream()
                                        .map(TypeOids::getOid)
                                        .toList()));
        return new StatementResult.Completion("PREPARE");
    }
}
