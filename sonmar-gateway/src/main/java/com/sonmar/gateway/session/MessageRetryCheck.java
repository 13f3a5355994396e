package com.sonmar.gateway.session;

import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.statement.SourceCommand;
import com.sonmar.sql.statement.Statement;
import java.util.List;

/**
 * Refuses the retry of a message that would first commit a removal without an idempotency key, and only then find that a later
 * transaction of it is a duplicate. A pipeline's later statements are not known in advance.
 */
final class MessageRetryCheck {
    private MessageRetryCheck() {}

    static void checkStatements(GatewaySession session, List<Statement> statements) {
        String key = session.getVariables().getValueIfSet(SessionVariable.IDEMPOTENCY_KEY);
        boolean hasKey = session.getTransaction().findFirstKey().isPresent();
        boolean removesRows = false;
        boolean followsRemoval = false;
        for (Statement statement : statements) {
            if (endsTransaction(statement)) {
                followsRemoval |= removesRows && !hasKey && !(statement instanceof Command.Rollback);
                removesRows = false;
                hasKey = false;
            } else if (statement instanceof Command.SetSetting set
                    && set.name().equalsIgnoreCase(SessionVariable.IDEMPOTENCY_KEY.getSqlName())) {
                key = set.value();
            } else if (statement instanceof DataStatement write && !write.kind().isRead()) {
                removesRows |= write.kind() == DataStatement.Kind.UPDATE
                        || write.kind() == DataStatement.Kind.DELETE
                        || write.kind() == DataStatement.Kind.MERGE;
                if (key != null && !key.isEmpty()) {
                    if (followsRemoval
                            && new CommittedKeys(
                                            session,
                                            session.getCuts().getSharedCut().getCatalog())
                                    .isCommitted(key, write)) {
                        throw RetryHistory.createRetryError(
                                key, "this message would first repeat another transaction that removes rows");
                    }
                    hasKey = true;
                    key = null;
                }
            } else {
                removesRows |= statement instanceof SchemaCommand.Truncate
                        || statement instanceof SchemaCommand.Drop
                        || statement instanceof SchemaCommand.DropSchema;
            }
        }
    }

    private static boolean endsTransaction(Statement statement) {
        return statement instanceof Command.Commit
                || statement instanceof Command.Rollback
                || statement instanceof SourceCommand
                || (statement instanceof DataStatement data && data.kind() == DataStatement.Kind.CALL);
    }
}
