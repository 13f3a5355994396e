package com.sonmar.sql.binder;

import com.google.common.collect.Streams;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Coalesce;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.DeniedColumns;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.binder.Scope.Field;
import com.sonmar.sql.binder.Scope.Table;
import com.sonmar.sql.syntax.Alias;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.FromItem;
import com.sonmar.sql.syntax.FromItem.DerivedTable;
import com.sonmar.sql.syntax.FromItem.FunctionTable;
import com.sonmar.sql.syntax.FromItem.JoinedTable;
import com.sonmar.sql.syntax.FromItem.TableReference;
import com.sonmar.sql.syntax.Identifier;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause. */
final class FromBinder {
    /** The hidden columns that have a SQL name, in the order in which scans output them. */
    static final List<String> HIDDEN_COLUMN_NAMES = List.of("_bucket", "_offset");

    record Source(Relation relation, Scope scope) {}

    private final Environment environment;
    private final BindContext context;

    FromBinder(Environment environment) {
        this.environment = environment;
        context = environment.context();
    }

    /** Returns {@code names} with the first ones replaced by the columns of {@code alias}. */
    static List<String> applyAlias(@Nullable Alias alias, List<String> names) {
        if (alias == null) {
            return names;
        }
        if (alias.columns().size() > names.size()) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    alias.offset(),
                    "table \"%s\" has %d columns available but %d columns specified",
                    alias.name(),
                    names.size(),
                    alias.columns().size());
        }
        return Stream.concat(
                        alias.columns().stream().map(Identifier::name),
                        names.stream().skip(alias.columns().size()))
                .toList();
    }

    Source bindAll(List<FromItem> items) {
        if (items.isEmpty()) {
            return new Source(context.getRelations().createSingleRow(), Scope.EMPTY);
        }
        return appendItems(bind(items.getFirst(), environment), items.subList(1, items.size()));
    }

    /** Returns the product of {@code first} and {@code items}. */
    Source appendItems(Source first, List<FromItem> items) {
        Source result = first;
        for (FromItem item : items) {
            Correlation correlation = new Correlation(context, result.scope(), Clause.FUNCTION_TABLE);
            Source right = bindRightSide(item, environment, correlation);
            Scope scope = result.scope()
                    .concatenate(right.scope().shift(result.relation().getColumnCount()));
            result = new Source(
                    join(JoinType.INNER, result.relation(), right.relation(), correlation, Expressions.TRUE), scope);
        }
        return result;
    }

    /** Scans the table's columns, the hidden ones, and then those that were added after the enclosing view was defined. */
    Source bindScan(TableDefinition table, @Nullable Alias alias) {
        return bindScan(table, alias, List.of());
    }

    /** Like {@link #bindScan(TableDefinition, Alias)}. The relation ends with {@code unnamedColumns}, which the scope lacks. */
    Source bindScan(TableDefinition table, @Nullable Alias alias, List<HiddenColumn> unnamedColumns) {
        int columnCount = table.columns().size();
        TableDefinition storedTable = context.getNamedRelations().getStoredTable(table);
        List<Integer> addedIndexes = IntStream.range(
                        columnCount, storedTable.columns().size())
                .boxed()
                .toList();
        List<Integer> indexes = Streams.concat(
                        IntStream.range(0, columnCount).boxed(),
                        Stream.of(HiddenColumn.BUCKET, HiddenColumn.OFFSET).map(HiddenColumn::getIndex),
                        addedIndexes.stream(),
                        unnamedColumns.stream().map(HiddenColumn::getIndex))
                .toList();
        Relation scan = context.getRelations().createLeaf(new PlanNode.Scan(storedTable, indexes));
        List<Expression> columns = scan.getColumns();
        List<String> names = new ArrayList<>(
                applyAlias(alias, table.columns().stream().map(Column::name).toList()));
        names.addAll(HIDDEN_COLUMN_NAMES);
        addedIndexes.forEach(index -> names.add(Field.ADDED_COLUMN_PREFIX + index));
        List<Field> fields = IntStream.range(0, names.size())
                .mapToObj(index -> new Field(names.get(index), columns.get(index), index >= columnCount))
                .toList();
        List<Expression> primaryKey =
                table.primaryKey().stream().map(columns::get).toList();
        Table entry = new Table(
                alias == null ? context.getNamedRelations().getQualifier(table) : alias.name(),
                fields,
                names,
                primaryKey);
        return new Source(scan, new Scope(List.of(entry), fields));
    }

    /** Binds an item that may read the row of {@code correlation}, which has the items to its left. */
    private Source bindRightSide(FromItem item, Environment lateral, Correlation correlation) {
        int firstSite = context.getCallSites().getNextSite();
        Source right = bind(item, lateral.withCorrelation(correlation));
        return new Source(
                context.getCallSites().repeatLateralItem(right.relation(), firstSite, correlation), right.scope());
    }

    /** {@code lateral} adds the items to the left, which a function or a LATERAL query may read. */
    private Source bind(FromItem item, Environment lateral) {
        return switch (item) {
            case TableReference table -> {
                BoundQuery commonTable = table.schema() == null ? environment.findCommonTable(table.name()) : null;
                yield commonTable == null
                        ? bindCatalogRelation(table)
                        : toSource(commonTable, table.name(), table.alias());
            }
            case FromItem.SampledTable(TableReference table, double percentage) -> {
                Source all = bind(table, lateral);
                Expression fraction = new Expression.Constant(new Value(DataType.DOUBLE, percentage / 100));
                yield new Source(
                        all.relation()
                                .filter(Expressions.compare(
                                        "<", context.getCallSites().createSampleCall(), fraction)),
                        all.scope());
            }
            case DerivedTable derived ->
                toSource(
                        context.getCallSites()
                                .bindDerivedTable(
                                        lateral,
                                        () -> new QueryBinder(derived.lateral() ? lateral : environment)
                                                .bindResolved(derived.query())),
                        derived.alias().name(),
                        derived.alias());
            case FunctionTable function -> bindFunction(function, lateral);
            case JoinedTable join -> bindJoin(join, lateral);
            case FromItem.AliasedJoin aliased -> {
                Source join = bind(aliased.join(), lateral);
                List<Field> fields = join.scope().getVisibleFields();
                yield toSource(
                        new BoundQuery(
                                join.relation(),
                                fields.stream().map(Field::name).toList(),
                                fields.stream().map(Field::value).toList()),
                        aliased.alias().name(),
                        aliased.alias());
            }
        };
    }

    private Source bindCatalogRelation(TableReference reference) {
        environment.checkHintScope(reference.offset(), reference.name());
        NamedRelations relations = context.getNamedRelations();
        Alias alias = relations.resolveAlias(reference);
        BoundQuery query = relations.findRelation(context, reference);
        Source source = query == null
                ? bindRestrictedScan(context.getTable(reference), alias)
                : toViewSource(query, reference.name(), alias);
        List<String> rowNames = query == null
                ? relations.getStoredTable(context.getTable(reference)).columns().stream()
                        .map(Column::name)
                        .toList()
                : relations.findCurrentViewColumns(reference).orElse(query.names());
        Source complete = insertDroppedColumns(source, relations.mapDroppedColumns(reference));
        return new Source(
                complete.relation(),
                complete.scope()
                        .withReference(reference, relations.omitsWholeRows() ? List.of() : rowNames)
                        .withSchema(relations.createSchemaMatcher(reference)));
    }

    /** Gives the only table of {@code source} a field for each of {@code namesByIndex}, whose value no plan can use. */
    private static Source insertDroppedColumns(Source source, SortedMap<Integer, String> namesByIndex) {
        if (namesByIndex.isEmpty()) {
            return source;
        }
        Table table = source.scope().tables().getFirst();
        List<Expression> outputs = new ArrayList<>(source.relation().getColumns());
        List<Field> fields = new ArrayList<>(table.fields());
        namesByIndex.forEach((index, name) -> {
            fields.add(
                    index, new Field(name, new Expression.ColumnReference(outputs.size(), DataType.TEXT), false, true));
            outputs.add(DeniedColumns.createMarker(
                    "a row policy reads column \"%s\" of \"%s\", which has been dropped".formatted(name, table.name()),
                    DataType.TEXT));
        });
        return new Source(
                source.relation().project(outputs),
                new Scope(List.of(new Table(table.name(), fields, table.rowNames(), table.primaryKey())), fields));
    }

    /** Like {@link #bindScan}, with only the rows and columns that the reader may see. */
    private Source bindRestrictedScan(TableDefinition table, @Nullable Alias alias) {
        Source all = bindScan(table, alias);
        PlanNode.Scan scan = (PlanNode.Scan) all.relation().getUnoptimizedPlan();
        ReadRestrictions restrictions =
                new ReadRestrictions(context, context.getNamedRelations().resolveAccess(table.id()));
        return new Source(restrictions.restrictTable(all.relation(), scan.table(), scan.columns()), all.scope());
    }

    /** The outputs of {@code view} without a name become hidden fields of its row. */
    private Source toViewSource(BoundQuery view, String name, @Nullable Alias alias) {
        Relation rows = view.toRelation();
        List<String> names = applyAlias(alias, view.names());
        List<Field> fields = IntStream.range(0, view.outputs().size())
                .mapToObj(index -> new Field(
                        index < names.size() ? names.get(index) : Field.ADDED_COLUMN_PREFIX + index,
                        rows.getColumns().get(index),
                        index >= names.size()))
                .toList();
        Table entry = new Table(alias == null ? name : alias.name(), fields, names, List.of());
        return new Source(rows, new Scope(List.of(entry), fields));
    }

    /** The alias of a function with one column also names that column. */
    private Source bindFunction(FunctionTable function, Environment lateral) {
        BoundQuery rows = context.getCallSites()
                .bindSubquery(
                        lateral,
                        () -> TableFunctionSignatures.bind(
                                new ExpressionBinder(lateral, Scope.EMPTY, Clause.FUNCTION_TABLE), function));
        Source source = toSource(rows, ColumnLabels.getFunctionLabel(function.call()), function.alias());
        Table table = source.scope().tables().getFirst();
        Field first = table.fields().getFirst();
        return table.fields().size() > 1 || first.name().equals(table.name())
                ? source
                : new Source(
                        source.relation(),
                        new Scope(List.of(table), List.of(first, new Field(table.name(), first.value(), true))));
    }

    private Source toSource(BoundQuery query, String name, @Nullable Alias alias) {
        BoundQuery rows = query.materialize();
        Scope scope = Scope.of(alias == null ? name : alias.name(), applyAlias(alias, rows.names()), rows.outputs());
        return new Source(rows.input(), scope);
    }

    private Source bindJoin(JoinedTable join, Environment lateral) {
        context.enterNesting();
        Source left = bind(join.left(), lateral);
        Correlation correlation = new Correlation(context, left.scope(), Clause.FUNCTION_TABLE);
        Source right = bindRightSide(join.right(), lateral, correlation);
        context.leaveNesting();
        return joinSources(join, left, right, correlation);
    }

    /** {@code left} and {@code right} are the bound sides of {@code join}. {@code correlation} has the right side's uses of the left row. */
    Source joinSources(JoinedTable join, Source left, Source right, Correlation correlation) {
        Scope rightScope = right.scope().shift(left.relation().getColumnCount());
        if (join.natural() || !join.usingColumns().isEmpty()) {
            return bindUsing(join, left, right, rightScope, correlation);
        }
        Scope scope = left.scope().concatenate(rightScope);
        Expression condition =
                new ExpressionBinder(environment, scope, Clause.JOIN).bindCondition("JOIN/ON", join.condition());
        if (!Expressions.anyMatch(condition, Placeholders::isPlaceholder)) {
            return new Source(join(join.joinType(), left.relation(), right.relation(), correlation, condition), scope);
        }
        if (join.joinType() != JoinType.INNER) {
            return new Source(
                    joinWithSubqueries(join, left.relation(), right.relation(), correlation, condition), scope);
        }
        RowSource rows = new RowSource(
                context, join(JoinType.INNER, left.relation(), right.relation(), correlation, Expressions.TRUE));
        rows.filter(condition);
        return new Source(rows.getRelation(), scope);
    }

    /** Joins each subquery of an outer join's condition to the side that it reads, unless it or its guard needs the pair of rows. */
    private Relation joinWithSubqueries(
            JoinedTable join, Relation left, Relation right, Correlation correlation, Expression condition) {
        int leftCount = left.getColumnCount();
        if (!Expressions.anyMatch(
                condition,
                node -> Placeholders.isPlaceholder(node)
                        && !ColumnMapping.readsOnly(node, 0, leftCount)
                        && !ColumnMapping.readsOnly(node, leftCount, Integer.MAX_VALUE))) {
            OuterJoinCondition sides = new OuterJoinCondition(context, left, right);
            Expression resolved = sides.resolveSubqueries(condition);
            if (!sides.hasOmittedGuard()) {
                return join(join.joinType(), sides.getLeft(), sides.getRight(), correlation, resolved)
                        .project(sides.getOriginalColumns());
            }
        }
        checkLateralJoinType(join.joinType(), correlation.findBindings(right));
        return new LateralOuterJoin(context, left, right, correlation, condition).createRelation(join);
    }

    /** Each USING column is output once, before the other columns. */
    private Source bindUsing(JoinedTable join, Source left, Source right, Scope rightScope, Correlation correlation) {
        List<Identifier> names = join.natural()
                ? left.scope().getVisibleFields().stream()
                        .map(Field::name)
                        .filter(name -> rightScope.getVisibleFields().stream()
                                .anyMatch(field -> field.name().equals(name)))
                        .map(name -> new Identifier(join.offset(), name))
                        .toList()
                : join.usingColumns();
        Scope both = left.scope().concatenate(rightScope);
        List<Field> remaining = new ArrayList<>(both.fields());
        List<Field> fields = new ArrayList<>();
        List<Expression> equalities = new ArrayList<>();
        for (Identifier name : names) {
            Field leftField = getUsingField(left.scope(), name, "left");
            Field rightField = getUsingField(rightScope, name, "right");
            if (!remaining.removeAll(List.of(leftField, rightField))) {
                throw new SqlException(
                        SqlState.DUPLICATE_COLUMN,
                        name.offset(),
                        "column name \"%s\" appears more than once in USING clause",
                        name.name());
            }
            List<Expression> pair = List.of(leftField.value(), rightField.value());
            List<Expression> unified = context.getCoercions().unify("JOIN/USING", pair);
            equalities.add(context.getCoercions().createCall("=", pair));
            Expression merged = switch (join.joinType()) {
                case RIGHT -> unified.getLast();
                case FULL -> new Coalesce(unified);
                default -> unified.getFirst();
            };
            fields.add(new Field(name.name(), merged, false));
        }
        fields.addAll(remaining);
        return new Source(
                join(join.joinType(), left.relation(), right.relation(), correlation, Expressions.and(equalities)),
                new Scope(both.tables(), fields));
    }

    private static Field getUsingField(Scope scope, Identifier name, String side) {
        Field field = scope.findField(new ExpressionNode.ColumnName(name.offset(), null, name.name()));
        if (field == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_COLUMN,
                    name.offset(),
                    "column \"%s\" specified in USING clause does not exist in %s table",
                    name.name(),
                    side);
        }
        return field;
    }

    private static Relation join(
            JoinType joinType, Relation left, Relation right, Correlation correlation, Expression condition) {
        List<PlanNode.Binding> bindings = correlation.findBindings(right);
        if (bindings.isEmpty()) {
            return left.join(joinType, right, condition);
        }
        checkLateralJoinType(joinType, bindings);
        return left.apply(joinType, right, bindings, Expressions.TRUE, condition);
    }

    private static void checkLateralJoinType(JoinType joinType, List<PlanNode.Binding> bindings) {
        if (!bindings.isEmpty() && joinType != JoinType.INNER && joinType != JoinType.LEFT) {
            throw SqlState.INVALID_COLUMN_REFERENCE.toException(
                    "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
        }
    }
}
