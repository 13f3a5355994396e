package com.sonmar.sql.parser;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.Command;
import com.sonmar.sql.statement.DataStatement;
import com.sonmar.sql.statement.DataStatement.Kind;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.statement.Statement;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.FromItem;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.StatementNode;
import com.sonmar.sql.syntax.StatementNode.CallNode;
import com.sonmar.sql.syntax.StatementNode.CopyFromNode;
import com.sonmar.sql.syntax.StatementNode.CopyToNode;
import com.sonmar.sql.syntax.StatementNode.CreateTableNode;
import com.sonmar.sql.syntax.StatementNode.DeleteNode;
import com.sonmar.sql.syntax.StatementNode.InsertNode;
import com.sonmar.sql.syntax.StatementNode.UpdateNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses PostgreSQL 15's dialect. Malformed SQL is SQLSTATE 42601, and valid SQL that is not implemented is 0A000. */
public final class SqlParser {
    private static final Set<String> UNSUPPORTED_STATEMENTS = Keywords.toSet("""
            alter checkpoint cluster comment do grant import listen
            load notify reassign reindex revoke security""");
    private static final Set<String> OBJECT_KEYWORDS = Keywords.toSet("""
            access aggregate cast collation constraint conversion database default domain event extension foreign
            function global group index language local materialized operator or owned policy procedure publication
            recursive role routine rule schema sequence server statistics subscription tablespace temp temporary text
            transform trigger type unique unlogged user view""");

    private final TokenStream tokens;
    private final NavigableMap<Integer, String> hints;

    private SqlParser(String text) {
        Lexer lexer = new Lexer(text);
        tokens = new TokenStream(text, lexer.readTokens());
        hints = lexer.getHints();
    }

    /** Returns the statements of {@code text}; none if it has only comments and semicolons. */
    public static List<Statement> parse(String text) {
        return new SqlParser(text).parseStatements();
    }

    /** Parses the query of a view. It has no shape, so its literals stay constants in the statement that expands it. */
    public static DataStatement parseViewQuery(String text) {
        ShapeBuilder shape = new ShapeBuilder();
        shape.disable();
        QueryParser queries = new QueryParser(new SqlParser(text).tokens, shape);
        return new DataStatement(
                Kind.QUERY,
                null,
                ImmutableRangeSet.of(),
                ImmutableRangeSet.of(),
                0,
                queries.parseQuery(queries.parseCommonTables()),
                List.of(),
                null);
    }

    /** Parses an expression whose literals are constants. */
    public static ExpressionNode parseExpression(String text) {
        ShapeBuilder shape = new ShapeBuilder();
        shape.disable();
        return new QueryParser(new SqlParser(text).tokens, shape)
                .getExpressionParser()
                .parseExpression();
    }

    /** Returns nothing unless {@code text} is the name of a relation. */
    public static Optional<FromItem.TableReference> parseRelationName(String text) {
        try {
            TokenStream tokens = new SqlParser(text).tokens;
            FromItem.TableReference name = new QueryParser(tokens, new ShapeBuilder()).parseTableName();
            return tokens.peek().kind() == Token.Kind.END ? Optional.of(name) : Optional.empty();
        } catch (SonmarException e) {
            return Optional.empty();
        }
    }

    public static DataType parseType(String text) {
        return new TypeParser(new SqlParser(text).tokens).parseType();
    }

    /** Returns the text of each statement, on one line and without comments. {@code masksStrings} replaces each string literal. */
    public static List<String> formatStatements(String text, boolean masksStrings) {
        List<String> statements = new ArrayList<>();
        StringBuilder statement = new StringBuilder();
        int previousEnd = 0;
        for (Token token : new Lexer(text).readTokens()) {
            if (token.kind() != Token.Kind.END && !token.matches(";")) {
                statement
                        .append(token.start() > previousEnd && !statement.isEmpty() ? " " : "")
                        .append(
                                masksStrings && token.kind() == Token.Kind.STRING
                                        ? "'...'"
                                        : text.substring(token.start(), token.end()));
            } else if (!statement.isEmpty()) {
                statements.add(statement.toString());
                statement.setLength(0);
            }
            previousEnd = token.end();
        }
        return statements;
    }

