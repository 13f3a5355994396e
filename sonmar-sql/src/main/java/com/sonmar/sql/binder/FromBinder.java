package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Coalesce;
import com.sonmar.functions.expression.Expressions;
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
        Source result = bind(items.getFirst(), Scope.EMPTY);
        for (FromItem item : items.subList(1, items.size())) {
            Source right = bind(item, result.scope());
            Scope scope = result.scope()
                    .concatenate(right.scope().shift(result.relation().getColumnCount()));
            result = join(JoinType.INNER, result, right, scope, Expressions.TRUE);
        }
        return result;
    }

    /** Scans the table's columns and then the hidden ones. */
    Source bindScan(TableDefinition table, @Nullable Alias alias) {
        int columnCount = table.columns().size();
        List<Integer> indexes = Stream.concat(
                        IntStream.range(0, columnCount).boxed(),
                        Stream.of(HiddenColumn.BUCKET, HiddenColumn.OFFSET).map(HiddenColumn::getIndex))
                .toList();
        Relation scan = context.getRelations()
                .createLeaf(new PlanNode.Scan(context.getNamedRelations().getStoredTable(table), indexes));
        List<Expression> columns = scan.getColumns();
        List<String> names = new ArrayList<>(
                applyAlias(alias, table.columns().stream().map(Column::name).toList()));
        names.addAll(HIDDEN_COLUMN_NAMES);
        List<Field> fields = IntStream.range(0, names.size())
                .mapToObj(index -> new Field(names.get(index), columns.get(index), index >= columnCount))
                .toList();
        List<Expression> primaryKey =
                table.primaryKey().stream().map(columns::get).toList();
        Table entry = new Table(alias == null ? table.name() : alias.name(), fields, primaryKey);
        return new Source(scan, new Scope(List.of(entry), fields));
    }

    /** {@code preceding} holds the items to the left, which PostgreSQL lets the arguments of a function read. */
    private Source bind(FromItem item, Scope preceding) {
        return switch (item) {
            case TableReference table -> {
                BoundQuery commonTable =
                        table.schema() == null ? environment.commonTables().get(table.name()) : null;
                if (commonTable == null) {
                    commonTable = context.getNamedRelations().findRelation(context, table);
                }
                yield commonTable == null
                        ? bindScan(context.getTable(table), table.alias())
                        : toSource(commonTable, table.name(), table.alias());
            }
            case DerivedTable derived ->
                toSource(
                        new QueryBinder(environment).bindResolved(derived.query()),
                        derived.alias().name(),
                        derived.alias());
            case FunctionTable function -> bindFunction(function, preceding);
            case JoinedTable join -> bindJoin(join, preceding);
        };
    }

    private Source bindFunction(FunctionTable function, Scope preceding) {
        ExpressionBinder binder =
                new ExpressionBinder(environment.withOuterScope(preceding), Scope.EMPTY, Clause.FUNCTION_TABLE);
        BoundQuery rows = TableFunctions.bind(binder, function.call());
        Alias alias = function.alias();
        if (alias != null && rows.names().size() == 1) {
            rows = new BoundQuery(rows.input(), List.of(alias.name()), rows.outputs());
        }
        return toSource(rows, ColumnLabels.getFunctionLabel(function.call()), alias);
    }

    private Source toSource(BoundQuery query, String name, @Nullable Alias alias) {
        BoundQuery rows = query.materialize();
        Scope scope = Scope.of(alias == null ? name : alias.name(), applyAlias(alias, rows.names()), rows.outputs());
        return new Source(rows.input(), scope);
    }

    private Source bindJoin(JoinedTable join, Scope preceding) {
        context.enterNesting();
        Source left = bind(join.left(), preceding);
        Source right = bind(join.right(), preceding.concatenate(left.scope()));
        context.leaveNesting();
        Scope rightScope = right.scope().shift(left.relation().getColumnCount());
        if (join.natural() || !join.usingColumns().isEmpty()) {
            return bindUsing(join, left, right, rightScope);
        }
        Scope scope = left.scope().concatenate(rightScope);
        Expression condition =
                new ExpressionBinder(environment, scope, Clause.JOIN).bindCondition("JOIN/ON", join.condition());
        if (!Expressions.anyMatch(condition, Placeholders::isPlaceholder)) {
            return join(join.joinType(), left, right, scope, condition);
        }
        if (join.joinType() != JoinType.INNER) {
            throw SqlException.forUnsupported(join.offset(), "a subquery in the condition of an outer join");
        }
        Source product = join(JoinType.INNER, left, right, scope, Expressions.TRUE);
        RowSource rows = new RowSource(context, product.relation());
        rows.filter(condition);
        return new Source(rows.getRelation(), scope);
    }

    /** Each USING column is output once, before the other columns. */
    private Source bindUsing(JoinedTable join, Source left, Source right, Scope rightScope) {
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
        return join(join.joinType(), left, right, new Scope(both.tables(), fields), Expressions.and(equalities));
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

    private static Source join(JoinType joinType, Source left, Source right, Scope scope, Expression condition) {

        return new Source(left.relation().join(joinType, right.relation(), condition), scope);
    }
}
