package com.sonmar.sql.parser;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.security.AccessOption;
import com.sonmar.sql.statement.AccountStatement;
import com.sonmar.sql.statement.AccountStatement.ChangeRelation;
import com.sonmar.sql.statement.AccountStatement.RelationAction;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.StatementNode;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses an {@link AccountStatement}. It handles schemas, owners, row security and view options itself. */
record AccountParser(TokenStream tokens) {
    private static final Set<String> ROW_SECURITY_VERBS = Keywords.toSet("enable disable force no");
    private static final Set<String> OPTION_VERBS = Keywords.toSet("set reset");
    private static final Set<String> TRUE_VALUES = Keywords.toSet("true on yes 1");
    private static final Set<String> FALSE_VALUES = Keywords.toSet("false off no 0");

    /** Returns null, and consumes nothing, if the cursor is at another statement. */
    @Nullable
    AccountStatement tryParseStatement() {
        RoleParser roles = new RoleParser(tokens);
        if (roles.isAtStatement()) {
            return roles.parseStatement();
        }
        if (tokens.acceptSequence("reassign", "owned", "by")) {
            List<String> oldOwnerNames = roles.parseRoleNames();
            tokens.expect("to");
            return new AccountStatement.ReassignOwned(oldOwnerNames, roles.parseRoleName());
        }
        if (tokens.acceptSequence("create", "schema")) {
            return parseCreateSchema();
        }
        if (tokens.acceptSequence("alter", "schema")) {
            String name = tokens.parseIdentifier().name();
            tokens.refuse("rename", "renaming a schema");
            tokens.expect("owner");
            tokens.expect("to");
            return new AccountStatement.SetSchemaOwner(name, roles.parseRoleName());
        }
        if (tokens.acceptSequence("create", "policy")) {
            return parseCreatePolicy();
        }
        if (tokens.acceptSequence("alter", "policy")) {
            String name = tokens.parseIdentifier().name();
            String tableName = parsePolicyTable();
            tokens.refuse("rename", "renaming a policy");
            return new ChangeRelation(
                    "ALTER POLICY",
                    tableName,
                    false,
                    new AccountStatement.AlterPolicy(
                            name, tokens.accept("to") ? roles.parseRoleNames() : null, parseCondition()));
        }
        if (tokens.acceptSequence("drop", "policy")) {
            boolean ifExists = tokens.acceptSequence("if", "exists");
            String name = tokens.parseIdentifier().name();
            String tableName = parsePolicyTable();
            tokens.acceptAny("cascade", "restrict");
            return new ChangeRelation("DROP POLICY", tableName, ifExists, new AccountStatement.DropPolicy(name));
        }
        AccountStatement grant = new GrantParser(tokens).tryParseStatement();
        return grant != null || !tokens.isAt("alter") ? grant : tryParseAlterRelation();
    }

    /** Parses the parenthesized options of a view. Each is false unless {@code hasValues}. */
    Map<AccessOption, Boolean> parseViewOptions(boolean hasValues) {
        Map<AccessOption, Boolean> options = new EnumMap<>(AccessOption.class);
        for (StatementNode.Option option : tokens.parseParenthesizedList(createDefinitionParser()::parseOption)) {
            String value = option.value().toLowerCase(Locale.ROOT);
            if (!option.name().equals("security_invoker") && !option.name().equals("security_barrier")) {
                throw SqlException.forUnsupported(option.offset(), "the view option " + option.name());
            }
            if (!TRUE_VALUES.contains(value) && !FALSE_VALUES.contains(value)) {
                throw SqlState.INVALID_PARAMETER_VALUE.toException(
                        "invalid value for boolean option \"%s\": %s", option.name(), option.value());
            }
            options.put(
                    AccessOption.valueOf(option.name().toUpperCase(Locale.ROOT)),
                    hasValues && TRUE_VALUES.contains(value));
        }
        return options;
    }