    private List<Statement> parseStatements() {
        List<Statement> statements = new ArrayList<>();
        for (int startOffset = 0; ; startOffset = tokens.next().end()) {
            if (tokens.isAtStatementEnd()) {
                refuseHints(startOffset);
            } else {
                statements.add(parseStatement(startOffset));
                if (!tokens.isAtStatementEnd()) {
                    throw tokens.createSyntaxError();
                }
                if (!isRead(statements.getLast())) {
                    refuseHints(startOffset);
                }
            }
            if (!tokens.isAt(";")) {
                return statements;
            }
        }
    }

    private Statement parseStatement(int startOffset) {
        CommandParser commands = new CommandParser(tokens);
        if (commands.isAtCommand()) {
            return commands.parseCommand();
        }
        if (tokens.accept("prepare")) {
            return parsePrepare(startOffset);
        }
        if (tokens.accept("execute")) {
            return new Command.Execute(
                    tokens.parseIdentifier().name(),
                    tokens.isAt("(") ? tokens.parseParenthesizedList(this::parseExpressionText) : List.of());
        }
        Command cursorCommand = CursorParser.tryParseCommand(tokens, () -> parseStatement(startOffset));
        if (cursorCommand != null) {
            return cursorCommand;
        }
        Command sourceCommand = new SourceParser(tokens).tryParseCommand();
        if (sourceCommand != null) {
            return sourceCommand;
        }
        if (new AccountParser(tokens).tryParseStatement() instanceof AccountStatement accountStatement) {
            return new Command.ChangeAccounts(accountStatement);
        }
        SchemaCommand schemaCommand = tokens.peek().isKeywordIn(SchemaCommandParser.FIRST_KEYWORDS)
                ? new SchemaCommandParser(tokens).tryParseCommand()
                : null;
        if (schemaCommand != null) {
            return schemaCommand;
        }
        ShapeBuilder shape = new ShapeBuilder();
        QueryParser queries = new QueryParser(tokens, shape);

        int startIndex = tokens.getIndex();
        StatementNode syntax = parseSyntax(queries, shape);
        Kind kind = getKind(syntax);
        List<Token> statementTokens = tokens.getTokensSince(startIndex);
        CutHint hint = kind.isRead() ? findCutHint(startOffset) : null;
        ImmutableRangeSet<Integer> unhintedRanges =
                hint == null ? ImmutableRangeSet.of() : HintScopes.findUnhintedRanges(statementTokens, hint, true);
        ImmutableRangeSet<Integer> impliedHintRanges = hint == null
                ? ImmutableRangeSet.of()
                : HintScopes.findUnhintedRanges(statementTokens, hint, false).difference(unhintedRanges);
        if (!unhintedRanges.isEmpty() || !impliedHintRanges.isEmpty()) {
            // The binder checks these ranges, and a cached plan would bypass it.
            shape.disable();
        }
        return new DataStatement(
                kind,
                hint == null ? null : hint.reference(),
                unhintedRanges,
                impliedHintRanges,
                shape.getParameterCount(),
                syntax,
                kind.isRead()
                        ? List.of()
                        : Lists.transform(statementTokens, token -> token.kind() + " " + token.text()),
                shape.build(statementTokens));
    }

    private Command parsePrepare(int startOffset) {
        tokens.refuse("transaction", "two-phase commit");
        String name = tokens.parseIdentifier().name();
        List<DataType> types =
                tokens.isAt("(") ? tokens.parseParenthesizedList(new TypeParser(tokens)::parseType) : List.of();
        tokens.expect("as");
        if (!tokens.isAtQuery() && !tokens.peek().isKeywordIn(QueryParser.WRITE_STARTS)) {
            throw tokens.createSyntaxError();
        }
        return new Command.Prepare(
                name, types.stream().map(SqlParser::removeModifiers).toList(), (DataStatement)
                        parseStatement(startOffset));
    }

    /** As in PostgreSQL, a parameter has no length, precision or scale. */
    private static DataType removeModifiers(DataType type) {
        if (type.elementType() instanceof DataType elementType) {
            return new DataType(type.kind(), type.precision(), type.scale(), removeModifiers(elementType));
        }
        return type.kind() == TypeKind.NUMERIC || type.equals(DataType.ofVarchar(type.precision()))
                ? DataType.of(type.kind())
                : type;
    }

