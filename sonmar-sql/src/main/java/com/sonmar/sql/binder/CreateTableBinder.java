package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.schema.TableOption;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.functions.numeric.Numerics;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.Identifier;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.StatementNode;
import com.sonmar.sql.syntax.StatementNode.ColumnDefinition;
import com.sonmar.sql.syntax.StatementNode.CreateTableNode;
import com.sonmar.sql.syntax.StatementNode.Option;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Validates a CREATE TABLE. */
final class CreateTableBinder {
    static final List<String> FIXED_OPTION_NAMES = List.of("buckets", "bucket_key", "time_column", "version_column");

    private static final int MAX_COLUMN_COUNT = 1600;
    private static final int MAX_NUMERIC_PRECISION = 38;

    /** The field of an ingested row that marks a delete. */
    private static final String OPERATION_FIELD = "_op";

    private static final Set<TypeKind> QUERY_ONLY_KINDS = Set.of(
            TypeKind.JSON, TypeKind.OID, TypeKind.REGCLASS, TypeKind.REGTYPE, TypeKind.REGNAMESPACE, TypeKind.REGROLE);
    private static final Set<TypeKind> INEXACT_KINDS =
            Set.of(TypeKind.REAL, TypeKind.DOUBLE, TypeKind.JSONB, TypeKind.INTERVAL, TypeKind.ARRAY);
    private static final Set<TypeKind> TIME_KINDS = Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

    private final CreateTableNode node;
    private final Map<String, Integer> columnIndexes = new HashMap<>();

    CreateTableBinder(CreateTableNode node) {
        this.node = node;
    }

    /**
     * A {@code numeric} whose type comes from neither a source column nor a cast, such as a sum, gets the largest
     * precision and the scale of its expression. Iceberg needs both. One whose scale has no bound stays without a precision.
     */
    static BoundStatement.Query deriveNumericTypes(BoundStatement.Query query) {
        List<Integer> scales = NumericScales.deriveScales(query.plan());
        List<Expression> inputs = Plans.getColumns(query.plan());
        List<BoundStatement.OutputColumn> columns = new ArrayList<>();
        List<Expression> values = new ArrayList<>();
        for (int index = 0; index < query.columns().size(); index++) {
            BoundStatement.OutputColumn output = query.columns().get(index);
            DataType type = output.type().kind() == TypeKind.NUMERIC && !hasDeclaredType(query.plan(), index)
                    ? createDerivedType(scales.get(index))
                    : output.type();
            columns.add(new BoundStatement.OutputColumn(output.name(), type));
            values.add(Expressions.cast(inputs.get(index), type));
        }
        return new BoundStatement.Query(
                new PlanNode.Project(query.plan(), values), columns, query.parameters(), query.cutHint());
    }

    static BoundStatement.CreateTable bindWithQuery(StatementNode.CreateTableAsNode node, BoundStatement.Query query) {
        if (node.columnNames().size() > query.columns().size()) {
            throw SqlState.SYNTAX_ERROR.toException("too many column names were specified");
        }
        BoundStatement.Query stored = deriveNumericTypes(query);
        List<ColumnDefinition> columns = new ArrayList<>();
        for (int index = 0; index < query.columns().size(); index++) {
            BoundStatement.OutputColumn output = stored.columns().get(index);
            Identifier name = index < node.columnNames().size()
                    ? node.columnNames().get(index)
                    : new Identifier(0, output.name());
            checkColumnType(name, output.type());
            columns.add(new ColumnDefinition(name, output.type(), false));
        }
        TableDefinition table = new CreateTableBinder(
                        new CreateTableNode(node.name(), node.ifNotExists(), columns, List.of(), node.options()))
                .defineTable();
        PlanNode rows = node.withData() ? stored.plan() : new PlanNode.Values(table.getColumnTypes(), List.of());
        return new BoundStatement.CreateTable(
                table,
                node.ifNotExists(),
                new BoundStatement.Query(
                        rows, query.columns(), query.parameters(), node.withData() ? query.cutHint() : null));
    }

