package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.RelationName;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.sql.syntax.ExpressionNode.ColumnName;
import com.sonmar.sql.syntax.ExpressionNode.Star;
import com.sonmar.sql.syntax.FromItem.TableReference;
import com.sonmar.sql.syntax.SqlException;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that a FROM clause defines, as expressions over its output columns.
 *
 * @param fields the columns that an unqualified name may refer to, in the order of {@code *}
 */
record Scope(List<Table> tables, List<Field> fields) {
    static final Scope EMPTY = new Scope(List.of(), List.of());

    /** A {@code hidden} field is not a part of {@code *}. A {@code dropped} one only keeps its name and position in a stored text. */
    record Field(String name, Expression value, boolean hidden, boolean dropped) {
        /** Starts the name of a hidden field for a column that is newer than the enclosing view. No identifier has it. */
        static final String ADDED_COLUMN_PREFIX = "\0";

        Field(String name, Expression value, boolean hidden) {
            this(name, value, hidden, false);
        }

        boolean isPartOfRow() {
            return !dropped && (!hidden || name.startsWith(ADDED_COLUMN_PREFIX));
        }
    }

    /**
     * One item of FROM.
     *
     * @param rowNames the current names of the fields in the row as a value
     * @param reference null unless the table is a relation of the catalog
     * @param isSchemaName whether a schema's name, followed by {@code name}, denotes this table
     */
    record Table(
            String name,
            List<Field> fields,
            List<String> rowNames,
            List<Expression> primaryKey,
            @Nullable TableReference reference,
            Predicate<String> isSchemaName) {
        Table(String name, List<Field> fields, List<String> rowNames, List<Expression> primaryKey) {
            this(name, fields, rowNames, primaryKey, null, _ -> false);
        }

        boolean hasQualifier(RelationName qualifier) {
            return qualifier.name().equals(name)
                    && (qualifier.schema() == null || isSchemaName.test(qualifier.schema()));
        }
    }

    /** Returns the scope of one table whose first columns are {@code values}, named by {@code names}. */
    static Scope of(String tableName, List<String> names, List<Expression> values) {
        List<Field> fields = IntStream.range(0, names.size())
                .mapToObj(index -> new Field(names.get(index), values.get(index), false))
                .toList();
        return new Scope(List.of(new Table(tableName, fields, names, List.of())), fields);
    }

    static List<Expression> shiftAll(List<Expression> expressions, int distance) {
        return Plans.rewriteAll(expressions, expression -> ColumnMapping.shiftColumns(expression, distance));
    }

    /** Returns this scope for a row that has {@code distance} more columns at its start. */
    Scope shift(int distance) {
        return new Scope(
                tables.stream()
                        .map(table -> new Table(
                                table.name(),
                                shiftFields(table.fields(), distance),
                                table.rowNames(),
                                shiftAll(table.primaryKey(), distance),
                                table.reference(),
                                table.isSchemaName()))
                        .toList(),
                shiftFields(fields, distance));
    }

    /** Returns this scope of one table, which {@code reference} names. Column aliases do not change its {@code rowNames}. */
    Scope withReference(TableReference reference, List<String> rowNames) {
        Table table = tables.getFirst();
        return new Scope(
                List.of(new Table(
                        table.name(), table.fields(), rowNames, table.primaryKey(), reference, table.isSchemaName())),
                fields);
    }

    /** Returns this scope of one table, whose name may follow each schema that {@code isSchemaName} accepts. */
    Scope withSchema(Predicate<String> isSchemaName) {
        Table table = tables.getFirst();
        return new Scope(
                List.of(new Table(
                        table.name(),
                        table.fields(),
                        table.rowNames(),
                        table.primaryKey(),
                        table.reference(),
                        isSchemaName)),
                fields);
    }

    Scope concatenate(Scope right) {
        for (Table table : right.tables) {
            if (findTable(new RelationName(null, table.name())) != null) {
                throw SqlState.DUPLICATE_ALIAS.toException("table name \"%s\" specified more than once", table.name());
            }
        }
        return new Scope(
                Stream.concat(tables.stream(), right.tables.stream()).toList(),
                Stream.concat(fields.stream(), right.fields.stream()).toList());
    }

    @Nullable
    Table findTable(RelationName name) {
        return tables.stream()
                .filter(table -> table.hasQualifier(name))
                .findFirst()
                .orElse(null);
    }

    @Nullable
    Field findField(ColumnName column) {
        List<Field> candidates = fields;
        if (column.qualifier() != null) {
            Table table = findTable(column.qualifier());
            candidates = table == null ? List.of() : table.fields();
        }
        Field found = null;
        for (Field field : candidates) {
            if (field.name().equals(column.name())) {
                if (found != null) {
                    throw new SqlException(
                            SqlState.AMBIGUOUS_COLUMN,
                            column.offset(),
                            "column reference \"%s\" is ambiguous",
                            column.name());
                }
                found = field;
            }
        }
        if (found != null && found.dropped()) {
            throw SqlState.UNDEFINED_COLUMN.toException("column \"%s\" has been dropped", column.name());
        }
        return found;
    }

    List<Field> getVisibleFields() {
        return fields.stream().filter(field -> !field.hidden()).toList();
    }

    List<Field> expandStar(Star star) {
        if (star.qualifier() == null) {
            if (tables.isEmpty()) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, star.offset(), "SELECT * with no tables specified is not valid");
            }
            return getVisibleFields();
        }
        Table table = findTable(star.qualifier());
        if (table == null) {
            throw createMissingTableError(star.offset(), star.qualifier());
        }
        return table.fields().stream().filter(field -> !field.hidden()).toList();
    }

    static SqlException createMissingTableError(int offset, RelationName name) {
        return new SqlException(SqlState.UNDEFINED_TABLE, offset, "missing FROM-clause entry for table \"%s\"", name);
    }

    private static List<Field> shiftFields(List<Field> fields, int distance) {
        return fields.stream()
                .map(field -> new Field(
                        field.name(),
                        ColumnMapping.shiftColumns(field.value(), distance),
                        field.hidden(),
                        field.dropped()))
                .toList();
    }
}
