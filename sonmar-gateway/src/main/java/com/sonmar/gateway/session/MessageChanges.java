package com.sonmar.gateway.session;

import com.google.common.base.Strings;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.pgwire.SessionStatement;
import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.statement.Statement;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.FromItem.TableReference;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.StatementNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The writes and the destructive DDL of a message, as its syntax shows them before any statement runs. */
final class MessageChanges {
    private final GatewaySession session;
    private final List<Write> writes = new ArrayList<>();
    private final Map<String, DataStatement> preparedStatements = new HashMap<>();

    /** For each name that the message has dropped or renamed so far, the name that its table had before the message. */
    private final Map<String, Optional<String>> initialNames = new HashMap<>();

    private final Set<String> truncatedNames = new HashSet<>();

    /** The tables without a write with a key after their last TRUNCATE. */
    private final Set<String> emptiedNames = new HashSet<>();

    private final Set<String> namesWithDroppedColumn = new HashSet<>();
    private boolean dropsTable;
    private @Nullable String key;
    private boolean isInBlock;
    private boolean hasUncommittedChange;
    private int commitCount;

    /**
     * @param initialTargetName the target's name before the message; null if the message has replaced the table
     * @param isReload whether it has a key and loads a table that the message has truncated
     */
    record Write(
            DataStatement statement,
            String targetName,
            @Nullable String initialTargetName,
            @Nullable String key,
            boolean followsTruncate,
            boolean isReload) {}

    MessageChanges(GatewaySession session, List<Statement> statements) {
        this.session = session;
        key = session.getVariables().getValueIfSet(SessionVariable.IDEMPOTENCY_KEY);
        isInBlock = session.getTransaction().isInBlock();
        statements.forEach(this::recordStatement);
    }

    List<Write> getWrites() {
        return writes;
    }

    boolean hasMultipleCommits() {
        return commitCount > 1;
    }

    boolean hasDestructiveCommand() {
        return dropsTable || !truncatedNames.isEmpty() || !namesWithDroppedColumn.isEmpty();
    }

    boolean destroysOnlyReloadedTables() {
        return !dropsTable && emptiedNames.isEmpty() && namesWithDroppedColumn.isEmpty();
    }

    boolean truncatesTable(String name) {
        return truncatedNames.contains(name);
    }

    /** Returns whether a TRUNCATE removes the rows of {@code write}, which a retry does not store again. */
    boolean removesRowsOf(Write write) {
        return !write.followsTruncate() && truncatesTable(write.targetName());
    }

    boolean dropsColumnOf(String initialName) {
        return namesWithDroppedColumn.contains(initialName);
    }

    private void recordStatement(Statement statement) {
        switch (statement) {
            case Command.SetSetting set when isKeySetting(set.name()) -> key = Strings.emptyToNull(set.value());
            case Command.ResetSetting reset when isKeySetting(reset.name()) -> key = null;
            case Command.ResetAll _ -> key = null;
            case Command.Begin _ -> isInBlock = true;
            case Command.Commit _, Command.Rollback _ -> {
                isInBlock = false;
                hasUncommittedChange = false;
            }
            case Command.Prepare prepare -> preparedStatements.put(prepare.name(), prepare.statement());
            case Command.Execute execute -> findPrepared(execute.name()).ifPresent(this::recordStatement);
            case SchemaCommand command -> recordSchemaCommand(command);
            case DataStatement data when !data.kind().isRead() -> recordWrite(data);
            case DataStatement data
            when data.syntax() instanceof QueryNode query && query.body() instanceof QueryBody.Select select ->
                select.items().forEach(item -> recordSetConfig(item.expression()));
            default -> {}
        }
    }

    private void recordSetConfig(ExpressionNode expression) {
        if (expression instanceof ExpressionNode.FunctionCall call
                && call.name().equals("set_config")
                && call.arguments().size() == 3
                && findLiteralText(call.arguments().getFirst()) instanceof String name
                && isKeySetting(name)) {
            key = Strings.emptyToNull(findLiteralText(call.arguments().get(1)));
        }
    }

    private static @Nullable String findLiteralText(ExpressionNode expression) {
        return expression instanceof ExpressionNode.Literal literal
                ? Objects.toString(literal.value().object(), null)
                : null;
    }

    private void recordWrite(DataStatement statement) {
        countChange();
        if (RetryPlanner.findTarget(statement) instanceof TableReference target) {
            String name = target.name();
            boolean isReload = key != null
                    && truncatedNames.contains(name)
                    && (statement.kind() == DataStatement.Kind.INSERT
                            || statement.kind() == DataStatement.Kind.COPY_FROM);
            if (isReload) {
                emptiedNames.remove(name);
            }
            writes.add(new Write(
                    statement, name, findInitialName(name).orElse(null), key, truncatesTable(name), isReload));
            key = null;
        } else if (statement.syntax() instanceof StatementNode.CreateTableAsNode) {
            key = null;
        }
    }

    private void recordSchemaCommand(SchemaCommand command) {
        countChange();
        switch (command) {
            case SchemaCommand.Truncate truncate -> {
                truncatedNames.addAll(truncate.names());
                emptiedNames.addAll(truncate.names());
            }
            case SchemaCommand.Drop drop
            when drop.kind() == SchemaCommand.RelationKind.TABLE -> {
                dropsTable = true;
                drop.names().forEach(name -> initialNames.put(name, Optional.empty()));
            }
            case SchemaCommand.Alter alter -> alter.actions().forEach(action -> recordAction(alter.name(), action));
            default -> {}
        }
    }

    private void recordAction(String tableName, SchemaCommand.Action action) {
        if (action instanceof SchemaCommand.DropColumn) {
            namesWithDroppedColumn.add(findInitialName(tableName).orElse(tableName));
        } else if (action instanceof SchemaCommand.RenameRelation(String newName)) {
            initialNames.put(newName, findInitialName(tableName));
            initialNames.put(tableName, Optional.empty());
        }
    }

    private void countChange() {
        if (!hasUncommittedChange) {
            commitCount++;
        }
        hasUncommittedChange = isInBlock;
    }

    private Optional<String> findInitialName(String name) {
        return initialNames.getOrDefault(name, Optional.of(name));
    }

    private Optional<DataStatement> findPrepared(String name) {
        if (preparedStatements.get(name) instanceof DataStatement statement) {
            return Optional.of(statement);
        }
        try {
            return session.getClient()
                                            .getPreparedStatements()
                                            .getStatement(name)
                                            .statement()
                                    instanceof SessionStatement prepared
                            && EvictableStatement.unwrapStatement(prepared) instanceof PlannedStatement planned
                    ? Optional.of(planned.getStatement())
                    : Optional.empty();
        } catch (SonmarException e) {
            if (e.getState() != SqlState.INVALID_SQL_STATEMENT_NAME) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private static boolean isKeySetting(String name) {
        return SessionVariable.findByName(name).equals(Optional.of(SessionVariable.IDEMPOTENCY_KEY));
    }
}