    private @Nullable AccountStatement tryParseAlterRelation() {
        int startIndex = tokens.getIndex();
        for (SchemaCommand.RelationKind kind : SchemaCommand.RelationKind.values()) {
            String tag = "ALTER " + kind.getKeywords();
            if (tokens.acceptSequence(tag.toLowerCase(Locale.ROOT).split(" ", -1))) {
                boolean ifExists = tokens.acceptSequence("if", "exists");
                tokens.accept("only");
                String name = createDefinitionParser().parseRelationName();
                if (tryParseAction(kind) instanceof RelationAction action) {
                    return new ChangeRelation(tag, name, ifExists, action);
                }
                break;
            }
        }
        tokens.rewindTo(startIndex);
        return null;
    }

    private @Nullable RelationAction tryParseAction(SchemaCommand.RelationKind kind) {
        if (tokens.acceptSequence("owner", "to")) {
            return new AccountStatement.SetOwner(new RoleParser(tokens).parseRoleName());
        }
        if (kind == SchemaCommand.RelationKind.VIEW
                && tokens.peek().isKeywordIn(OPTION_VERBS)
                && tokens.peek(1).matches("(")) {
            return new AccountStatement.SetOptions(
                    parseViewOptions(tokens.next().matches("set")));
        }
        if (!tokens.peek().isKeywordIn(ROW_SECURITY_VERBS)) {
            return null;
        }
        String verb = tokens.next().text();
        boolean isForce = verb.equals("force") || tokens.accept("force");
        return tokens.acceptSequence("row", "level", "security")
                ? new AccountStatement.SetOptions(Map.of(
                        isForce ? AccessOption.FORCE_ROW_SECURITY : AccessOption.ROW_SECURITY,
                        verb.equals("enable") || verb.equals("force")))
                : null;
    }

    private AccountStatement parseCreateSchema() {
        boolean ifNotExists = tokens.acceptSequence("if", "not", "exists");
        String name =
                tokens.isAt("authorization") ? null : tokens.parseIdentifier().name();
        String ownerName =
                tokens.accept("authorization") ? new RoleParser(tokens).parseRoleName() : AccountStatement.CURRENT_USER;
        List.of("create", "grant").forEach(keyword -> tokens.refuse(keyword, "a statement inside CREATE SCHEMA"));
        return new AccountStatement.CreateSchema(name == null ? ownerName : name, ifNotExists, ownerName);
    }

    private AccountStatement parseCreatePolicy() {
        String name = tokens.parseIdentifier().name();
        String tableName = parsePolicyTable();
        boolean permissive = tokens.acceptSequence("as", "permissive") || !tokens.acceptSequence("as", "restrictive");
        boolean selectOnly = !tokens.acceptSequence("for", "all") && tokens.acceptSequence("for", "select");
        tokens.refuse("for", "a policy for INSERT, UPDATE or DELETE");
        List<String> roleNames =
                tokens.accept("to") ? new RoleParser(tokens).parseRoleNames() : List.of(Account.PUBLIC_NAME);
        if (!(parseCondition() instanceof String sql)) {
            throw tokens.createUnsupportedError("a policy without USING");
        }
        return new ChangeRelation(
                "CREATE POLICY",
                tableName,
                false,
                new AccountStatement.CreatePolicy(name, permissive, selectOnly, roleNames, sql));
    }

    private String parsePolicyTable() {
        tokens.expect("on");
        return createDefinitionParser().parseRelationName();
    }

    /** Returns the text of the USING clause's expression, or null if there is no such clause. */
    private @Nullable String parseCondition() {
        String sql = null;
        if (tokens.accept("using")) {
            tokens.expect("(");
            int startOffset = tokens.getOffset();
            ShapeBuilder shape = new ShapeBuilder();
            new QueryParser(tokens, shape).getExpressionParser().parseExpression();
            if (shape.getParameterCount() > 0) {
                throw new SqlException(SqlState.UNDEFINED_PARAMETER, startOffset, "a policy cannot have parameters");
            }
            sql = tokens.getTextSince(startOffset);
            tokens.expect(")");
        }
        tokens.refuse("with", "WITH CHECK in a policy");
        return sql;
    }

    private DefinitionParser createDefinitionParser() {
        return new DefinitionParser(tokens, new QueryParser(tokens, new ShapeBuilder()));
    }
}
