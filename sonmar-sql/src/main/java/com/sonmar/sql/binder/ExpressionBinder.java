package com.sonmar.sql.binder;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Case;
import com.sonmar.functions.expression.Expression.CastContext;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expression.Logical;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.TypeOids;
import com.sonmar.sql.syntax.ExpressionNode;
import com.sonmar.sql.syntax.ExpressionNode.ArrayComparison;
import com.sonmar.sql.syntax.ExpressionNode.ArrayConstructor;
import com.sonmar.sql.syntax.ExpressionNode.Between;
import com.sonmar.sql.syntax.ExpressionNode.BooleanTest;
import com.sonmar.sql.syntax.ExpressionNode.CaseExpression;
import com.sonmar.sql.syntax.ExpressionNode.ColumnName;
import com.sonmar.sql.syntax.ExpressionNode.DefaultValue;
import com.sonmar.sql.syntax.ExpressionNode.Exists;
import com.sonmar.sql.syntax.ExpressionNode.FunctionCall;
import com.sonmar.sql.syntax.ExpressionNode.InList;
import com.sonmar.sql.syntax.ExpressionNode.Literal;
import com.sonmar.sql.syntax.ExpressionNode.LogicalOperation;
import com.sonmar.sql.syntax.ExpressionNode.NotDistinctTest;
import com.sonmar.sql.syntax.ExpressionNode.NullTest;
import com.sonmar.sql.syntax.ExpressionNode.Operation;
import com.sonmar.sql.syntax.ExpressionNode.ParameterMarker;
import com.sonmar.sql.syntax.ExpressionNode.RowConstructor;
import com.sonmar.sql.syntax.ExpressionNode.ScalarSubquery;
import com.sonmar.sql.syntax.ExpressionNode.Star;
import com.sonmar.sql.syntax.ExpressionNode.Subscript;
import com.sonmar.sql.syntax.ExpressionNode.TypeCast;
import com.sonmar.sql.syntax.FromItem;
import com.sonmar.sql.syntax.SqlException;
import com.sonmar.sql.syntax.WindowNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves the names and types of the expressions of one clause. */
final class ExpressionBinder {
    private final Environment environment;
    private final BindContext context;
    private final Coercions coercions;
    private final Scope scope;
    private final Clause clause;
    private final Map<String, WindowNode> windows;
    private final boolean hasGroupingSets;

    ExpressionBinder(Environment environment, Scope scope, Clause clause) {
        this(environment, scope, clause, Map.of(), false);
    }

    /** {@code windows} are those of the WINDOW clause. */
    ExpressionBinder(
            Environment environment,
            Scope scope,
            Clause clause,
            Map<String, WindowNode> windows,
            boolean hasGroupingSets) {
        this.windows = windows;
        this.hasGroupingSets = hasGroupingSets;
        this.environment = environment;
        this.scope = scope;
        this.clause = clause;
        context = environment.context();
        coercions = context.getCoercions();
    }

    Environment getEnvironment() {
        return environment;
    }

    Clause getClause() {
        return clause;
    }

    Scope getScope() {
        return scope;
    }

    Map<String, WindowNode> getWindows() {
        return windows;
    }

    ExpressionBinder withClause(Clause newClause) {
        return new ExpressionBinder(environment, scope, newClause, windows, hasGroupingSets);
    }

    /** Returns an expression that may contain {@link Placeholders}. */
    Expression bind(ExpressionNode node) {
        context.enterNesting();
        try {
            Expression expression = bindNode(node);
            environment.checkHintScope(node.offset(), expression);
            return expression;
        } catch (SonmarException error) {
            throw error instanceof SqlException
                    ? error
                    : new SqlException(error.getState(), node.offset(), "%s", error.getMessage());
        } finally {
            context.leaveNesting();
        }
    }

    List<Expression> bindAll(List<ExpressionNode> nodes) {
        List<Expression> expressions = new ArrayList<>(nodes.size());
        for (ExpressionNode node : nodes) {
            expressions.add(bind(node));
        }
        return expressions;
    }

    /** Binds a boolean argument of {@code construct}; an absent one is TRUE. */
    Expression bindCondition(String construct, @Nullable ExpressionNode node) {
        return node == null
                ? Expressions.TRUE
                : coercions.coerceArgument(construct, bind(node), DataType.BOOLEAN, node.offset());
    }