    private String parseExpressionText() {
        int startOffset = tokens.getOffset();
        new QueryParser(tokens, new ShapeBuilder()).getExpressionParser().parseExpression();
        return tokens.getTextSince(startOffset);
    }

    private StatementNode parseSyntax(QueryParser queries, ShapeBuilder shape) {
        WriteParser writes = new WriteParser(tokens, queries);
        int startIndex = tokens.getIndex();
        if (tokens.accept("create")) {
            DefinitionParser definitions = new DefinitionParser(tokens, queries);
            boolean isTemporary = definitions.acceptTemporary();
            if (!isTemporary) {
                // Every table is logged, which meets the weaker promise.
                tokens.accept("unlogged");
            }
            if (tokens.accept("table")) {
                shape.disable();
                return definitions.parseCreateTable(isTemporary);
            }
            tokens.rewindTo(startIndex);
        }
        if (tokens.accept("copy")) {
            shape.disable();
            return writes.parseCopy();
        }
        if (tokens.accept("call")) {
            shape.disable();
            return new CallNode(queries.getExpressionParser().parseFunctionCall());
        }
        if (tokens.accept("explain")) {
            return ExplainParser.parseExplain(tokens, queries);
        }
        refuseUnsupportedStatement();
        List<QueryNode.CommonTable> commonTables = queries.parseCommonTables();
        if (tokens.accept("insert")) {
            shape.disable();
            return parseReturning(writes.parseInsert(commonTables), queries, shape);
        }
        if (tokens.accept("update")) {
            return parseReturning(writes.parseUpdate(commonTables), queries, shape);
        }
        if (tokens.accept("merge")) {
            shape.disable();
            return writes.parseMerge(commonTables);
        }
        return tokens.accept("delete")
                ? parseReturning(writes.parseDelete(commonTables), queries, shape)
                : queries.parseQuery(commonTables);
    }

    private StatementNode parseReturning(StatementNode write, QueryParser queries, ShapeBuilder shape) {
        if (!tokens.accept("returning")) {
            return write;
        }
        shape.disable();
        return new StatementNode.ReturningNode(write, tokens.parseClauseList(queries::parseSelectItem));
    }

    private void refuseUnsupportedStatement() {
        Token first = tokens.peek();
        if (first.isKeywordIn(UNSUPPORTED_STATEMENTS)) {
            throw tokens.createUnsupportedError(first.text().toUpperCase(Locale.ROOT));
        }
        if (tokens.acceptAny("create", "drop")) {
            throw tokens.peek().isKeywordIn(OBJECT_KEYWORDS)
                    ? SqlException.forUnsupported(
                            first.start(), (first.text() + " " + tokens.peek().text()).toUpperCase(Locale.ROOT))
                    : tokens.createSyntaxError();
        }
    }

    private static Kind getKind(StatementNode syntax) {
        return switch (syntax) {
            case QueryNode _, StatementNode.ExplainNode _, StatementNode.UnparsedQuery _ -> Kind.QUERY;
            case InsertNode _ -> Kind.INSERT;
            case UpdateNode _ -> Kind.UPDATE;
            case DeleteNode _ -> Kind.DELETE;
            case StatementNode.MergeNode _ -> Kind.MERGE;
            case StatementNode.ReturningNode returning -> getKind(returning.write());
            case CopyFromNode _ -> Kind.COPY_FROM;
            case CopyToNode _ -> Kind.COPY_TO;
            case CreateTableNode _, StatementNode.CreateTableAsNode _ -> Kind.CREATE_TABLE;
            case CallNode _ -> Kind.CALL;
        };
    }

    /** Parses the hints between {@code startOffset} and the current token. */
    private @Nullable CutHint findCutHint(int startOffset) {
        return hints.isEmpty() ? null : CutHint.parseHints(hints.subMap(startOffset, true, tokens.getOffset(), false));
    }

    private void refuseHints(int startOffset) {
        if (findCutHint(startOffset) instanceof CutHint hint) {
            throw SqlException.forUnsupported(hint.offsets().first(), "a cut hint in a statement that is not a query");
        }
    }

    private static boolean isRead(Statement statement) {
        return switch (statement) {
            case DataStatement data -> data.kind().isRead();
            case Command.Prepare prepare -> isRead(prepare.statement());
            case Command command -> command instanceof Command.DeclareCursor;
        };
    }
}