    /** Returns whether the output {@code index} of {@code plan} has the type of a table's column or of a cast. */
    private static boolean hasDeclaredType(PlanNode plan, int index) {
        return switch (plan) {
            case PlanNode.Scan _ -> true;
            case PlanNode.Project project ->
                hasDeclaredType(project.input(), project.expressions().get(index));
            case PlanNode.Aggregate aggregate ->
                index < aggregate.groupKeys().size()
                        && hasDeclaredType(
                                aggregate.input(), aggregate.groupKeys().get(index));
            case PlanNode.UnionAll union ->
                isCommonTypeDeclared(
                        plan.getOutputTypes().get(index),
                        union.inputs().stream().map(input -> hasDeclaredType(input, index)));
            case PlanNode.Values values ->
                isCommonTypeDeclared(
                        values.types().get(index),
                        values.rows().stream().map(row -> hasDeclaredType(plan, row.get(index))));
            // The outputs of the other nodes start with those of their inputs.
            default -> {
                int inputIndex = index;
                for (PlanNode input : Plans.getInputs(plan)) {
                    if (inputIndex < input.getOutputTypes().size()) {
                        yield hasDeclaredType(input, inputIndex);
                    }
                    inputIndex -= input.getOutputTypes().size();
                }
                yield false;
            }
        };
    }

    private static boolean hasDeclaredType(PlanNode input, Expression expression) {
        return switch (expression) {
            case Expression.ColumnReference column -> hasDeclaredType(input, column.index());
            case Expression.Cast cast ->
                cast.type().equals(cast.operand().type())
                        || (cast.context() == CastContext.EXPLICIT
                                && cast.type().precision() > 0);
            case Expression.Coalesce coalesce ->
                coalesce.operands().stream().allMatch(operand -> hasDeclaredType(input, operand));
            case Expression.Case choice ->
                hasDeclaredType(input, choice.otherwise())
                        && choice.results().stream().allMatch(result -> hasDeclaredType(input, result));
            default -> false;
        };
    }

    /** One operand suffices to declare a {@code numeric} without a precision, since that type rounds no value of the others. */
    private static boolean isCommonTypeDeclared(DataType type, Stream<Boolean> areOperandsDeclared) {
        return type.equals(DataType.NUMERIC)
                ? areOperandsDeclared.anyMatch(Boolean::booleanValue)
                : areOperandsDeclared.allMatch(Boolean::booleanValue);
    }

    /** Marks a {@code numeric} output whose type a cast in {@code node} declares by an identity cast, which the binder creates nowhere else. */
    static Expression markDeclaredType(ExpressionNode node, Expression output) {
        return output.type().kind() == TypeKind.NUMERIC && hasCastToType(node, output.type())
                ? new Expression.Cast(output, output.type(), CastContext.EXPLICIT)
                : output;
    }

    private static boolean hasCastToType(ExpressionNode node, DataType type) {
        return switch (node) {
            case ExpressionNode.TypeCast cast -> cast.type().equals(type);
            case ExpressionNode.Operation operation
            when operation.operands().size() == 1 ->
                type.equals(DataType.NUMERIC)
                        && hasCastToType(operation.operands().getFirst(), type);
            case ExpressionNode.FunctionCall call
            when call.name().equals("coalesce") ->
                isCommonTypeDeclared(type, call.arguments().stream().map(argument -> hasCastToType(argument, type)));
            case ExpressionNode.ScalarSubquery subquery
            when subquery.query().body() instanceof QueryBody.Select select ->
                select.items().stream().anyMatch(item -> hasCastToType(item.expression(), type));
            case ExpressionNode.CaseExpression choice ->
                isCommonTypeDeclared(
                        type,
                        Stream.concat(choice.results().stream(), Stream.ofNullable(choice.otherwise()))
                                .map(result -> hasCastToType(result, type)));
            default -> false;
        };
    }

