package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.format.JsonbSortKey;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.binder.Placeholders.Subquery;
import com.sonmar.sql.binder.Placeholders.SubqueryKind;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Binds one subquery in an expression to a placeholder. */
final class SubqueryBinder {
    private static final Set<String> ORDERING_OPERATORS = Set.of("<", "<=", ">", ">=", "<>");
    private static final Map<String, String> NEGATIONS =
            Map.of("<", ">=", "<=", ">", ">", "<=", ">=", "<", "=", "<>", "<>", "=");

    private final ExpressionBinder binder;
    private final BindContext context;
    private final Correlation correlation;
    private final BoundQuery query;

    SubqueryBinder(ExpressionBinder binder, int offset, QueryNode node) {
        this(binder, offset, node, false);
    }

    private SubqueryBinder(ExpressionBinder binder, int offset, QueryNode node, boolean isJoin) {
        if (!binder.getClause().hasRowSource()) {
            throw SqlException.forUnsupported(
                    offset, "a subquery in " + binder.getClause().getDescription());
        }
        this.binder = binder;
        context = binder.getEnvironment().context();
        correlation = new Correlation(context, binder.getScope(), binder.getClause());
        Environment environment = binder.getEnvironment().withCorrelation(correlation);
        CallSites sites = context.getCallSites();
        int firstSite = sites.getNextSite();
        BoundQuery bound = sites.bindSubquery(environment, () -> new QueryBinder(environment).bindResolved(node));
        query = sites.repeatForOuterRows(bound, firstSite, correlation, isJoin);
    }

    static Expression bindExists(ExpressionBinder binder, int offset, QueryNode node) {
        SubqueryBinder subquery = new SubqueryBinder(binder, offset, node, true);
        return subquery.createPlaceholder(
                SubqueryKind.EXISTS, subquery.query.input().project(List.of()), List.of(), DataType.BOOLEAN);
    }

    Expression bindScalar() {
        return createScalar(query.input(), getOnlyOutput());
    }

    /** Binds {@code (fields) symbol (subquery)}. */
    Expression bindRowComparison(List<Expression> fields, String symbol) {
        return createScalar(
                query.input(),
                new PredicateBinder(binder).compareRows(symbol, toOuterReferences(fields), query.outputs()));
    }

    Expression bindArray() {
        return collectArray(query.input(), getOnlyOutput(), this::createScalar);
    }

    /** Returns the array of {@code element} over {@code rows}. {@code scalarFactory} makes a subquery of a relation and its output. */
    static Expression collectArray(
            Relation rows, Expression element, BiFunction<Relation, Expression, Expression> scalarFactory) {
        DataType type = AggregateBinder.getArrayType(element.type());
        Relation array =
                rows.aggregate(List.of(), List.of(new AggregateCall("array_agg", List.of(element), false, null, type)));
        return scalarFactory.apply(
                array,
                new Expression.Coalesce(
                        List.of(array.getColumns().getFirst(), new Expression.Constant(new Value(type, List.of())))));
    }

    /** Binds {@code operands symbol ANY (subquery)} or, if {@code all}, {@code ALL}. */
    Expression bindComparison(List<Expression> operands, String symbol, boolean all) {
        if (query.outputs().size() != operands.size()) {
            throw SqlState.SYNTAX_ERROR.toException(
                    "subquery has too %s columns", query.outputs().size() > operands.size() ? "many" : "few");
        }
        if (all && NEGATIONS.containsKey(symbol)) {
            return Expressions.not(bindComparison(operands, NEGATIONS.get(symbol), false));
        }
        PredicateBinder predicates = new PredicateBinder(binder);
        if (symbol.equals("=")) {
            List<List<Expression>> pairs = predicates.compareFields("=", operands, query.outputs()).stream()
                    .map(Expressions::getChildren)
                    .toList();
            Relation candidates =
                    query.input().project(pairs.stream().map(List::getLast).toList());
            return createPlaceholder(
                    SubqueryKind.IN,
                    candidates,
                    pairs.stream().map(List::getFirst).toList(),
                    DataType.BOOLEAN);
        }
        List<Expression> references = toOuterReferences(operands);
        Expression comparison = predicates.compareRows(symbol, references, query.outputs());
        if (!comparison.type().equals(DataType.BOOLEAN)) {
            throw SqlState.DATATYPE_MISMATCH.toException(
                    "operator %s must return type boolean, not type %s", symbol, comparison.type());
        }
        if (operands.size() == 1 && ORDERING_OPERATORS.contains(symbol)) {
            return compareWithExtremes(
                    symbol, Plans.rewriteAll(Expressions.getChildren(comparison), JsonbSortKey::toKey));
        }
        Expression test = all ? Expressions.not(comparison) : comparison;
        Relation counts = query.input()
                .aggregate(
                        List.of(), List.of(Grouping.countRows(test), Grouping.countRows(new Expression.IsNull(test))));
        Expression any = createScalar(
                counts,
                RowSource.toThreeValued(
                        RowSource.isPositive(counts.getColumns().getFirst()),
                        RowSource.isPositive(counts.getColumns().getLast())));
        return all ? Expressions.not(any) : any;
    }

    /** An inequality holds for some candidate if it holds for the least or the greatest one. */
    private Expression compareWithExtremes(String symbol, List<Expression> pair) {
        Expression operand = pair.getFirst();
        Expression candidate = pair.getLast();
        Relation summary = query.input()
                .aggregate(
                        List.of(),
                        List.of(
                                new AggregateCall("min", List.of(candidate), false, null, candidate.type()),
                                new AggregateCall("max", List.of(candidate), false, null, candidate.type()),
                                Grouping.countRows(null),
                                Grouping.countRows(new Expression.IsNull(candidate))));
        List<Expression> columns = summary.getColumns();
        Expression isTrue = Expressions.or(List.of(
                Expressions.compare(symbol, operand, columns.get(0)),
                Expressions.compare(symbol, operand, columns.get(1))));
        Expression isUnknown = Expressions.or(List.of(
                RowSource.isPositive(columns.get(3)),
                Expressions.and(List.of(RowSource.isPositive(columns.get(2)), new Expression.IsNull(operand)))));
        return createScalar(summary, RowSource.toThreeValued(isTrue, isUnknown));
    }

    private List<Expression> toOuterReferences(List<Expression> operands) {
        return Plans.rewriteAll(
                operands,
                operand -> FunctionBinder.isConstant(operand) && !Expressions.containsVolatile(operand)
                        ? operand
                        : correlation.addReference(operand));
    }

    private Expression getOnlyOutput() {
        if (query.outputs().size() != 1) {
            throw SqlState.SYNTAX_ERROR.toException("subquery must return only one column");
        }
        return query.outputs().getFirst();
    }

    private Expression createScalar(Relation input, Expression output) {
        return createPlaceholder(SubqueryKind.SCALAR, input.project(List.of(output)), List.of(), output.type());
    }

    private Expression createPlaceholder(
            SubqueryKind kind, Relation relation, List<Expression> operands, DataType type) {
        List<PlanNode.Binding> bindings = correlation.findBindings(relation);
        Subquery subquery = new Subquery(
                kind,
                relation,
                bindings.stream().map(PlanNode.Binding::parameter).toList(),
                query.names().isEmpty() ? "" : query.names().getFirst());
        return context.getPlaceholders()
                .add(
                        subquery,
                        Stream.concat(bindings.stream().map(PlanNode.Binding::value), operands.stream())
                                .toList(),
                        type);
    }
}
