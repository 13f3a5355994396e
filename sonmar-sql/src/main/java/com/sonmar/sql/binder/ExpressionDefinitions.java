package com.sonmar.sql.binder;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.CatalogObject.Source;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.functions.expression.Expression;
import com.sonmar.sql.parser.SqlEditor;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.Parameters;
import com.sonmar.sql.statement.TableLookup;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Like {@link ViewDefinition}, for the conditions of policies and the defaults of columns. */
public final class ExpressionDefinitions {
    /** In a column's definition, PostgreSQL accepts these only in parentheses. */
    private static final Set<String> OPERATOR_KEYWORDS = Set.of(
            "all",
            "and",
            "any",
            "at",
            "between",
            "collate",
            "ilike",
            "in",
            "is",
            "isnull",
            "like",
            "not",
            "notnull",
            "or",
            "overlaps",
            "similar",
            "some");

    private ExpressionDefinitions() {}

    private record BoundCondition(Expression condition, Parameters parameters) {}

    /** Returns {@code condition} in the current names. One that no longer binds admits no row. */
    public static String formatCondition(TableDefinition table, RowPolicy.Condition condition, TableLookup tables) {
        NameUses uses = new NameUses(condition.sql());
        Optional<BoundCondition> expected = bindCondition(table, condition, createContext(tables), uses);
        if (expected.isEmpty()) {
            return "false AND (" + condition.sql() + ")";
        }
        String text = condition.sql();
        for (ViewTextRewriter.Style style : ViewTextRewriter.Style.values()) {
            text = new ViewTextRewriter(uses, style).rewriteText(Map.of());
            RowPolicy.Condition current = new RowPolicy.Condition(
                    text,
                    tables.splitName(table.name()).name(),
                    Source.create(table.id(), table.columns()).columnNames(),
                    Map.of(),
                    condition.timeZone());
            if (bindCondition(table, current, createDefiningContext(tables), null)
                    .equals(expected)) {
                break;
            }
        }
        return text;
    }

    /** Returns {@code value} as it can follow DEFAULT in CREATE TABLE, in any time zone. */
    public static String formatDefault(Column column, ColumnDefault value, TableLookup tables) {
        NameUses uses = new NameUses(value.sql());
        BindContext context = createContext(tables);
        String text;
        try {
            context.getNamedRelations().bindDefault(context, column, value, uses);
            text = new ViewTextRewriter(uses, ViewTextRewriter.Style.CURRENT_NAMES).rewriteText(Map.of());
        } catch (SonmarException e) {
            // It must not fail a listing of all columns.
            text = value.sql();
        }
        return new SqlEditor(text).hasOuterKeyword(OPERATOR_KEYWORDS) ? "(" + text + ")" : text;
    }

    /** Returns a context for an expression outside a statement. */
    static BindContext createContext(TableLookup tables) {
        return new BindContext(SqlParser.parseViewQuery("SELECT"), tables, List.of());
    }

    /** Returns a context for a text that is not stored yet. */
    static BindContext createDefiningContext(TableLookup tables) {
        BindContext context = createContext(tables);
        context.getNamedRelations().useSearchPath();
        return context;
    }

    private static Optional<BoundCondition> bindCondition(
            TableDefinition table, RowPolicy.Condition condition, BindContext context, @Nullable NameUses uses) {
        try {
            Expression bound = PolicyBinder.createForScan(context, table).bindCondition(condition, uses);
            return Optional.of(new BoundCondition(bound, context.getParameters().build()));
        } catch (SonmarException e) {
            return Optional.empty();
        }
    }
}
