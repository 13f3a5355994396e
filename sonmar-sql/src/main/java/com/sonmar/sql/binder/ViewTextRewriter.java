package com.sonmar.sql.binder;

import static com.sonmar.functions.scalar.Identifiers.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.RelationName;
import com.sonmar.sql.parser.SqlEditor;
import com.sonmar.sql.syntax.ExpressionNode.ColumnName;
import com.sonmar.sql.syntax.ExpressionNode.Star;
import com.sonmar.sql.syntax.FromItem.TableReference;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.QueryBody.SelectItem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Adapts the text of a view, policy or default to the current names and columns of its relations, in one {@link Style}. */
final class ViewTextRewriter {
    /** How the text refers to an altered relation, from the most readable style to the most general. */
    enum Style {
        /** By its current names, which may collide with other names or no longer match in USING. */
        CURRENT_NAMES,
        /** By aliases that restore the old names. A reference to a whole row also gets the added columns. */
        ALIASES,
        /** By a subquery of the old columns, which has neither hidden columns nor a primary key. */
        SUBQUERIES
    }

    private final NameUses uses;
    private final Style style;
    private final SqlEditor editor;

    /** The old name of each renamed column, by the offset of its reference. */
    private final NavigableMap<Integer, String> renamedColumns = new TreeMap<>();

    ViewTextRewriter(NameUses uses, Style style) {
        this.uses = uses;
        this.style = style;
        editor = new SqlEditor(uses.sql());
    }

    /** Returns the text, in which each select item has its entry of {@code newLabels}, or else keeps its labels. */
    String rewriteText(Map<SelectItem, List<String>> newLabels) {
        uses.relations().values().stream().filter(RelationUse::hasFromItem).forEach(this::rewriteRelation);
        uses.columns().forEach(this::rewriteColumn);
        uses.zonedLiterals()
                .forEach((literal, text) -> Optional.ofNullable(
                                uses.literalOffsets().get(literal))
                        .ifPresent(offset -> editor.replaceString(offset, String.valueOf(literal.object()), text)));
        boolean expandsStars =
                style != Style.SUBQUERIES && uses.relations().values().stream().anyMatch(RelationUse::hasNewColumnName);
        uses.outputs().forEach((item, outputs) -> {
            List<String> oldLabels = Lists.transform(outputs, NameUses.Output::label);
            List<String> labels = newLabels.getOrDefault(item, oldLabels);
            if (!(item.expression() instanceof Star star)) {
                rewriteLabel(item, oldLabels.getFirst(), labels.getFirst());
            } else if (expandsStars || !labels.equals(oldLabels)) {
                expandStar(
                        item,
                        Streams.zip(outputs.stream(), labels.stream(), this::formatOutput)
                                .collect(joining(", ")));
            } else if (star.qualifier() != null && !outputs.isEmpty()) {
                uses.findRelation(outputs.getFirst().table())
                        .ifPresent(relation -> rewriteQualifier(star.offset(), star.qualifier(), relation));
            }
        });
        return editor.buildText();
    }

    static String formatNames(Collection<String> names) {
        return names.stream().map(name -> quoteIdentifier(name)).collect(joining(", ", "(", ")"));
    }

    private void rewriteRelation(RelationUse relation) {
        TableReference reference = relation.reference();
        if (!relation.isAltered()) {
            editor.removeDatabaseName(reference);
            return;
        }
        String table = formatCurrentName(relation);
        String alias = quoteIdentifier(getQualifier(relation));
        switch (style) {
            case CURRENT_NAMES -> {
                if (relation.isInScope()) {
                    editor.removeDatabaseName(reference);
                    editor.replaceNamePart(reference.offset(), 0, reference.name(), relation.currentName());
                } else {
                    editor.replaceTable(reference, reference.alias() == null ? table : table + " " + alias);
                }
            }
            case ALIASES ->
                editor.replaceTable(reference, table + " AS " + alias + " " + formatNames(listColumnAliases(relation)));
            case SUBQUERIES -> {
                String columns = Streams.zip(
                                relation.currentColumns().stream().map(Column::name),
                                relation.listTextNames().stream(),
                                ViewTextRewriter::formatColumn)
                        .collect(joining(", "));
                editor.expandTableQuery(reference.offset(), "*");
                editor.replaceTable(reference, "(SELECT " + columns + " FROM " + table + ") AS " + alias);
            }
        }
    }

