package com.sonmar.gateway.session;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.pgwire.PreparedStatements;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.pgwire.SessionStatement.Description;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.Statement;
import java.util.List;
import java.util.function.Supplier;

/** PREPARE. Its statements share their names with those of Parse messages. {@code parser} parses {@code command} again. */
record PrepareStatement(GatewaySession session, Command.Prepare command, String sql, Supplier<Statement> parser)
        implements SessionStatement {
    @Override
    public Description describe(List<DataType> declaredTypes) {
        return new Description(declaredTypes, null);
    }

    @Override
    public StatementResult execute(List<Value> parameters) {
        SessionStatement statement =
                new EvictableStatement(session, sql, command.statement(), createBodyParser(parser));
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

    /** It is static, so that the result does not retain {@code command}. */
    private static Supplier<Statement> createBodyParser(Supplier<Statement> commandParser) {
        return () -> ((Command.Prepare) commandParser.get()).statement();
    }
}
