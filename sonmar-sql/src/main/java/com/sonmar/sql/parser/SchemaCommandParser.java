package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.security.AccessOption;
import com.sonmar.common.type.DataType;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.statement.SchemaCommand.Action;
import com.sonmar.sql.statement.SchemaCommand.RelationKind;
import com.sonmar.sql.syntax.Identifier;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the statements that become a {@link SchemaCommand}. */
final class SchemaCommandParser {
    static final Set<String> FIRST_KEYWORDS = Keywords.toSet("create alter drop truncate comment refresh");
    private static final Set<String> CONSTRAINT_STARTS =
            Keywords.toSet("constraint primary unique check foreign exclude");

    private final TokenStream tokens;
    private final ShapeBuilder shape = new ShapeBuilder();
    private final QueryParser queries;
    private final DefinitionParser definitions;

    SchemaCommandParser(TokenStream tokens) {
        this.tokens = tokens;
        queries = new QueryParser(tokens, shape);
        definitions = new DefinitionParser(tokens, queries);
    }

    /** Returns null, and consumes nothing, if the cursor is at another statement. */
    @Nullable
    SchemaCommand tryParseCommand() {
        for (RelationKind kind : RelationKind.values()) {
            String keywords = kind.getKeywords().toLowerCase(Locale.ROOT);
            if (acceptKeywords("drop " + keywords)) {
                boolean ifExists = tokens.acceptSequence("if", "exists");
                return new SchemaCommand.Drop(kind, parseNames(), ifExists, parseCascade());
            }
            if (acceptKeywords("alter " + keywords)) {
                boolean ifExists = tokens.acceptSequence("if", "exists");
                tokens.accept("only");
                String name = definitions.parseRelationName();
                if (tokens.acceptSequence("set", "schema")) {
                    RelationName newName = new RelationName(
                            parseName(), RelationName.decode(name).name());
                    return new SchemaCommand.Alter(
                            kind, name, ifExists, List.of(new SchemaCommand.RenameRelation(newName.encode())));
                }
                return new SchemaCommand.Alter(
                        kind,
                        name,
                        ifExists,
                        tokens.accept("rename") ? List.of(parseRename()) : tokens.parseList(this::parseAction));
            }
            if (acceptKeywords("comment on " + keywords)) {
                return new SchemaCommand.SetComment(kind, definitions.parseRelationName(), null, parseCommentText());
            }
        }
        if (tokens.acceptSequence("comment", "on", "column")) {
            int offset = tokens.getOffset();
            List<String> parts = new ArrayList<>(List.of(parseName()));
            do {
                tokens.expect(".");
                parts.add(tokens.parseLabel());
            } while (tokens.isAt("."));
            String column = parts.removeLast();
            return new SchemaCommand.SetComment(
                    null,
                    QueryParser.toTableReference(parts, offset).toRelationName().encode(),
                    column,
                    parseCommentText());
        }
        if (tokens.acceptSequence("drop", "schema")) {
            boolean ifExists = tokens.acceptSequence("if", "exists");
            return new SchemaCommand.DropSchema(tokens.parseList(this::parseName), ifExists, parseCascade());
        }
        if (tokens.accept("truncate")) {
            return parseTruncate();
        }
        if (tokens.acceptSequence("create", "index")) {
            return parseCreateIndex();
        }
        if (acceptKeywords("create materialized view")) {
            boolean ifNotExists = tokens.acceptSequence("if", "not", "exists");
            SchemaCommand.CreateView view =
                    parseCreateView(false, false, () -> tokens.refuse("with", "an option of a materialized view"));
            skipDataClause();
            return new SchemaCommand.CreateMaterializedView(view, ifNotExists);
        }
        if (tokens.accept("refresh")) {
            tokens.expect("materialized");
            tokens.expect("view");
            tokens.accept("concurrently");
            String name = definitions.parseRelationName();
            skipDataClause();
            return new SchemaCommand.RefreshMaterializedView(name);
        }
        int startIndex = tokens.getIndex();
        boolean isCreate = tokens.accept("create");
        boolean orReplace = tokens.acceptSequence("or", "replace");
        boolean isTemporary = definitions.acceptTemporary();
        if (!isCreate || !tokens.accept("view")) {
            tokens.rewindTo(startIndex);
            return null;
        }
        Map<AccessOption, Boolean> options = new EnumMap<>(AccessOption.class);
        SchemaCommand.CreateView view = parseCreateView(orReplace, isTemporary, () -> {
            if (tokens.accept("with")) {
                options.putAll(new AccountParser(tokens).parseViewOptions(true));
            }
        });
        tokens.refuse("with", "WITH CHECK OPTION");
        return options.isEmpty() ? view : new SchemaCommand.CreateViewWithOptions(view, options);
    }

    private boolean acceptKeywords(String keywords) {
        return tokens.acceptSequence(keywords.split(" ", -1));
    }

    /** A materialized view always has its rows, also WITH NO DATA. */
    private void skipDataClause() {
        if (tokens.accept("with")) {
            tokens.accept("no");
            tokens.expect("data");
        }
    }

