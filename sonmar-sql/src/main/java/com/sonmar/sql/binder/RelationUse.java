package com.sonmar.sql.binder;

import com.sonmar.common.schema.CatalogObject.Source;
import com.sonmar.common.schema.Column;
import com.sonmar.sql.syntax.Alias;
import com.sonmar.sql.syntax.FromItem.TableReference;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A reference in a view's text, with its relation as of the view's definition in {@code source}, and as it is now. It {@code isInScope} if the reference's schema, or else the search path, finds it. */
record RelationUse(
        TableReference reference,
        Source source,
        String currentSchema,
        String currentName,
        boolean isInScope,
        List<Column> currentColumns) {
    /** The offset of the table of a policy, whose text has no FROM item for it. */
    static final int NO_OFFSET = -1;

    boolean hasFromItem() {
        return reference.offset() != NO_OFFSET;
    }

    /** Returns the reference's alias without the aliases of dropped columns. Column IDs ascend in column order. */
    @Nullable
    Alias getCurrentAlias() {
        Alias alias = reference.alias();
        if (alias == null || alias.columns().isEmpty()) {
            return alias;
        }
        List<Integer> aliasedIds = source.columnNames().keySet().stream()
                .sorted()
                .limit(alias.columns().size())
                .toList();
        return new Alias(
                alias.offset(),
                alias.name(),
                currentColumns.stream()
                        .filter(column -> aliasedIds.contains(column.id()))
                        .map(column -> alias.columns().get(aliasedIds.indexOf(column.id())))
                        .toList());
    }

    /** Returns the name that qualifies the relation's columns in the text. */
    String getQualifier() {
        return reference.alias() == null ? reference.name() : reference.alias().name();
    }

    String getCurrentQualifier() {
        return reference.alias() == null ? currentName : getQualifier();
    }

    /** Returns the text's names of the first {@code currentColumns}. The other columns were added later. */
    List<String> listTextNames() {
        return FromBinder.applyAlias(
                getCurrentAlias(),
                currentColumns.stream()
                        .flatMap(
                                column -> Stream.ofNullable(source.columnNames().get(column.id())))
                        .toList());
    }

    /** Returns the name that now denotes the column {@code textName}. Aliases and hidden columns keep their names. */
    String getCurrentColumnName(String textName) {
        Alias alias = getCurrentAlias();
        int index = listTextNames().indexOf(textName);
        return index < (alias == null ? 0 : alias.columns().size())
                ? textName
                : currentColumns.get(index).name();
    }

    boolean hasNewColumnName() {
        return currentColumns.stream()
                .anyMatch(column -> !column.name().equals(source.columnNames().get(column.id())));
    }

    boolean isAltered() {
        return !isInScope
                || !currentName.equals(reference.name())
                || hasNewColumnName()
                || currentColumns.size() != source.columnNames().size();
    }
}
