package com.sonmar.gateway.session;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.parser.SqlParser;
import java.lang.ref.SoftReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The only statement of a large text, which a Parse message may keep for as long as the connection lives. It reserves
 * memory for each use. Between uses the garbage collector may drop its syntax tree and plan, which are then rebuilt.
 */
final class LargeStatement implements SessionStatement {
    private final GatewaySession session;
    private final String sql;
    private final boolean isSetting;
    private SoftReference<SessionStatement> cachedStatement;
    private @Nullable List<DataType> parameterTypes;

    LargeStatement(GatewaySession session, String sql, SessionStatement statement) {
        this.session = session;
        this.sql = sql;
        isSetting = statement.isSetting();
        cachedStatement = new SoftReference<>(statement);
    }

    /** Returns the statement that {@code statement} stands for, which the caller does not keep. */
    static SessionStatement unwrapStatement(SessionStatement statement) {
        return statement instanceof LargeStatement large ? large.loadStatement() : statement;
    }

    @Override
    public Description describe(List<DataType> declaredTypes) {
        Description description = loadStatement().describe(declaredTypes);
        parameterTypes = description.parameterTypes();
        return description;
    }

    @Override
    public boolean canJoinWriteGroup() {
        return loadStatement().canJoinWriteGroup();
    }

    @Override
    public StatementResult execute(List<Value> parameters) {
        return loadStatement().execute(parameters);
    }

    @Override
    public boolean isSetting() {
        return isSetting;
    }

    @Override
    public boolean readsCopyData() {
        return loadStatement().readsCopyData();
    }

    private SessionStatement loadStatement() {
        session.reserveStatementMemory(sql);
        SessionStatement statement = cachedStatement.get();
        if (statement == null) {
            statement = session.createStatement(SqlParser.parse(sql).getFirst(), sql);
            if (parameterTypes != null) {
                statement.describe(parameterTypes);
            }
            cachedStatement = new SoftReference<>(statement);
        }
        return statement;
    }
}