    /** An added column gets an alias that is unique to the reference, so that neither a name nor a natural join matches it. */
    private static List<String> listColumnAliases(RelationUse relation) {
        List<String> aliases = new ArrayList<>(relation.listTextNames());
        while (aliases.size() < relation.currentColumns().size()) {
            aliases.add("unused_" + relation.reference().offset() + "_" + aliases.size());
        }
        return aliases;
    }

    private void rewriteColumn(ColumnName column, RelationUse relation) {
        String name = getColumnName(relation, column.name());
        rewriteQualifier(column.offset(), column.qualifier(), relation);
        if (!name.equals(column.name())) {
            editor.replaceNamePart(column.offset(), 0, column.name(), name);
            renamedColumns.put(column.offset(), column.name());
        }
    }

    private void rewriteQualifier(int offset, @Nullable RelationName qualifier, RelationUse relation) {
        if (qualifier == null) {
            return;
        }
        if (qualifier.schema() != null) {
            editor.replaceQualifier(
                    offset,
                    getsAlias(relation) ? quoteIdentifier(getQualifier(relation)) : formatCurrentName(relation));
        } else {
            editor.replaceNamePart(offset, 1, relation.getQualifier(), getQualifier(relation));
        }
    }

    private boolean getsAlias(RelationUse relation) {
        return style != Style.CURRENT_NAMES && relation.hasFromItem() && relation.isAltered();
    }

    /** An alias has no schema. If the text has used one to tell the relation from another of its name, the alias is unique instead. */
    private String getQualifier(RelationUse relation) {
        if (!getsAlias(relation)) {
            return relation.getCurrentQualifier();
        }
        boolean needsSchema = uses.columns().entrySet().stream()
                .anyMatch(use -> use.getValue().equals(relation)
                        && use.getKey().qualifier() instanceof RelationName qualifier
                        && qualifier.schema() != null);
        return relation.getQualifier()
                + (needsSchema ? "_" + relation.reference().offset() : "");
    }

    private String getColumnName(RelationUse relation, String textName) {
        return getsAlias(relation) ? textName : relation.getCurrentColumnName(textName);
    }

    private static String formatCurrentName(RelationUse relation) {
        return quoteIdentifier(relation.currentSchema()) + "." + quoteIdentifier(relation.currentName());
    }

    /** An item without an alias may have its label from a renamed column. */
    private void rewriteLabel(SelectItem item, String oldLabel, String label) {
        QueryBody.ItemSpan span = item.span();
        if (span != null
                && (!label.equals(oldLabel)
                        || (item.alias() == null
                                && renamedColumns
                                        .subMap(span.start(), span.end())
                                        .containsValue(label)))) {
            editor.replaceRange(span.expressionEnd(), span.end(), " AS " + quoteIdentifier(label));
        }
    }

    private void expandStar(SelectItem item, String columns) {
        if (item.span() == null) {
            editor.expandTableQuery(item.expression().offset(), columns);
        } else {
            editor.replaceRange(item.span().start(), item.span().end(), columns);
        }
    }

    private String formatOutput(NameUses.Output output, String label) {
        Optional<RelationUse> relation = uses.findRelation(output.table());
        String column = formatColumn(
                relation.map(use -> getColumnName(use, output.label())).orElse(output.label()), label);
        return output.table() == null
                ? column
                : quoteIdentifier(relation.map(this::getQualifier)
                                .orElse(output.table().name())) + "." + column;
    }

    private static String formatColumn(String name, String label) {
        return quoteIdentifier(name) + (name.equals(label) ? "" : " AS " + quoteIdentifier(label));
    }
}