    /** Only a value that is already rounded, such as a quotient, loses decimals. A column with the {@code scale} of its expression refuses a value with more decimals. */
    private static DataType createDerivedType(int scale) {
        return switch (scale) {
            case NumericScales.ROUNDED -> Numerics.STORED_QUOTIENT_TYPE;
            case NumericScales.UNBOUNDED -> DataType.NUMERIC;
            default ->
                new DataType(
                        TypeKind.NUMERIC, MAX_NUMERIC_PRECISION, Math.min(scale, MAX_NUMERIC_PRECISION), null, true);
        };
    }

    TableDefinition bind() {
        node.columns().forEach(column -> checkColumnType(column.name(), column.type()));
        return defineTable();
    }

    private TableDefinition defineTable() {
        checkColumnCount(node.columns().size());
        node.columns().forEach(this::addColumn);
        List<Integer> primaryKey = resolveKey(node.primaryKey(), "primary key");
        List<Column> columns = new ArrayList<>();
        for (ColumnDefinition column : node.columns()) {
            boolean nullable = !column.notNull() && !primaryKey.contains(columns.size());
            columns.add(new Column(columns.size() + 1, column.name().name(), column.type(), nullable));
        }
        int bucketCount = TableDefinition.DEFAULT_BUCKET_COUNT;
        List<Integer> bucketKey = primaryKey;
        Integer timeColumn = null;
        Map<TableOption, String> fixedOptions = Map.of();
        Set<String> optionNames = new HashSet<>();
        List<Option> otherOptions = new ArrayList<>();
        for (Option option : node.options()) {
            if (!optionNames.add(option.name())) {
                throw createOptionError(option, "it is specified more than once");
            }
            switch (option.name()) {
                case "buckets" -> bucketCount = parseBucketCount(option);
                case "bucket_key" -> bucketKey = resolveBucketKey(option, primaryKey);
                case "time_column" -> timeColumn = resolveTimeColumn(option);
                case "version_column" -> {
                    Column column = columns.get(resolveVersionColumn(option, primaryKey));
                    columns.set(columns.indexOf(column), new Column(column.id(), column.name(), column.type(), false));
                    fixedOptions = Map.of(TableOption.VERSION_COLUMN, Integer.toString(column.id()));
                }
                default -> otherOptions.add(option);
            }
        }
        TableDefinition table = new TableDefinition(
                        0, node.name(), List.copyOf(columns), primaryKey, bucketCount, bucketKey, timeColumn)
                .withOptions(fixedOptions);
        for (Option option : otherOptions) {
            table = TableAlterations.setOption(table, option.name(), option.value());
        }
        return table;
    }