    /** No table has a sequence or a foreign key, so the clauses about them have no effect. */
    private SchemaCommand parseTruncate() {
        tokens.accept("table");
        tokens.accept("only");
        List<String> names = parseNames();
        if (tokens.acceptAny("restart", "continue")) {
            tokens.expect("identity");
        }
        parseCascade();
        return new SchemaCommand.Truncate(names);
    }

    private SchemaCommand parseCreateIndex() {
        tokens.accept("concurrently");
        tokens.acceptSequence("if", "not", "exists");
        if (!tokens.isAt("on")) {
            parseName();
        }
        tokens.expect("on");
        String table = definitions.parseRelationName();
        if (tokens.accept("using")) {
            parseName();
        }
        List<String> columnNames = tokens.parseParenthesizedList(() -> {
            tokens.refuse("(", "an index on an expression");
            String name = parseName();
            tokens.refuse("(", "an index on an expression");
            tokens.acceptAny("asc", "desc");
            if (!tokens.acceptSequence("nulls", "first")) {
                tokens.acceptSequence("nulls", "last");
            }
            tokens.refuse("collate", "COLLATE in CREATE INDEX");
            return name;
        });
        if (!tokens.isAtStatementEnd()) {
            throw createUnsupportedClauseError("CREATE INDEX");
        }
        return new SchemaCommand.CreateIndex(table, columnNames);
    }

    private SchemaCommand.CreateView parseCreateView(boolean orReplace, boolean isTemporary, Runnable optionParser) {
        String name = definitions.parseNewName(isTemporary);
        List<String> columnNames = tokens.parseOptionalIdentifierList().stream()
                .map(Identifier::name)
                .toList();
        optionParser.run();
        tokens.expect("as");
        int startOffset = tokens.getOffset();
        queries.parseQuery(queries.parseCommonTables());
        if (shape.getParameterCount() > 0) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, startOffset, "a view cannot have parameters");
        }
        return new SchemaCommand.CreateView(name, orReplace, columnNames, tokens.getTextSince(startOffset), null);
    }

    private Action parseRename() {
        if (tokens.accept("to")) {
            return new SchemaCommand.RenameRelation(parseName());
        }
        tokens.refuse("constraint", "RENAME CONSTRAINT");
        tokens.accept("column");
        String column = parseName();
        tokens.expect("to");
        return new SchemaCommand.RenameColumn(column, parseName());
    }

    private Action parseAction() {
        if (tokens.peek(1).isKeywordIn(CONSTRAINT_STARTS)) {
            throw tokens.createUnsupportedError("changing a table's constraints");
        }
        if (tokens.accept("add")) {
            tokens.accept("column");
            boolean ifNotExists = tokens.acceptSequence("if", "not", "exists");
            return new SchemaCommand.AddColumn(definitions.parseAddedColumn(), ifNotExists);
        }
        if (tokens.accept("drop")) {
            tokens.accept("column");
            boolean ifExists = tokens.acceptSequence("if", "exists");
            return new SchemaCommand.DropColumn(parseName(), ifExists, parseCascade());
        }
        if (tokens.accept("alter")) {
            tokens.accept("column");
            return parseColumnAction(parseName());
        }
        if (tokens.peek(1).matches("(")) {
            if (tokens.accept("set")) {
                return new SchemaCommand.SetOptions(tokens.parseParenthesizedList(definitions::parseOption));
            }
            tokens.expect("reset");
            return new SchemaCommand.ResetOptions(tokens.parseParenthesizedList(tokens::parseLabel));
        }
        throw createUnsupportedClauseError("ALTER TABLE");
    }

    private Action parseColumnAction(String column) {
        if (tokens.acceptSequence("drop", "default")) {
            return new SchemaCommand.SetDefault(column, null);
        }
        if (tokens.acceptSequence("set", "default")) {
            return new SchemaCommand.SetDefault(
                    column, definitions.parseDefault() instanceof String sql ? new ColumnDefault(sql, "") : null);
        }
        if (tokens.acceptSequence("drop", "not", "null")) {
            return new SchemaCommand.DropNotNull(column);
        }
        if (!tokens.accept("type") && !tokens.acceptSequence("set", "data", "type")) {
            throw createUnsupportedClauseError("ALTER COLUMN");
        }
        DataType type = new TypeParser(tokens).parseType();
        tokens.refuse("using", "USING in ALTER COLUMN");
        return new SchemaCommand.SetColumnType(column, type);
    }

    private String parseCommentText() {
        tokens.expect("is");
        return tokens.accept("null") ? "" : tokens.expectKind(Token.Kind.STRING).text();
    }

    private List<String> parseNames() {
        return tokens.parseList(definitions::parseRelationName).stream()
                .distinct()
                .toList();
    }

    private String parseName() {
        return tokens.parseIdentifier().name();
    }

    private boolean parseCascade() {
        return !tokens.accept("restrict") && tokens.accept("cascade");
    }

    private SqlException createUnsupportedClauseError(String statement) {
        String clause =
                (tokens.peek().text() + " " + tokens.peek(1).text()).strip().toUpperCase(Locale.ROOT);
        return tokens.peek().kind() == Token.Kind.WORD
                ? tokens.createUnsupportedError(clause + " in " + statement)
                : tokens.createSyntaxError();
    }
}