    private Expression bindNode(ExpressionNode node) {
        return switch (node) {
            case Literal literal -> context.bindLiteral(literal);
            case ParameterMarker marker -> context.bindParameter(marker.number() - 1);
            case ColumnName column -> bindColumn(column);
            case ExpressionNode.Collation collation -> bindCollation(collation);
            case Operation operation
            when operation.operands().size() == 2 && operation.operands().getFirst() instanceof RowConstructor ->
                new PredicateBinder(this).bindRowComparison(operation);
            case Operation operation -> coercions.createCall(operation.symbol(), bindAll(operation.operands()));
            case LogicalOperation operation -> bindLogical(operation);
            case FunctionCall call -> new FunctionBinder(this).bindCall(call);
            case TypeCast cast -> bindCast(cast);
            case NullTest test -> new PredicateBinder(this).bindNullTest(test);
            case BooleanTest test -> new PredicateBinder(this).bindBooleanTest(test);
            case NotDistinctTest test -> new PredicateBinder(this).bindNotDistinctTest(test);
            case Between between -> new PredicateBinder(this).bindBetween(between);
            case InList in -> new PredicateBinder(this).bindInList(in);
            case ExpressionNode.SubqueryComparison comparison ->
                new PredicateBinder(this).bindSubqueryComparison(comparison);
            case ExpressionNode.ArraySubquery array ->
                new SubqueryBinder(this, array.offset(), array.query()).bindArray();
            case ArrayComparison comparison ->
                coercions.createCall(
                        comparison.symbol() + (comparison.all() ? " all" : " any"),
                        List.of(bind(comparison.operand()), bind(comparison.array())));
            case Exists exists -> SubqueryBinder.bindExists(this, exists.offset(), exists.query());
            case ScalarSubquery subquery -> new SubqueryBinder(this, subquery.offset(), subquery.query()).bindScalar();
            case CaseExpression branches -> bindCase(branches);
            case ArrayConstructor array -> bindArray(array);
            case Subscript subscript -> bindSubscript(subscript);
            case RowConstructor _, Star _ -> throw SqlException.forUnsupported(node.offset(), "a row as a value");
            case DefaultValue _ ->
                throw new SqlException(SqlState.SYNTAX_ERROR, node.offset(), "DEFAULT is not allowed in this context");
        };
    }

    private Expression bindColumn(ColumnName column) {
        Scope.Field field = scope.findField(column);
        if (field != null) {
            context.getNamedRelations().recordUse(uses -> uses.addColumn(column, scope, field));
            return field.value();
        }
        if (column.name().equals("tableoid") && findCatalogTable(column.qualifier()) instanceof Scope.Table table) {
            return context.getSqlFunctions()
                    .inlineCall(
                            "catalog.tableoid",
                            List.of(
                                    new Expression.Constant(Value.ofText(
                                            requireNonNull(table.reference()).name())),
                                    new Expression.IsNull(
                                            table.fields().getFirst().value())));
        }
        RelationName qualifier = column.qualifier();
        String name = qualifier == null ? "\"" + column.name() + "\"" : qualifier + "." + column.name();
        boolean isTableKnown = qualifier != null && scope.findTable(qualifier) != null;
        for (Correlation outer : environment.correlations()) {
            if (!isTableKnown && outer.getScope().findField(column) instanceof Scope.Field outerField) {
                context.getNamedRelations().recordUse(uses -> uses.addColumn(column, outer.getScope(), outerField));
                return outer.addReference(outerField.value());
            }
            isTableKnown |= qualifier != null && outer.getScope().findTable(qualifier) != null;
        }
        if (qualifier != null && !isTableKnown) {
            throw Scope.createMissingTableError(column.offset(), qualifier);
        }
        if (qualifier == null
                && Stream.concat(
                                Stream.of(scope),
                                environment.correlations().stream().map(Correlation::getScope))
                        .anyMatch(visible -> visible.findTable(new RelationName(null, column.name())) != null)) {
            throw SqlException.forUnsupported(column.offset(), "a row as a value");
        }
        if (qualifier != null && findFieldCall(qualifier, column) instanceof Expression call) {
            return call;
        }
        throw new SqlException(SqlState.UNDEFINED_COLUMN, column.offset(), "column %s does not exist", name);
    }

    /** A collation matters only with several grouping sets, where a key is NULL in subtotal rows and its operand is not. */
    private Expression bindCollation(ExpressionNode.Collation collation) {
        Expression operand = bind(collation.operand());
        return hasGroupingSets
                        && clause.readsGroups()
                        && !collation.name().equals("default")
                        && operand.type().kind() != TypeKind.UNKNOWN
                ? context.getPlaceholders()
                        .add(new Placeholders.Collation(collation.name()), List.of(operand), operand.type())
                : operand;
    }

