package com.sonmar.sql.syntax;

import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.MergeAction;
import com.sonmar.sql.syntax.FromItem.TableReference;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The syntax tree of a statement that needs planning. An empty column list means all columns. */
public sealed interface StatementNode
        permits QueryNode,
                StatementNode.InsertNode,
                StatementNode.UpdateNode,
                StatementNode.DeleteNode,
                StatementNode.MergeNode,
                StatementNode.ReturningNode,
                StatementNode.CreateTableNode,
                StatementNode.CreateTableAsNode,
                StatementNode.CopyFromNode,
                StatementNode.CopyToNode,
                StatementNode.CallNode,
                StatementNode.ExplainNode,
                StatementNode.UnparsedQuery {
    record InsertNode(
            List<QueryNode.CommonTable> commonTables,
            TableReference table,
            List<Identifier> columns,
            QueryNode source,
            @Nullable ConflictClause onConflict)
            implements StatementNode {}

    record UpdateNode(
            List<QueryNode.CommonTable> commonTables,
            TableReference table,
            List<Assignment> assignments,
            List<FromItem> from,
            @Nullable ExpressionNode where)
            implements StatementNode {}

    record DeleteNode(
            List<QueryNode.CommonTable> commonTables,
            TableReference table,
            List<FromItem> using,
            @Nullable ExpressionNode where)
            implements StatementNode {}

    /** The left side of {@code join} is {@code table}, and every row of its right side is kept. */
    record MergeNode(
            List<QueryNode.CommonTable> commonTables,
            TableReference table,
            FromItem.JoinedTable join,
            List<MergeClause> clauses)
            implements StatementNode {}

    /** One WHEN clause. {@code action} is null for DO NOTHING. An UPDATE has {@code assignments}; an INSERT has {@code columns} and {@code values}. */
    record MergeClause(
            boolean isMatched,
            @Nullable ExpressionNode condition,
            @Nullable MergeAction action,
            List<Assignment> assignments,
            List<Identifier> columns,
            List<ExpressionNode> values) {}

    /** {@code write} is an INSERT, UPDATE or DELETE. */
    record ReturningNode(StatementNode write, List<QueryBody.SelectItem> items) implements StatementNode {}

    /** {@code primaryKey} is empty if none is declared. {@code defaults} has the text of each DEFAULT, by column name. */
    record CreateTableNode(
            String name,
            boolean ifNotExists,
            List<ColumnDefinition> columns,
            List<Identifier> primaryKey,
            List<Option> options,
            Map<String, String> defaults)
            implements StatementNode {
        public CreateTableNode(
                String name,
                boolean ifNotExists,
                List<ColumnDefinition> columns,
                List<Identifier> primaryKey,
                List<Option> options) {
            this(name, ifNotExists, columns, primaryKey, options, Map.of());
        }
    }

    /** {@code columnNames} replace the first labels of {@code query}. */
    record CreateTableAsNode(
            String name,
            boolean ifNotExists,
            List<Identifier> columnNames,
            List<Option> options,
            QueryNode query,
            boolean withData)
            implements StatementNode {}

    record CopyFromNode(TableReference table, List<Identifier> columns, List<Option> options)
            implements StatementNode {}

    record CopyToNode(QueryNode query, List<Option> options) implements StatementNode {}

    record ExplainNode(QueryNode query, boolean analyzes) implements StatementNode {}

    record CallNode(ExpressionNode.FunctionCall call) implements StatementNode {}

    /** {@code assignments} is empty for DO NOTHING. */
    record ConflictClause(
            int offset,
            List<Identifier> target,
            List<Assignment> assignments,
            @Nullable ExpressionNode where) {}

    record Assignment(Identifier column, ExpressionNode value) {}

    record ColumnDefinition(Identifier name, DataType type, boolean notNull) {}

    /** An option of CREATE TABLE or COPY; one without a value has the value {@code true}. */
    record Option(int offset, String name, String value) {}

    /** A valid query whose shape is known, so that it has to be parsed only if no plan is cached. */
    record UnparsedQuery(String text) implements StatementNode {}
}
