package com.sonmar.sql.binder;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.TableOption;
import com.sonmar.common.settings.Setting;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Interval;
import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.time.IntervalParser;
import com.sonmar.sql.statement.SchemaCommand;
import com.sonmar.sql.syntax.Identifier;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.StatementNode.ColumnDefinition;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The changes of ALTER TABLE. After each of them every stored row is still valid, so none reads or rewrites data. */
public final class TableAlterations {
    private static final List<TypeKind> INTEGER_KINDS = List.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

    private TableAlterations() {}

    public static int getColumnIndex(String relationName, List<Column> columns, String name) {
        return IntStream.range(0, columns.size())
                .filter(index -> columns.get(index).name().equals(name))
                .findFirst()
                .orElseThrow(() -> SqlState.UNDEFINED_COLUMN.toException(
                        "column \"%s\" of relation \"%s\" does not exist", name, relationName));
    }

    public static List<Column> renameColumn(
            String relationName, List<Column> columns, SchemaCommand.RenameColumn rename) {
        int index = getColumnIndex(relationName, columns, rename.column());
        checkNameIsFree(relationName, columns, rename.newName());
        CreateTableBinder.checkColumnName(new Identifier(0, rename.newName()));
        return replaceColumn(columns, index, columns.get(index).withName(rename.newName()));
    }

    public static TableDefinition addColumn(TableDefinition table, ColumnDefinition column) {
        checkNameIsFree(table.name(), table.columns(), column.name().name());
        CreateTableBinder.checkColumnName(column.name());
        CreateTableBinder.checkColumnType(column.name(), column.type());
        CreateTableBinder.checkColumnCount(table.lastColumnId() + 1);
        if (column.notNull()) {
            throw SqlException.forUnsupported(column.name().offset(), "adding a NOT NULL column");
        }
        List<Column> columns = new ArrayList<>(table.columns());
        columns.add(new Column(table.lastColumnId() + 1, column.name().name(), column.type(), true));
        return table.withColumns(columns);
    }

