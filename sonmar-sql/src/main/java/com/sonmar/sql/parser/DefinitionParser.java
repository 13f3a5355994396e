package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.type.DataType;
import com.sonmar.sql.syntax.FromItem.TableReference;
import com.sonmar.sql.syntax.Identifier;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.StatementNode;
import com.sonmar.sql.syntax.StatementNode.ColumnDefinition;
import com.sonmar.sql.syntax.StatementNode.CreateTableNode;
import com.sonmar.sql.syntax.StatementNode.Option;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses one CREATE TABLE after its first two keywords, and its parts that other statements share. */
final class DefinitionParser {
    private static final Set<String> UNSUPPORTED_TABLE_ELEMENTS = Set.of("unique", "check", "foreign", "like");
    private static final Set<String> UNSUPPORTED_COLUMN_CLAUSES =
            Keywords.toSet("unique check references generated collate compression deferrable initially");
    private static final Set<String> UNSUPPORTED_TABLE_CLAUSES =
            Keywords.toSet("as of partition inherits using tablespace on without");

    private final TokenStream tokens;
    private final QueryParser queries;
    private final List<ColumnDefinition> columns = new ArrayList<>();
    private final Map<String, String> defaults = new HashMap<>();
    private List<Identifier> primaryKey = List.of();

    DefinitionParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
    }

    StatementNode parseCreateTable(boolean isTemporary) {
        boolean ifNotExists = tokens.acceptSequence("if", "not", "exists");
        String name = parseNewName(isTemporary);
        if (tokens.isAt("as")
                || tokens.isAt("on")
                || tokens.isAt("with")
                || (tokens.isAt("(")
                        && (tokens.peek(2).matches(",") || tokens.peek(2).matches(")")))) {
            return parseCreateTableAs(name, ifNotExists);
        }
        refuseKeywords(UNSUPPORTED_TABLE_CLAUSES);
        tokens.expect("(");
        tokens.refuse(")", "a table without columns");
        do {
            parseTableElement();
        } while (tokens.accept(","));
        tokens.expect(")");
        List<Option> options = tokens.accept("with") ? tokens.parseParenthesizedList(this::parseOption) : List.of();
        skipCommitAction();
        refuseKeywords(UNSUPPORTED_TABLE_CLAUSES);
        return new CreateTableNode(name, ifNotExists, columns, primaryKey, options, defaults);
    }

    private StatementNode parseCreateTableAs(String name, boolean ifNotExists) {
        List<Identifier> columnNames = tokens.parseOptionalIdentifierList();
        List<Option> options = tokens.accept("with") ? tokens.parseParenthesizedList(this::parseOption) : List.of();
        skipCommitAction();
        tokens.expect("as");
        tokens.refuse("execute", "CREATE TABLE AS EXECUTE");
        QueryNode query = queries.parseQuery(queries.parseCommonTables());
        boolean withData = tokens.acceptSequence("with", "data") || !tokens.acceptSequence("with", "no", "data");
        return new StatementNode.CreateTableAsNode(name, ifNotExists, columnNames, options, query, withData);
    }

    ColumnDefinition parseAddedColumn() {
        parseColumn();
        if (!primaryKey.isEmpty()) {
            throw SqlException.forUnsupported(primaryKey.getFirst().offset(), "adding a primary key");
        }
        if (defaults.containsKey(columns.getLast().name().name())) {
            throw SqlException.forUnsupported(columns.getLast().name().offset(), "adding a column with a default");
        }
        return columns.getLast();
    }

    /** Returns an encoded {@link RelationName}. */
    String parseRelationName() {
        return queries.parseTableName().toRelationName().encode();
    }

    /** Returns the text of the expression after DEFAULT, or null if it is NULL. */
    @Nullable
    String parseDefault() {
        int startOffset = tokens.getOffset();
        ShapeBuilder shape = new ShapeBuilder();
        new QueryParser(tokens, shape).getExpressionParser().parseExpression();
        if (shape.getParameterCount() > 0) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, startOffset, "a default cannot have parameters");
        }
        String sql = tokens.getTextSince(startOffset);
        return sql.equalsIgnoreCase("null") ? null : sql;
    }

    boolean acceptTemporary() {
        return tokens.acceptAny("temp", "temporary")
                || tokens.acceptSequence("local", "temp")
                || tokens.acceptSequence("local", "temporary");
    }

    /** Like {@link #parseRelationName}, for a relation that the statement creates. */
    String parseNewName(boolean isTemporary) {
        TableReference table = queries.parseTableName();
        if (isTemporary && table.schema() != null && !table.schema().equals(Schema.TEMPORARY_ALIAS)) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    table.offset(),
                    "cannot create temporary relation in non-temporary schema");
        }
        return new RelationName(isTemporary ? Schema.TEMPORARY_ALIAS : table.schema(), table.name()).encode();
    }

    private void skipCommitAction() {
        if (!tokens.acceptSequence("on", "commit", "preserve", "rows")) {
            tokens.refuse("on", "ON COMMIT DROP or DELETE ROWS");
        }
    }

    private void parseTableElement() {
        boolean isNamedConstraint = skipConstraintName();
        refuseKeywords(UNSUPPORTED_TABLE_ELEMENTS);
        if (isNamedConstraint || tokens.isAt("primary")) {
            tokens.expect("primary");
            tokens.expect("key");
            setPrimaryKey(tokens.parseParenthesizedList(tokens::parseIdentifier));
            refuseKeywords(Set.of("deferrable", "initially", "include", "using", "with"));
        } else {
            parseColumn();
        }
    }

    private void parseColumn() {
        Identifier name = tokens.parseIdentifier();
        DataType type = new TypeParser(tokens).parseType();
        boolean notNull = false;
        boolean nullable = false;
        while (!tokens.isAt(",") && !tokens.isAt(")") && !tokens.isAtStatementEnd()) {
            skipConstraintName();
            if (tokens.acceptSequence("not", "null")) {
                notNull = true;
            } else if (tokens.acceptSequence("primary", "key")) {
                setPrimaryKey(List.of(name));
            } else if (tokens.accept("default")) {
                String sql = parseDefault();
                defaults.compute(name.name(), (_, _) -> sql);
            } else {
                refuseKeywords(UNSUPPORTED_COLUMN_CLAUSES);
                tokens.expect("null");
                nullable = true;
            }
        }
        if (notNull && nullable) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    name.offset(),
                    "conflicting NULL/NOT NULL declarations for column \"%s\"",
                    name.name());
        }
        columns.add(new ColumnDefinition(name, type, notNull));
    }

    private boolean skipConstraintName() {
        boolean isNamed = tokens.accept("constraint");
        if (isNamed) {
            tokens.parseIdentifier();
        }
        return isNamed;
    }

    private void setPrimaryKey(List<Identifier> keyColumns) {
        if (!primaryKey.isEmpty()) {
            throw new SqlException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    keyColumns.getFirst().offset(),
                    "multiple primary keys are not allowed");
        }
        primaryKey = keyColumns;
    }

    Option parseOption() {
        return new Option(
                tokens.getOffset(), tokens.parseLabel(), tokens.accept("=") ? tokens.parseOptionValue() : "true");
    }

    private void refuseKeywords(Set<String> keywords) {
        if (tokens.peek().isKeywordIn(keywords)) {
            throw tokens.createUnsupportedError(
                    tokens.peek().text().toUpperCase(Locale.ROOT) + " in a table definition");
        }
    }
}
