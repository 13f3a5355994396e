package com.sonmar.sql.binder;

import com.sonmar.common.type.Value;
import com.sonmar.sql.syntax.ExpressionNode.ColumnName;
import com.sonmar.sql.syntax.ExpressionNode.Star;
import com.sonmar.sql.syntax.FromItem.TableReference;
import com.sonmar.sql.syntax.QueryBody.SelectItem;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the binder resolved the names in the view text {@code sql} to.
 *
 * @param columns the names that denote a column of one of {@code relations}
 * @param outputs the output columns of each select item
 * @param literalOffsets the offset of each literal, by the identity of its value
 * @param zonedLiterals the text, with its UTC offset, of each literal that depends on the view's time zone, and the qualified name of each {@code regclass} that the search path does not find
 * @param groupedKeyTableIds the tables whose primary key lets it read a column that is not grouped, or is named by a {@code regclass} literal
 */
record NameUses(
        String sql,
        Map<TableReference, RelationUse> relations,
        Map<ColumnName, RelationUse> columns,
        Map<SelectItem, List<Output>> outputs,
        IdentityHashMap<Value, Integer> literalOffsets,
        IdentityHashMap<Value, String> zonedLiterals,
        Set<Long> groupedKeyTableIds) {
    /** {@code table} is null unless a star selects the output from one table. */
    record Output(String label, Scope.@Nullable Table table) {}

    NameUses(String sql) {
        this(
                sql,
                new HashMap<>(),
                new HashMap<>(),
                new HashMap<>(),
                new IdentityHashMap<>(),
                new IdentityHashMap<>(),
                new TreeSet<>());
    }

    void addColumn(ColumnName column, Scope scope, Scope.Field field) {
        findRelation(findTable(scope, field)).ifPresent(relation -> columns.put(column, relation));
    }

    /** Adds the last item of {@code list}, unless it is in the body of a SQL function. */
    void addItem(SelectItem item, Scope scope, SelectList list) {
        if (item.span() == null || item.span().sql().equals(sql)) {
            outputs.put(
                    item,
                    item.expression() instanceof Star star
                            ? scope.expandStar(star).stream()
                                    .map(field -> new Output(field.name(), findTable(scope, field)))
                                    .toList()
                            : List.of(new Output(list.names().getLast(), null)));
        }
    }

    Optional<RelationUse> findRelation(Scope.@Nullable Table table) {
        return Optional.ofNullable(table).map(Scope.Table::reference).map(relations::get);
    }

    private static Scope.@Nullable Table findTable(Scope scope, Scope.Field field) {
        return scope.tables().stream()
                .filter(table -> table.fields().contains(field))
                .findFirst()
                .orElse(null);
    }
}
