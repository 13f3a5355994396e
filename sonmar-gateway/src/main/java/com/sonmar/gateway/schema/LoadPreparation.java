package com.sonmar.gateway.schema;

import com.google.common.graph.Traverser;
import com.sonmar.common.schema.CatalogObject.Comments;
import com.sonmar.common.schema.CatalogObject.View;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.sql.statement.SchemaCommand;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Finds the commands that truncate, alter or comment on tables, so that they can be committed before the DROP or RENAME that precedes them.
 *
 * @param editor has a draft of the committed catalog
 * @param isReplacement whether other sessions do not use the committed name of the table with an ID, which the transaction renames
 */
record LoadPreparation(SchemaEditor editor, Set<Long> tableIds, LongPredicate isReplacement) {
    /**
     * Returns those of {@code commands} by ascending index, with the tables' committed names. It returns none if the others drop or rename nothing,
     * or if the order matters: for a view of the tables, or for a name under which a table would change too early.
     */
    Map<Integer, SchemaCommand> selectCommands(List<SchemaCommand> commands) {
        CatalogDraft draft = editor.draft();
        Catalog committed = draft.getCatalog();
        Set<View> committedViews = findViews();
        Map<Integer, SchemaCommand> selected = new TreeMap<>();
        boolean removesName = false;
        boolean hasNewView = false;
        for (int index = 0; index < commands.size(); index++) {
            SchemaCommand command = commands.get(index);
            Catalog previous = draft.getCatalog();
            hasNewView |= !findViews().equals(committedViews);
            Set<Long> editedIds = applyCommand(command);
            boolean editsTables = !Collections.disjoint(editedIds, tableIds);
            if (!findViews().containsAll(committedViews)) {
                return Map.of();
            }
            if (command instanceof SchemaCommand.Drop || isRename(command)) {
                removesName |= editedIds.stream().anyMatch(id -> !isStagingTable(committed, id));
                if (editsTables
                        && !editedIds.stream()
                                .allMatch(id -> isStagingTable(committed, id) || isReplacement.test(id))) {
                    return Map.of();
                }
            } else if (editsTables) {
                // The columns of a view are those that its tables have when it is created.
                if (!tableIds.containsAll(editedIds) || (hasNewView && command instanceof SchemaCommand.Alter)) {
                    return Map.of();
                }
                selected.put(index, useCommittedNames(command, previous, committed));
            }
        }
        return removesName
                        && tableIds.stream()
                                .allMatch(id -> draft.getCatalog().findTable(id).isPresent())
                ? selected
                : Map.of();
    }

    /** Returns the IDs of the relations that {@code command} edits, or whose comments it edits. */
    private Set<Long> applyCommand(SchemaCommand command) {
        int startIndex = editor.draft().getEdits().size();
        editor.applyCommand(command);
        return editor.draft().getEdits().stream()
                .skip(startIndex)
                .map(CatalogEdit::id)
                .map(id -> id < 0 ? Comments.toObjectId(id) : id)
                .collect(Collectors.toSet());
    }

    /** Returns the views of the draft that read the tables, also through other views. */
    private Set<View> findViews() {
        CatalogDraft draft = editor.draft();
        Set<View> views = new HashSet<>();
        for (long tableId : tableIds) {
            Traverser.<View>forGraph(view -> draft.findDependentViews(view.id()))
                    .breadthFirst(draft.findDependentViews(tableId))
                    .forEach(views::add);
        }
        return views;
    }

    private static boolean isRename(SchemaCommand command) {
        return command instanceof SchemaCommand.Alter alter
                && alter.actions().stream().anyMatch(SchemaCommand.RenameRelation.class::isInstance);
    }

    private static boolean isStagingTable(Catalog catalog, long id) {
        return catalog.findTable(id)
                .filter(table -> StagingNames.isStagingName(table.definition().name()))
                .isPresent();
    }

    private static SchemaCommand useCommittedNames(SchemaCommand command, Catalog previous, Catalog committed) {
        UnaryOperator<String> toCommittedName = name -> committed
                .getTable(previous.getTable(name).definition().id())
                .definition()
                .name();
        return switch (command) {
            case SchemaCommand.Truncate truncate ->
                new SchemaCommand.Truncate(
                        truncate.names().stream().map(toCommittedName).toList());
            case SchemaCommand.Alter alter ->
                new SchemaCommand.Alter(alter.kind(), toCommittedName.apply(alter.name()), false, alter.actions());
            case SchemaCommand.SetComment comment ->
                new SchemaCommand.SetComment(
                        comment.kind(), toCommittedName.apply(comment.name()), comment.column(), comment.text());
            default -> throw new IllegalArgumentException(command.getTag() + " does not edit a table");
        };
    }
}