    /** Dropped columns count, because log entries keep a placeholder for each. */
    static void checkColumnCount(int count) {
        if (count > MAX_COLUMN_COUNT) {
            throw SqlState.TOO_MANY_COLUMNS.toException("tables can have at most %d columns", MAX_COLUMN_COUNT);
        }
        if (count == 0) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("a table without columns is not supported");
        }
    }

    static SqlException createDuplicateColumnError(Identifier name) {
        return new SqlException(
                SqlState.DUPLICATE_COLUMN, name.offset(), "column \"%s\" specified more than once", name.name());
    }

    private void addColumn(ColumnDefinition column) {
        Identifier name = column.name();
        if (columnIndexes.putIfAbsent(name.name(), columnIndexes.size()) != null) {
            throw createDuplicateColumnError(name);
        }
        checkColumnName(name);
    }

    static void checkColumnName(Identifier name) {
        if (FromBinder.HIDDEN_COLUMN_NAMES.contains(name.name())
                || name.name().equals(OPERATION_FIELD)
                || name.name().startsWith("_sonmar_")) {
            throw new SqlException(
                    SqlState.DUPLICATE_COLUMN,
                    name.offset(),
                    "column name \"%s\" conflicts with a system column name",
                    name.name());
        }
    }

    static void checkColumnType(Identifier name, DataType type) {
        DataType scalarType = Objects.requireNonNullElse(type.elementType(), type);
        boolean isStorableArray = type.getLowerBound() == 1
                && scalarType.kind() != TypeKind.INTERVAL
                && scalarType.kind() != TypeKind.JSONB;
        if (QUERY_ONLY_KINDS.contains(scalarType.kind())
                || TypeOids.isCatalogString(scalarType)
                || (type.kind() == TypeKind.ARRAY && !isStorableArray)) {
            throw SqlException.forUnsupported(
                    name.offset(), "storing type " + type + " in column \"" + name.name() + "\"");
        }
        if (type.kind() == TypeKind.NUMERIC && type.precision() > MAX_NUMERIC_PRECISION) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    name.offset(),
                    "column \"%s\" of type %s cannot be stored exactly; declare a precision of at most %d and a scale,"
                            + " such as numeric(18,2)",
                    name.name(),
                    type,
                    MAX_NUMERIC_PRECISION);
        }
    }

    private List<Integer> resolveKey(List<Identifier> names, String keyName) {
        Set<Integer> key = new LinkedHashSet<>();
        for (Identifier name : names) {
            int column = resolveColumn(name, keyName);
            if (!key.add(column)) {
                throw createDuplicateColumnError(name);
            }
            DataType type = node.columns().get(column).type();
            if (INEXACT_KINDS.contains(type.kind()) || type.equals(DataType.NUMERIC)) {
                throw SqlException.forUnsupported(
                        name.offset(), "column \"" + name.name() + "\" of type " + type + " in the " + keyName);
            }
        }
        return List.copyOf(key);
    }

    private int resolveColumn(Identifier name, String usage) {
        Integer column = columnIndexes.get(name.name());
        if (column == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    name.offset(),
                    "column \"%s\" named in %s does not exist",
                    name.name(),
                    usage);
        }
        return column;
    }

    /** A name in an option is taken literally if such a column exists, and otherwise as a SQL identifier. */
    private Identifier toIdentifier(Option option, String text) {
        String name = text.strip();
        if (!columnIndexes.containsKey(name)) {
            boolean isQuoted = name.length() > 2 && name.startsWith("\"") && name.endsWith("\"");
            name = isQuoted ? name.substring(1, name.length() - 1) : name.toLowerCase(Locale.ROOT);
        }
        return new Identifier(option.offset(), name);
    }

    private List<Integer> resolveBucketKey(Option option, List<Integer> primaryKey) {
        List<Integer> key = resolveKey(
                Stream.of(option.value().split(",", -1))
                        .map(name -> toIdentifier(option, name))
                        .toList(),
                option.name());
        if (!primaryKey.isEmpty() && !primaryKey.containsAll(key)) {
            throw createOptionError(option, "its columns must be columns of the primary key");
        }
        return key;
    }

    private int resolveTimeColumn(Option option) {
        int column = resolveColumn(toIdentifier(option, option.value()), option.name());
        DataType type = node.columns().get(column).type();
        if (!TIME_KINDS.contains(type.kind())) {
            throw createOptionError(option, "the column has type " + type + ", not date, timestamp or timestamptz");
        }
        return column;
    }

    private int resolveVersionColumn(Option option, List<Integer> primaryKey) {
        int column = resolveColumn(toIdentifier(option, option.value()), option.name());
        DataType type = node.columns().get(column).type();
        if (primaryKey.isEmpty() || primaryKey.contains(column)) {
            throw createOptionError(option, "the table needs a primary key, and the column must not be a part of it");
        }
        if (!TIME_KINDS.contains(type.kind()) && !Numerics.isInteger(type.kind())) {
            throw createOptionError(
                    option, "the column has type " + type + ", not an integer, date, timestamp or timestamptz");
        }
        return column;
    }

    private static int parseBucketCount(Option option) {
        int count = option.value().matches("\\d{1,9}") ? Integer.parseInt(option.value()) : 0;
        if (count < 1 || count > TableDefinition.MAX_BUCKET_COUNT) {
            throw createOptionError(option, "expected an integer from 1 to " + TableDefinition.MAX_BUCKET_COUNT);
        }
        return count;
    }

    private static SqlException createOptionError(Option option, String reason) {
        return new SqlException(
                SqlState.INVALID_PARAMETER_VALUE,
                option.offset(),
                "invalid table option %s = '%s': %s",
                option.name(),
                option.value(),
                reason);
    }
}