    /** Binds {@code s.f} as {@code f(s)} if {@code s} is both a table and its only column, as the alias of a function is. */
    private @Nullable Expression findFieldCall(RelationName qualifier, ColumnName column) {
        Scope.Table table = scope.findTable(qualifier);
        if (table == null
                || table.fields().size() != 1
                || !table.fields().getFirst().name().equals(qualifier.name())) {
            return null;
        }
        try {
            return bind(FunctionCall.of(
                    column.offset(),
                    column.name(),
                    List.of(new ColumnName(column.offset(), qualifier, qualifier.name()))));
        } catch (SonmarException error) {
            if (error.getState() == SqlState.UNDEFINED_FUNCTION) {
                return null;
            }
            throw error;
        }
    }

    private Expression bindLogical(LogicalOperation operation) {
        List<Expression> operands = new ArrayList<>();
        for (ExpressionNode operand : operation.operands()) {
            operands.add(bindCondition(operation.operator().name(), operand));
        }
        return new Logical(operation.operator(), List.copyOf(operands));
    }

    /** A cast of an array constructor gives the type of its elements. */
    private Expression bindCast(TypeCast cast) {
        DataType elementType = cast.type().elementType();
        if (elementType == null || !(cast.operand() instanceof ArrayConstructor array)) {
            return coercions.coerce(bind(cast.operand()), cast.type(), CastContext.EXPLICIT);
        }
        if (array.elements().isEmpty()) {
            return new Constant(new Value(cast.type(), List.of()));
        }
        return coercions.createCall(
                "array",
                Plans.rewriteAll(
                        bindAll(array.elements()),
                        element -> coercions.coerce(element, elementType, CastContext.EXPLICIT)));
    }

    private Expression bindArray(ArrayConstructor array) {
        if (array.elements().isEmpty()) {
            throw SqlState.INDETERMINATE_DATATYPE.toException("cannot determine type of empty array");
        }
        List<Expression> elements = coercions.unify("ARRAY", bindAll(array.elements()));
        if (elements.getFirst().type().kind() == TypeKind.ARRAY) {
            throw SqlException.forUnsupported(array.offset(), "a multidimensional array");
        }
        return coercions.createCall("array", elements);
    }

    /** Returns the table of pg_catalog that has {@code qualifier}, or that is the only table. */
    private Scope.@Nullable Table findCatalogTable(@Nullable RelationName qualifier) {
        Scope.Table table = qualifier != null
                ? scope.findTable(qualifier)
                : scope.tables().size() == 1 ? scope.tables().getFirst() : null;
        return table != null
                        && table.reference() instanceof FromItem.TableReference reference
                        && reference.name().startsWith("pg_")
                        && context.getNamedRelations().isSystemTable(reference)
                ? table
                : null;
    }

    private Expression bindSubscript(Subscript subscript) {
        Expression array = bind(subscript.operand());
        if (array.type().equals(TypeOids.NAME)) {
            return context.getSqlFunctions()
                    .inlineCall("catalog.name_character", List.of(array, bind(subscript.index())));
        }
        if (array.type().kind() == TypeKind.JSONB) {
            return coercions.createCall(
                    "#>",
                    List.of(
                            array,
                            coercions.createCall(
                                    "array", List.of(coercions.convert(bind(subscript.index()), DataType.TEXT)))));
        }
        if (subscript.operand() instanceof Subscript) {
            throw SqlException.forUnsupported(subscript.offset(), "a multidimensional subscript");
        }
        if (array.type().kind() != TypeKind.ARRAY) {
            throw SqlState.DATATYPE_MISMATCH.toException("cannot subscript type %s", array.type());
        }
        Expression index =
                coercions.coerceArgument("a subscript", bind(subscript.index()), DataType.INTEGER, subscript.offset());
        return coercions.createCall("subscript", List.of(array, index));
    }

    private Expression bindCase(CaseExpression node) {
        Expression operand = node.operand() == null ? null : coercions.resolveUnknown(bind(node.operand()));
        List<Expression> conditions = new ArrayList<>();
        List<Expression> results = new ArrayList<>();
        for (int branch = 0; branch < node.conditions().size(); branch++) {
            ExpressionNode condition = node.conditions().get(branch);
            conditions.add(
                    operand == null
                            ? bindCondition("CASE/WHEN", condition)
                            : coercions.createCall("=", List.of(context.copyOperand(operand), bind(condition))));
            results.add(bind(node.results().get(branch)));
        }
        // PostgreSQL considers the ELSE result first when it chooses the type.
        results.addFirst(node.otherwise() == null ? Coercions.UNTYPED_NULL : bind(node.otherwise()));
        List<Expression> unified = coercions.unify("CASE", results);
        return new Case(List.copyOf(conditions), unified.subList(1, unified.size()), unified.getFirst());
    }
}