    public static TableDefinition dropColumn(TableDefinition table, int index) {
        List<Column> columns = new ArrayList<>(table.columns());
        String name = columns.remove(index).name();
        if (isKeyColumn(table, index)
                || Objects.equals(table.timeColumn(), index)
                || isVersionColumn(table, index)
                || columns.isEmpty()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "cannot drop column \"%s\" of table \"%s\": it is a key column, the time column, the version column or the only column",
                    name, table.name());
        }
        return table.withColumns(columns);
    }

    public static TableDefinition setColumnType(TableDefinition table, int index, DataType type) {
        Column column = table.columns().get(index);
        if (!isWidening(column.type(), type)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "cannot change column \"%s\" from %s to %s: a column can only be widened, and a numeric keeps its scale",
                    column.name(), column.type(), type);
        }
        CreateTableBinder.checkColumnType(new Identifier(0, column.name()), type);
        if (table.isVersioned() && isKeyColumn(table, index) && !type.equals(column.type())) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "cannot widen key column \"%s\" of a table with a version_column", column.name());
        }
        if (isKeyColumn(table, index)
                && type.getRepresentation() != column.type().getRepresentation()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "cannot widen key column \"%s\" beyond %d digits, because its rows would change buckets",
                    column.name(), DataType.MAX_LONG_PRECISION);
        }
        return table.withColumns(
                replaceColumn(table.columns(), index, new Column(column.id(), column.name(), type, column.nullable())));
    }

    public static TableDefinition dropNotNull(TableDefinition table, int index) {
        Column column = table.columns().get(index);
        if (table.primaryKey().contains(index)) {
            throw SqlState.INVALID_TABLE_DEFINITION.toException("column \"%s\" is in a primary key", column.name());
        }
        if (isVersionColumn(table, index)) {
            throw SqlState.INVALID_TABLE_DEFINITION.toException("column \"%s\" is the version column", column.name());
        }
        return table.withColumns(
                replaceColumn(table.columns(), index, new Column(column.id(), column.name(), column.type(), true)));
    }

    /** Sets an option, or resets it if {@code value} is null. */
    public static TableDefinition setOption(TableDefinition table, String name, @Nullable String value) {
        if (CreateTableBinder.FIXED_OPTION_NAMES.contains(name)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "table option %s cannot be changed, because it determines which rows are stored, or where", name);
        }
        TableOption option = Stream.of(TableOption.values())
                .filter(candidate -> candidate.getSqlName().equals(name))
                .findFirst()
                .orElseThrow(() -> SqlState.INVALID_PARAMETER_VALUE.toException(
                        "invalid table option %s: the options are %s",
                        name,
                        Stream.concat(
                                        CreateTableBinder.FIXED_OPTION_NAMES.stream(),
                                        Stream.of(TableOption.values()).map(TableOption::getSqlName))
                                .distinct()
                                .collect(Collectors.joining(", "))));
        try {
            if (value != null && option == TableOption.RETENTION) {
                checkRetention(table, value);
            } else if (value != null && !Setting.parseDuration(value).isPositive()) {
                throw new IllegalArgumentException("expected a duration above 0");
            }
        } catch (IllegalArgumentException | ArithmeticException | SonmarException e) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "invalid table option %s = '%s': %s", name, value, e.getMessage());
        }
        Map<TableOption, String> options = new EnumMap<>(TableOption.class);
        options.putAll(table.options());
        options.compute(option, (_, _) -> value);
        return table.withOptions(options);
    }

    /** These are Iceberg's type promotions, and those between types that it stores alike. */
    private static boolean isWidening(DataType source, DataType target) {
        return source.equals(target)
                || switch (source.kind()) {
                    case SMALLINT, INTEGER ->
                        INTEGER_KINDS.indexOf(target.kind()) > INTEGER_KINDS.indexOf(source.kind());
                    case REAL -> target.equals(DataType.DOUBLE);
                    case NUMERIC ->
                        target.kind() == TypeKind.NUMERIC
                                && target.scale() == source.scale()
                                && source.precision() > 0
                                && target.precision() >= source.precision();
                    case TEXT, VARCHAR ->
                        target.equals(DataType.TEXT)
                                || target.equals(DataType.VARCHAR)
                                || (target.kind() == TypeKind.VARCHAR
                                        && source.precision() > 0
                                        && target.precision() > source.precision());
                    default -> false;
                };
    }

    private static boolean isVersionColumn(TableDefinition table, int index) {
        return table.findVersionColumn().equals(OptionalInt.of(index));
    }

    private static boolean isKeyColumn(TableDefinition table, int index) {
        return table.primaryKey().contains(index) || table.bucketKey().contains(index);
    }

    private static void checkNameIsFree(String relationName, List<Column> columns, String name) {
        if (columns.stream().anyMatch(column -> column.name().equals(name))) {
            throw SqlState.DUPLICATE_COLUMN.toException(
                    "column \"%s\" of relation \"%s\" already exists", name, relationName);
        }
    }

    private static List<Column> replaceColumn(List<Column> columns, int index, Column column) {
        List<Column> replaced = new ArrayList<>(columns);
        replaced.set(index, column);
        return replaced;
    }

    /** PostgreSQL reads '30' as seconds and '6m' as minutes, which must not be taken for days or months. */
    private static void checkRetention(TableDefinition table, String value) {
        if (table.timeColumn() == null) {
            throw new IllegalArgumentException("the table has no time_column");
        }
        Interval retention = IntervalParser.parse(value);
        if (retention.months() < 0 || retention.days() < 0 || retention.micros() < 0 || retention.getTotalDays() < 1) {
            throw new IllegalArgumentException(
                    "expected an interval of at least one day, such as '90 days' or '6 years'");
        }
    }
}
