package com.sonmar.gateway.session;

import com.google.common.collect.Streams;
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
import org.jspecify.annotations.Nullable;

/** EXECUTE of a prepared statement. */
record ExecuteStatement(GatewaySession session, Command.Execute command) implements SessionStatement {
    @Override
    public Description describe(List<DataType> declaredTypes) {
        return new Description(declaredTypes, getPrepared().description().columns());
    }

    @Override
    public boolean commitsWriteGroup() {
        return loadStatement(getPrepared()) instanceof SessionStatement statement && statement.commitsWriteGroup();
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
        if (prepared.statement() instanceof SessionStatement statement
                && statement.findRetry() instanceof Retry retry) {
            return ((PlannedStatement) retry.statement())
                    .executeWithArguments(createArgumentQuery(retry.parameterTypes()));
        }
        return switch (loadStatement(prepared)) {
            case null -> new StatementResult.Completion("EXECUTE");
            case PlannedStatement planned
            when !types.isEmpty() -> planned.executeWithArguments(createArgumentQuery(types));
            case SessionStatement other when types.isEmpty() -> other.execute(List.of());
            default ->
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "EXECUTE with arguments is supported only for a query or a write, which \"%s\" is not",
                        command.name());
        };
    }

    private static @Nullable SessionStatement loadStatement(PreparedStatements.Prepared prepared) {
        return prepared.statement() == null ? null : EvictableStatement.unwrapStatement(prepared.statement());
    }

    private PreparedStatements.Prepared getPrepared() {
        return session.getClient().getPreparedStatements().getStatement(command.name());
    }

    private PlannedStatement createArgumentQuery(List<DataType> types) {
        String sql = Streams.zip(command.arguments().stream(), types.stream(), "CAST(%s AS %s)"::formatted)
                .collect(Collectors.joining(", ", "SELECT ", ""));
        return (PlannedStatement)
                EvictableStatement.unwrapStatement(session.parse(sql).getFirst());
    }
}
