package com.sonmar.gateway.session;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.pgwire.StatementResult;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.Statement;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A statement that a Parse message or PREPARE may keep for as long as the connection lives. If its text is large, it reserves
 * memory for each use. Between uses the garbage collector may drop its syntax tree and plan, which are then rebuilt.
 */
final class EvictableStatement implements SessionStatement {
    private final GatewaySession session;
    private final String sql;
    private final Supplier<Statement> parser;
    private final boolean rollsBackToSavepoint;
    private final boolean writesParameters;
    private SoftReference<SessionStatement> cachedStatement;
    private @Nullable Preparation preparation;

    /** What {@link #describe} has determined, which a rebuilt statement must not take from the session's later state. */
    private record Preparation(
            List<DataType> declaredTypes, List<DataType> parameterTypes, String timeZone, long contentVersion) {}

    /** {@code parser} parses {@code syntax} from {@code sql} again, and must not retain it. */
    EvictableStatement(GatewaySession session, String sql, Statement syntax, Supplier<Statement> parser) {
        SessionStatement statement = session.createStatement(syntax, sql, parser);
        this.parser = parser;
        this.session = session;
        this.sql = sql;
        rollsBackToSavepoint = statement.rollsBackToSavepoint();
        writesParameters = syntax instanceof DataStatement data && !data.kind().isRead() && data.parameterCount() > 0;
        cachedStatement = new SoftReference<>(statement);
    }

    /** Returns the statement that {@code statement} stands for, which the caller does not keep. */
    static SessionStatement unwrapStatement(SessionStatement statement) {
        return statement instanceof EvictableStatement evictable ? evictable.loadStatement() : statement;
    }

    @Override
    public Description describe(List<DataType> declaredTypes) {
        Description description = loadStatement().describe(declaredTypes);
        preparation = new Preparation(
                declaredTypes,
                description.parameterTypes(),
                session.getTimeZone(),
                writesParameters
                        ? session.getServices().catalogStore().getCached().getContentVersion()
                        : 0);
        return description;
    }

    @Override
    public @Nullable Retry findRetry() {
        return preparation != null && writesParameters && loadStatement() instanceof PlannedStatement planned
                ? planned.createRetry(preparation.declaredTypes(), preparation.contentVersion())
                : null;
    }

    @Override
    public boolean commitsWriteGroup() {
        return loadStatement().commitsWriteGroup();
    }

    @Override
    public StatementResult execute(List<Value> parameters) {
        return loadStatement().execute(parameters);
    }

    @Override
    public boolean rollsBackToSavepoint() {
        return rollsBackToSavepoint;
    }

    private SessionStatement loadStatement() {
        session.reserveStatementMemory(sql);
        SessionStatement statement = cachedStatement.get();
        if (statement == null) {
            statement = session.createStatement(parser.get(), sql, parser);
            if (preparation != null
                    && (statement instanceof DeclareStatement declare ? declare.query() : statement)
                            instanceof PlannedStatement planned) {
                planned.restoreDescription(preparation.parameterTypes(), preparation.timeZone());
            }
            cachedStatement = new SoftReference<>(statement);
        }
        return statement;
    }
}
