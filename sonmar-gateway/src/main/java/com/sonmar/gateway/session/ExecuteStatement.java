package com.sonmar.gateway.session;

import com.google.common.collect.Streams;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.pgwire.PreparedStatements;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.pgwire.SessionStatement.Description;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.statement.Command;
import java.util.List;
import java.util.stream.Collectors;

/** EXECUTE of a prepared statement. */
record ExecuteStatement(GatewaySession session, Command.Execute command) implements SessionStatement {
    @Override
    public Description describe(List<DataType> declaredTypes) {
        return new Description(declaredTypes, getPrepared().description().columns());
    }

    /** Its arguments are evaluated by a query, which must see the earlier writes. */
    @Override
    public boolean canJoinWriteGroup() {
        PreparedStatements.Prepared prepared = getPrepared();
        List<DataType> types = prepared.description().parameterTypes();
        return prepared.statement() instanceof PlannedStatement write
                && write.canJoinWriteGroup()
                && (types.isEmpty()
                        || types.size() != command.arguments().size()
                        || !createArgumentQuery(types).readsBufferedWrites());
    }

    @Override
    public boolean readsCopyData() {
        return getPrepared().statement() instanceof PlannedStatement write && write.readsCopyData();
    }

    @Override
    public StatementResult execute(List<Value> parameters) {
        session.checkNotFailed();
        PreparedStatements.Prepared prepared = getPrepared();
        List<DataType> types = prepared.description().parameterTypes();
        if (types.size() != command.arguments().size()) {
            throw SqlState.SYNTAX_ERROR.toException(
                    "prepared statement \"%s\" expects %d parameters, but got %d",
                    command.name(), types.size(), command.arguments().size());
        }
        return prepared.statement() == null
                ? new StatementResult.Completion("EXECUTE")
                : prepared.statement().execute(types.isEmpty() ? List.of() : evaluateArguments(types));
    }

    private PreparedStatements.Prepared getPrepared() {
        return session.getClient().getPreparedStatements().getStatement(command.name());
    }

    private PlannedStatement createArgumentQuery(List<DataType> types) {
        String sql = Streams.zip(command.arguments().stream(), types.stream(), "CAST(%s AS %s)"::formatted)
                .collect(Collectors.joining(", ", "SELECT ", ""));
        return (PlannedStatement) session.parse(sql).getFirst();
    }

    private List<Value> evaluateArguments(List<DataType> types) {
        Batch row = Batch.concatenate(
                types,
                ((StatementResult.Rows) createArgumentQuery(types).execute(List.of()))
                        .batches()
                        .readAll());
        return Streams.zip(
                        types.stream(), row.columns().stream(), (type, column) -> new Value(type, column.getObject(0)))
                .toList();
    }
}
