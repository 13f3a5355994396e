package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.ColumnDefault;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.VolatileCallBinder;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.statement.BoundStatement;
import com.sonmar.sql.statement.BoundStatement.OnConflict;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.FromItem.TableReference;
import com.sonmar.sql.syntax.Identifier;
import com.sonmar.sql.syntax.QueryBody;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.StatementNode.Assignment;
import com.sonmar.sql.syntax.StatementNode.ConflictClause;
import com.sonmar.sql.syntax.StatementNode.CopyFromNode;
import com.sonmar.sql.syntax.StatementNode.DeleteNode;
import com.sonmar.sql.syntax.StatementNode.InsertNode;
import com.sonmar.sql.syntax.StatementNode.UpdateNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a statement that writes to one table. */
final class WriteBinder {
    /** If a VALUES list omits more values than this, a projection adds them, so that the plan's size follows that of the text. */
    private static final long MAX_STORED_NULL_COUNT = 1 << 16;

    private static final Set<TypeKind> INTEGER_KINDS = Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);
    private static final Set<TypeKind> TEXT_KINDS = Set.of(TypeKind.TEXT, TypeKind.VARCHAR);

    private final Environment environment;
    private final BindContext context;
    private final TableReference reference;
    private final TableDefinition table;

    WriteBinder(BindContext context, List<QueryNode.CommonTable> commonTables, TableReference reference) {
        this.context = context;
        this.reference = reference;
        environment = Environment.of(context).withCommonTables(commonTables);
        table = context.getTable(reference);
    }

    TableDefinition getTable() {
        return table;
    }

    Environment getEnvironment() {
        return environment;
    }

    BoundStatement bindCopy(CopyFromNode copy) {
        List<Integer> columns = resolveColumns(copy.columns());
        List<Integer> defaultedColumns = listDefaultedColumns(columns);
        if (!defaultedColumns.isEmpty()) {
            throw SqlException.forUnsupported(
                    reference.offset(),
                    "a COPY that omits column \""
                            + table.columns().get(defaultedColumns.getFirst()).name() + "\", which has a default,");
        }
        CopyOptions options = CopyOptionsBinder.bind(copy.options());
        if (options.format() == CopyOptions.Format.PARQUET) {
            throw SqlException.forUnsupported(reference.offset(), "COPY FROM in Parquet (use sonmar import)");
        }
        return new BoundStatement.CopyFrom(table, columns, options);
    }

    BoundStatement bindInsert(InsertNode insert, ReturningBinder returning) {
        List<Integer> columns = resolveColumns(insert.columns());
        QueryNode source = insert.source();
        PlanNode plan;
        if (source.body() instanceof QueryBody.ValuesList values && !source.hasOrderOrLimit()) {
            checkValueCount(insert.columns(), values.rows().getFirst().size(), columns.size());
            plan = bindValues(environment.withCommonTables(source.commonTables()), values, columns);
            List<Integer> defaultedColumns = listDefaultedColumns(
                    columns.subList(0, values.rows().getFirst().size()));
            if (!defaultedColumns.isEmpty()) {
                Relation rows = context.getRelations().createLeaf(plan);
                plan = rows.project(addDefaults(rows.getColumns(), defaultedColumns))
                        .toPlan();
            }
        } else {
            BoundQuery query = new QueryBinder(environment).bind(source);
            checkValueCount(insert.columns(), query.outputs().size(), columns.size());
            List<Expression> row = createNullRow();
            for (int index = 0; index < query.outputs().size(); index++) {
                assign(row, columns.get(index), query.outputs().get(index), reference.offset());
            }
            plan = query.input()
                    .project(addDefaults(
                            row,
                            listDefaultedColumns(
                                    columns.subList(0, query.outputs().size()))))
                    .toPlan();
        }
        OnConflict onConflict = insert.onConflict() == null ? null : bindConflictClause(insert.onConflict());
        if (returning.hasItems()) {
            returning.bindItems(table, scanTarget(), true);
        }
        return new BoundStatement.Insert(
                table,
                plan,
                onConflict,
                returning.findResult(),
                context.getParameters().build());
    }

    BoundStatement bindUpdate(UpdateNode update, ReturningBinder returning) {
        FromBinder.Source target = scanTarget();
        FromBinder.Source scan = new FromBinder(environment).appendItems(target, update.from());
        RowSource rows = filterRows(scan, update.where());
        ExpressionBinder binder = new ExpressionBinder(environment, scan.scope(), Clause.UPDATE);
        List<Expression> newRow =
                new ArrayList<>(rows.resolveAll(bindAssignments(binder, update.assignments(), Map.of())));
        if (!table.isKeyed()) {
            newRow.addAll(listRowLocation(target));
        }
        newRow.addAll(returning.bindItems(table, scan, true));
        return new BoundStatement.Update(
                table,
                rows.getRelation().project(newRow).toPlan(),
                returning.findResult(),
                context.getParameters().build());
    }

    BoundStatement bindDelete(DeleteNode delete, ReturningBinder returning) {
        FromBinder.Source target = scanTarget();
        FromBinder.Source scan = new FromBinder(environment).appendItems(target, delete.using());
        Relation rows = filterRows(scan, delete.where()).getRelation();
        List<Expression> outputs = new ArrayList<>(
                table.isKeyed()
                        ? table.primaryKey().stream()
                                .map(rows.getColumns()::get)
                                .toList()
                        : listRowLocation(target));
        outputs.addAll(returning.bindItems(table, scan, false));
        return new BoundStatement.Delete(
                table,
                rows.project(outputs).toPlan(),
                returning.findResult(),
                context.getParameters().build());
    }

    /** Returns the whole row that has {@code values} in the columns {@code columnNames}, and defaults in the others. */
    List<Expression> bindNewRow(ExpressionBinder binder, List<Identifier> columnNames, List<ExpressionNode> values) {
        List<Integer> columns = resolveColumns(columnNames);
        checkValueCount(columnNames, values.size(), columns.size());
        List<Expression> row = createNullRow();
        for (int index = 0; index < values.size(); index++) {
            bindAssignedValue(binder, row, columns.get(index), values.get(index));
        }
        return addDefaults(row, listDefaultedColumns(columns.subList(0, values.size())));
    }

    /** Each value is converted to its column's type directly, and constant rows skip the optimizer. */
    private PlanNode bindValues(Environment valuesEnvironment, QueryBody.ValuesList values, List<Integer> columns) {
        ExpressionBinder binder = new ExpressionBinder(valuesEnvironment, Scope.EMPTY, Clause.VALUES);
        List<Integer> givenColumns = columns.subList(0, values.rows().getFirst().size());
        boolean storesNulls = (long) (table.columns().size() - givenColumns.size())
                        * values.rows().size()
                <= MAX_STORED_NULL_COUNT;
        List<Expression> row = createNullRow();
        List<List<Expression>> rows = new ArrayList<>(values.rows().size());
        for (List<ExpressionNode> nodes : values.rows()) {
            for (int index = 0; index < nodes.size(); index++) {
                bindAssignedValue(binder, row, columns.get(index), nodes.get(index));
            }
            rows.add(
                    storesNulls
                            ? new ArrayList<>(row)
                            : givenColumns.stream().map(row::get).toList());
        }
        List<DataType> types = storesNulls
                ? table.getColumnTypes()
                : givenColumns.stream().map(table::getColumnType).toList();
        PlanNode plan = context.getPlaceholders().isEmpty()
                ? context.getCallSites().getNextSite() == 0
                        ? new PlanNode.Values(types, rows)
                        : VolatileCallBinder.bindPlan(new PlanNode.Values(types, rows))
                : new QueryBinder(valuesEnvironment).createRows(rows).toPlan();
        if (storesNulls) {
            return plan;
        }
        for (int index = 0; index < types.size(); index++) {
            row.set(givenColumns.get(index), new Expression.ColumnReference(index, types.get(index)));
        }
        return new PlanNode.Project(plan, row);
    }

    private void checkValueCount(List<Identifier> columnNames, int valueCount, int columnCount) {
        if (valueCount > columnCount || (valueCount < columnCount && !columnNames.isEmpty())) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    reference.offset(),
                    valueCount > columnCount
                            ? "INSERT has more expressions than target columns"
                            : "INSERT has more target columns than expressions");
        }
    }

    /** An append-only table has no conflicts, so its DO NOTHING without a target is a plain insert. */
    private @Nullable OnConflict bindConflictClause(ConflictClause clause) {
        Set<Integer> target = clause.target().stream().map(this::resolveColumn).collect(Collectors.toSet());
        if (!target.isEmpty() && !target.equals(Set.copyOf(table.primaryKey()))) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    clause.offset(),
                    "there is no unique or exclusion constraint matching the ON CONFLICT specification");
        }
        if (clause.assignments().isEmpty()) {
            return table.isKeyed() ? new OnConflict.DoNothing() : null;
        }
        List<String> names = table.columns().stream().map(Column::name).toList();
        List<Expression> columns = Relation.referenceColumns(table.getColumnTypes());
        Scope scope = Scope.of(
                        reference.alias() == null
                                ? reference.name()
                                : reference.alias().name(),
                        names,
                        columns)
                .withSchema(context.getNamedRelations().createSchemaMatcher(reference))
                .concatenate(Scope.of("excluded", names, columns).shift(columns.size()));
        ExpressionBinder binder = new ExpressionBinder(environment, scope, Clause.ON_CONFLICT);
        List<Expression> newRow = bindAssignments(binder, clause.assignments(), Map.of());
        List<Expression> key = table.primaryKey().stream().map(columns::get).toList();
        return new OnConflict.DoUpdate(
                VolatileCallBinder.bindExpression(binder.bindCondition("WHERE", clause.where()), key),
                Plans.rewriteAll(newRow, value -> VolatileCallBinder.bindExpression(value, key)));
    }

    /** The result starts with the table's columns. */
    FromBinder.Source scanTarget() {
        FromBinder.Source scan = new FromBinder(environment)
                .bindScan(table, reference.alias(), table.isKeyed() ? List.of() : List.of(HiddenColumn.ROW_IDENTITY));
        return new FromBinder.Source(
                scan.relation(),
                scan.scope().withSchema(context.getNamedRelations().createSchemaMatcher(reference)));
    }

    /** Returns what locates a row of a table without a primary key: its identity, and its time if the table has a time column. */
    List<Expression> listRowLocation(FromBinder.Source target) {
        List<Expression> columns = target.relation().getColumns();
        return table.timeColumn() instanceof Integer timeColumn
                ? List.of(columns.getLast(), columns.get(timeColumn))
                : List.of(columns.getLast());
    }

    private RowSource filterRows(FromBinder.Source scan, @Nullable ExpressionNode where) {
        RowSource rows = new RowSource(context, scan.relation());
        rows.filter(new ExpressionBinder(environment, scan.scope(), Clause.WHERE).bindCondition("WHERE", where));
        return rows;
    }

    /** Returns {@code value} without a conversion that keeps unequal values unequal. */
    static Expression removeCast(Expression value) {
        return value instanceof Expression.Cast cast
                        && cast.context() != Expression.CastContext.EXPLICIT
                        && Stream.of(INTEGER_KINDS, TEXT_KINDS)
                                .anyMatch(kinds -> kinds.contains(cast.type().kind())
                                        && kinds.contains(cast.operand().type().kind()))
                ? cast.operand()
                : value;
    }

    /** Returns the whole new row, over an input that starts with the old row. {@code equalValues} has, by column, a value that equals the old one. */
    List<Expression> bindAssignments(
            ExpressionBinder binder, List<Assignment> assignments, Map<Integer, Expression> equalValues) {
        List<Expression> oldRow = Relation.referenceColumns(table.getColumnTypes());
        List<Expression> excludedRow = Scope.shiftAll(oldRow, oldRow.size());
        List<Expression> row = new ArrayList<>(oldRow);
        Set<Integer> assigned = new HashSet<>();
        for (Assignment assignment : assignments) {
            Identifier name = assignment.column();
            int column = resolveColumn(name);
            if (!assigned.add(column)) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR,
                        name.offset(),
                        "multiple assignments to same column \"%s\"",
                        name.name());
            }
            bindAssignedValue(binder, row, column, assignment.value());
            boolean isUnchanged = row.get(column).equals(oldRow.get(column))
                    || removeCast(row.get(column)).equals(equalValues.get(column))
                    || (binder.getClause() == Clause.ON_CONFLICT
                            && row.get(column).equals(excludedRow.get(column)));
            if (table.primaryKey().contains(column) && !isUnchanged) {
                throw SqlException.forUnsupported(name.offset(), "changing primary key column \"" + name.name() + "\"");
            }
            if (table.primaryKey().contains(column) && equalValues.containsKey(column)) {
                row.set(column, oldRow.get(column));
            }
        }
        return List.copyOf(row);
    }

    private void bindAssignedValue(ExpressionBinder binder, List<Expression> row, int column, ExpressionNode node) {
        Expression value = node instanceof ExpressionNode.DefaultValue ? bindDefault(column) : binder.bind(node);
        assign(row, column, value, node.offset());
    }

    /** Returns the indexes of the columns that have a default and are not among {@code givenColumns}. */
    private List<Integer> listDefaultedColumns(List<Integer> givenColumns) {
        Map<Integer, ColumnDefault> defaults = context.getNamedRelations().getColumnDefaults(table);
        return IntStream.range(0, table.columns().size())
                .filter(index -> defaults.containsKey(table.columns().get(index).id()) && !givenColumns.contains(index))
                .boxed()
                .toList();
    }

    private List<Expression> addDefaults(List<Expression> row, List<Integer> defaultedColumns) {
        List<Expression> completed = new ArrayList<>(row);
        defaultedColumns.forEach(index -> completed.set(index, bindDefault(index)));
        return completed;
    }

    private Expression bindDefault(int index) {
        Column column = table.columns().get(index);
        NamedRelations relations = context.getNamedRelations();
        return relations.getColumnDefaults(table).get(column.id()) instanceof ColumnDefault value
                ? relations.bindDefault(context, column, value, null)
                : Coercions.UNTYPED_NULL;
    }

    private void assign(List<Expression> row, int column, Expression value, int offset) {
        row.set(
                column,
                context.getCoercions().coerceToColumn(value, table.columns().get(column), offset));
    }

    List<Expression> createNullRow() {
        List<Expression> row = new ArrayList<>();
        table.columns().forEach(column -> row.add(new Constant(Value.ofNull(column.type()))));
        return row;
    }

    private List<Integer> resolveColumns(List<Identifier> names) {
        if (names.isEmpty()) {
            return IntStream.range(0, table.columns().size()).boxed().toList();
        }
        Set<Integer> columns = new LinkedHashSet<>();
        for (Identifier name : names) {
            if (!columns.add(resolveColumn(name))) {
                throw CreateTableBinder.createDuplicateColumnError(name);
            }
        }
        return List.copyOf(columns);
    }

    private int resolveColumn(Identifier name) {
        return table.findColumn(name.name())
                .orElseThrow(() -> new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        name.offset(),
                        "column \"%s\" of relation \"%s\" does not exist",
                        name.name(),
                        table.name()));
    }
}
