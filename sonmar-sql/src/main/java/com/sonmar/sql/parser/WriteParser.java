package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.MergeAction;
import com.sonmar.sql.syntax.Alias;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.RowConstructor;
import com.sonmar.sql.syntax.FromItem;
import com.sonmar.sql.syntax.FromItem.TableReference;
import com.sonmar.sql.syntax.Identifier;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.QueryNode.CommonTable;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.StatementNode;
import com.sonmar.sql.syntax.StatementNode.Assignment;
import com.sonmar.sql.syntax.StatementNode.ConflictClause;
import com.sonmar.sql.syntax.StatementNode.CopyFromNode;
import com.sonmar.sql.syntax.StatementNode.CopyToNode;
import com.sonmar.sql.syntax.StatementNode.DeleteNode;
import com.sonmar.sql.syntax.StatementNode.InsertNode;
import com.sonmar.sql.syntax.StatementNode.MergeClause;
import com.sonmar.sql.syntax.StatementNode.MergeNode;
import com.sonmar.sql.syntax.StatementNode.Option;
import com.sonmar.sql.syntax.StatementNode.UpdateNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses INSERT, UPDATE, DELETE, MERGE and COPY after their first keyword. */
final class WriteParser {
    private static final Set<String> LEGACY_COPY_OPTIONS = Set.of("delimiter", "null", "quote", "escape", "encoding");

    private final TokenStream tokens;
    private final QueryParser queries;
    private final ExpressionParser expressions;

    WriteParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
        expressions = queries.getExpressionParser();
    }

    InsertNode parseInsert(List<CommonTable> commonTables) {
        tokens.expect("into");
        TableReference table = queries.parseTableName();
        if (tokens.accept("as")) {
            table = parseAlias(table);
        }
        List<Identifier> columns = tokens.parseOptionalIdentifierList();
        tokens.refuse("overriding", "OVERRIDING");
        QueryNode source = columns.isEmpty() && tokens.acceptSequence("default", "values")
                ? QueryNode.of(new QueryBody.ValuesList(table.offset(), List.of(List.of())))
                : queries.parseQuery(queries.parseCommonTables());
        ConflictClause onConflict = tokens.isAt("on") ? parseConflictClause() : null;
        return new InsertNode(commonTables, table, columns, source, onConflict);
    }

    private ConflictClause parseConflictClause() {
        int offset = tokens.next().start();
        tokens.expect("conflict");
        tokens.refuse("on", "ON CONFLICT ON CONSTRAINT");
        List<Identifier> target = tokens.parseOptionalIdentifierList();
        tokens.refuse("where", "an index predicate in ON CONFLICT");
        tokens.expect("do");
        if (tokens.accept("nothing")) {
            return new ConflictClause(offset, target, List.of(), null);
        }
        tokens.expect("update");
        if (target.isEmpty()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    offset,
                    "ON CONFLICT DO UPDATE requires inference specification or constraint name");
        }
        return new ConflictClause(offset, target, parseAssignments(), expressions.parseOptionalClause("where"));
    }

    UpdateNode parseUpdate(List<CommonTable> commonTables) {
        TableReference table = parseTarget();
        List<Assignment> assignments = parseAssignments();
        return new UpdateNode(commonTables, table, assignments, queries.parseFromItems("from"), parseRowFilter());
    }

    DeleteNode parseDelete(List<CommonTable> commonTables) {
        tokens.expect("from");
        TableReference table = parseTarget();
        return new DeleteNode(commonTables, table, queries.parseFromItems("using"), parseRowFilter());
    }

    MergeNode parseMerge(List<CommonTable> commonTables) {
        int offset = tokens.getOffset();
        if (commonTables.stream().anyMatch(CommonTable::recursive)) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, offset, "WITH RECURSIVE is not supported for MERGE statement");
        }
        tokens.expect("into");
        TableReference table = parseTarget();
        tokens.expect("using");
        FromItem source = queries.parseFromItem();
        tokens.expect("on");
        FromItem.JoinedTable join = new FromItem.JoinedTable(
                offset, JoinType.RIGHT, table, source, expressions.parseExpression(), List.of(), false);
        List<MergeClause> clauses = new ArrayList<>();
        Set<Boolean> exhaustedKinds = new HashSet<>();
        do {
            int clauseOffset = tokens.getOffset();
            MergeClause clause = parseMergeClause();
            if (exhaustedKinds.contains(clause.isMatched())) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        clauseOffset,
                        "unreachable WHEN clause specified after unconditional WHEN clause");
            }
            if (clause.condition() == null) {
                exhaustedKinds.add(clause.isMatched());
            }
            clauses.add(clause);
        } while (tokens.isAt("when"));
        tokens.refuse("returning", "RETURNING in MERGE");
        return new MergeNode(commonTables, table, join, clauses);
    }

    private MergeClause parseMergeClause() {
        tokens.expect("when");
        boolean isMatched = !tokens.accept("not");
        tokens.expect("matched");
        tokens.refuse("by", "WHEN NOT MATCHED BY SOURCE or BY TARGET");
        ExpressionNode condition = expressions.parseOptionalClause("and");
        tokens.expect("then");
        if (tokens.acceptSequence("do", "nothing")) {
            return new MergeClause(isMatched, condition, null, List.of(), List.of(), List.of());
        }
        if (isMatched && tokens.accept("delete")) {
            return new MergeClause(true, condition, MergeAction.DELETE, List.of(), List.of(), List.of());
        }
        if (isMatched) {
            tokens.expect("update");
            return new MergeClause(true, condition, MergeAction.UPDATE, parseAssignments(), List.of(), List.of());
        }
        tokens.expect("insert");
        List<Identifier> columns = tokens.parseOptionalIdentifierList();
        tokens.refuse("overriding", "OVERRIDING");
        boolean usesDefaults = columns.isEmpty() && tokens.accept("default");
        tokens.expect("values");
        List<ExpressionNode> values =
                usesDefaults ? List.of() : tokens.parseParenthesizedList(expressions::parseExpression);
        return new MergeClause(false, condition, MergeAction.INSERT, List.of(), columns, values);
    }

    private @Nullable ExpressionNode parseRowFilter() {
        if (tokens.acceptSequence("where", "current", "of")) {
            throw tokens.createUnsupportedError("WHERE CURRENT OF");
        }
        return expressions.parseOptionalClause("where");
    }

    private TableReference parseTarget() {
        tokens.accept("only");
        TableReference table = queries.parseTableName();
        return tokens.accept("as") || (tokens.peek().isIdentifier() && !tokens.isAt("set")) ? parseAlias(table) : table;
    }

    private TableReference parseAlias(TableReference table) {
        Identifier name = tokens.parseIdentifier();
        return new TableReference(
                table.offset(), table.schema(), table.name(), new Alias(name.offset(), name.name(), List.of()));
    }

    private List<Assignment> parseAssignments() {
        tokens.expect("set");
        List<Assignment> assignments = new ArrayList<>();
        do {
            if (tokens.isAt("(")) {
                assignments.addAll(parseRowAssignment());
            } else {
                Identifier column = tokens.parseIdentifier();
                tokens.refuse("[", "assignment to a subscript");
                tokens.expect("=");
                assignments.add(new Assignment(column, expressions.parseExpression()));
            }
        } while (tokens.accept(","));
        return assignments;
    }

    private List<Assignment> parseRowAssignment() {
        List<Identifier> columns = tokens.parseParenthesizedList(tokens::parseIdentifier);
        tokens.expect("=");
        ExpressionNode source = expressions.parseExpression();
        if (!(source instanceof RowConstructor row)) {
            throw SqlException.forUnsupported(source.offset(), "a multiple-column source other than a row constructor");
        }
        if (row.fields().size() != columns.size()) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR, row.offset(), "number of columns does not match number of values");
        }
        return IntStream.range(0, columns.size())
                .mapToObj(
                        index -> new Assignment(columns.get(index), row.fields().get(index)))
                .toList();
    }

    StatementNode parseCopy() {
        if (tokens.isAt("(")) {
            QueryNode query = queries.parseParenthesizedQuery();
            tokens.expect("to");
            return new CopyToNode(query, parseCopyEndpointAndOptions());
        }
        tokens.refuse("binary", "COPY BINARY (write the option FORMAT binary instead)");
        TableReference table = queries.parseTableName();
        List<Identifier> columns = tokens.parseOptionalIdentifierList();
        if (tokens.accept("to")) {
            return new CopyToNode(
                    QueryNode.of(QueryParser.selectColumns(table, columns)), parseCopyEndpointAndOptions());
        }
        tokens.expect("from");
        List<Option> options = parseCopyEndpointAndOptions();
        tokens.refuse("where", "COPY ... WHERE");
        return new CopyFromNode(table, columns, options);
    }

    private List<Option> parseCopyEndpointAndOptions() {
        if (tokens.peek().kind() == Token.Kind.STRING || tokens.isAt("program")) {
            throw tokens.createUnsupportedError("COPY with a server-side file or program (use psql's \\copy)");
        }
        if (!tokens.accept("stdin")) {
            tokens.expect("stdout");
        }
        tokens.accept("with");
        if (tokens.isAt("(")) {
            return tokens.parseParenthesizedList(this::parseCopyOption);
        }
        List<Option> options = new ArrayList<>();
        while (!tokens.isAtStatementEnd() && !tokens.isAt("where")) {
            options.add(parseLegacyCopyOption());
        }
        return options;
    }

    private Option parseCopyOption() {
        int offset = tokens.getOffset();
        String name = tokens.parseLabel();
        if (name.startsWith("force_")) {
            throw SqlException.forUnsupported(offset, "the COPY option " + name);
        }
        return new Option(offset, name, tokens.isAt(",") || tokens.isAt(")") ? "true" : tokens.parseOptionValue());
    }

    private Option parseLegacyCopyOption() {
        int offset = tokens.getOffset();
        tokens.refuse("force", "the COPY option FORCE");
        if (tokens.isAt("csv") || tokens.isAt("binary")) {
            return new Option(offset, "format", tokens.next().text());
        }
        if (tokens.isAt("header") || tokens.isAt("freeze")) {
            return new Option(offset, tokens.next().text(), "true");
        }
        if (!tokens.peek().isKeywordIn(LEGACY_COPY_OPTIONS)) {
            throw tokens.createSyntaxError();
        }
        String name = tokens.next().text();
        tokens.accept("as");
        return new Option(offset, name, tokens.expectKind(Token.Kind.STRING).text());
    }
}
