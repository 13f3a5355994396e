package com.sonmar.sql.binder;

import static com.sonmar.functions.scalar.Identifiers.quoteIdentifier;
import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.common.schema.Column;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.TableLookup;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.QueryBody.SelectItem;
import com.sonmar.sql.syntax.QueryNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Derives, from the text with which a view was defined, a query that gives the view's columns and rows in the current catalog. */
public final class ViewDefinition {
    private final View view;
    private final TableLookup tables;
    private final List<String> columnNames;
    private final NameUses uses;

    private ViewDefinition(View view, TableLookup tables) {
        this.view = view;
        this.tables = tables;
        columnNames = view.columns().stream().map(Column::name).toList();
        uses = new NameUses(view.sql());
    }

    /** Returns the query. A view that no longer binds keeps its text, so that it does not fail a listing of all views. */
    public static String formatQuery(View view, TableLookup tables) {
        ViewDefinition definition = new ViewDefinition(view, tables);
        return definition.planStoredText().map(definition::findEquivalentText).orElse(view.sql());
    }

    /**
     * Like {@link #formatQuery}, for a session in any time zone. PostgreSQL evaluates the condition of a materialized view once, before
     * its subquery, and restores the setting after each refresh.
     */
    public static String formatDumpedQuery(View view, TableLookup tables) {
        String query = formatQuery(view, tables);
        return view.summary() != null && view.timeZone() instanceof String timeZone
                ? "SELECT * FROM (%s\n) AS zoned WHERE (SELECT set_config('TimeZone', '%s', true)) IS NOT NULL"
                        .formatted(query, timeZone.replace("'", "''"))
                : query;
    }

    /** Returns the IDs of the tables on whose primary key the GROUP BY or a {@code regclass} literal of {@code view} depends. */
    public static Set<Long> findGroupedKeyTables(View view, TableLookup tables) {
        ViewDefinition definition = new ViewDefinition(view, tables);
        return definition
                .planStoredText()
                .map(_ -> definition.uses.groupedKeyTableIds())
                .orElse(Set.of());
    }

    /** Returns the text of the first style that gives {@code expectedPlan}, or else of the last. */
    private String findEquivalentText(PlanNode expectedPlan) {
        Predicate<String> isEquivalent = sql -> planNewText(sql).equals(Optional.of(expectedPlan));
        Map<SelectItem, List<String>> labels =
                assignLabels((QueryNode) SqlParser.parseViewQuery(view.sql()).syntax());
        String text = view.sql();
        for (ViewTextRewriter.Style style : ViewTextRewriter.Style.values()) {
            text = new ViewTextRewriter(uses, style).rewriteText(labels);
            if ((!labels.isEmpty() || columnNames.isEmpty()) && isEquivalent.test(text)) {
                return text;
            }
            // VALUES has no labels, and ORDER BY may refer to the old ones.
            text = new ViewTextRewriter(uses, style).rewriteText(Map.of());
            if (isEquivalent.test(text)) {
                break;
            }
        }
        return "SELECT * FROM (" + text + ") AS "
                + quoteIdentifier(tables.splitName(view.name()).name()) + " "
                + ViewTextRewriter.formatNames(columnNames);
    }

    /** Divides the view's column names among the select items that name the outputs of {@code body}. */
    private Map<SelectItem, List<String>> assignLabels(QueryBody body) {
        return switch (body) {
            case QueryNode query -> assignLabels(query.body());
            case QueryBody.SetOperation operation ->
                assignLabels(operation.operands().getFirst());
            case QueryBody.ValuesList _ -> Map.of();
            case QueryBody.Select select -> {
                Map<SelectItem, List<String>> labels = new HashMap<>();
                int start = 0;
                for (SelectItem item : select.items()) {
                    int end = start + requireNonNull(uses.outputs().get(item)).size();
                    labels.put(item, columnNames.subList(start, end));
                    start = end;
                }
                yield labels;
            }
        };
    }

    private Optional<PlanNode> planStoredText() {
        return planText(view.sql(), false);
    }

    private Optional<PlanNode> planNewText(String sql) {
        return planText(sql, true);
    }

    /** Returns nothing unless {@code sql} binds, with the view's number of columns. The names of the stored text go to {@link #uses}. */
    private Optional<PlanNode> planText(String sql, boolean isNew) {
        try {
            BindContext context = new BindContext(SqlParser.parseViewQuery(sql), tables, List.of());
            NamedRelations relations = context.getNamedRelations();
            if (isNew) {
                relations.useSearchPath();
            }
            BoundQuery query = isNew
                    ? relations.bindViewText(context, sql, Map.of(), view.timeZone(), null)
                    : relations.bindStoredView(context, view, uses);
            return query.outputs().size() == columnNames.size()
                    ? Optional.of(query.toRelation().toPlan())
                    : Optional.empty();
        } catch (SonmarException e) {
            return Optional.empty();
        }
    }
}
