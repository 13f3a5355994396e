package com.sonmar.sql.binder;

import com.google.common.collect.ImmutableRangeSet;
import com.sonmar.common.error.SqlState;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.sql.syntax.Alias;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a query inherits from the statement around it.
 *
 * @param commonTables the WITH queries in scope
 * @param correlations one for each enclosing query, from the innermost
 * @param unhintedRanges the offsets in the query's text to which the statement's cut hint does not apply
 */
record Environment(
        BindContext context,
        Map<String, Supplier<BoundQuery>> commonTables,
        List<Correlation> correlations,
        ImmutableRangeSet<Integer> unhintedRanges) {
    static Environment of(BindContext context) {
        return of(context, ImmutableRangeSet.of());
    }

    static Environment of(BindContext context, ImmutableRangeSet<Integer> unhintedRanges) {
        return new Environment(context, Map.of(), List.of(), unhintedRanges);
    }

    /** A statement reads one cut, so its hint must apply to every relation. */
    void checkHintScope(int offset, String relationName) {
        if (unhintedRanges.contains(offset)) {
            throw createHintScopeError(offset, "relation \"" + relationName + "\"");
        }
    }

    /** The hint must also apply to every expression that depends on the cut, such as {@code now()}. */
    void checkHintScope(int offset, Expression expression) {
        if (unhintedRanges.contains(offset) && dependsOnCut(expression)) {
            throw createHintScopeError(offset, "this expression");
        }
    }

    static boolean dependsOnCut(Expression expression) {
        return FunctionResolver.dependsOnStatement(Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Parameter || Placeholders.isPlaceholder(node)
                        ? new Expression.ColumnReference(0, node.type())
                        : node));
    }

    static SqlException createHintScopeError(int offset, String subject) {
        return new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED,
                offset,
                "a statement reads one cut, but its cut hint does not apply to %s;"
                        + " put the hint before the statement, or use one statement for each cut",
                subject);
    }

    Environment withCorrelation(Correlation correlation) {
        return new Environment(
                context,
                commonTables,
                Stream.concat(Stream.of(correlation), correlations.stream()).toList(),
                unhintedRanges);
    }

    @Nullable
    BoundQuery findCommonTable(String name) {
        Supplier<BoundQuery> query = commonTables.get(name);
        return query == null ? null : query.get();
    }

    /** Binds a WITH clause, in which each query sees those before it. With RECURSIVE, it sees all of them. */
    Environment withCommonTables(List<QueryNode.CommonTable> definitions) {
        if (definitions.isEmpty()) {
            return this;
        }
        Map<String, Supplier<BoundQuery>> visible = new HashMap<>(commonTables);
        Environment extended = new Environment(context, visible, correlations, unhintedRanges);
        Set<String> names = new HashSet<>();
        for (QueryNode.CommonTable definition : definitions) {
            Alias alias = definition.alias();
            if (!names.add(alias.name())) {
                throw new SqlException(
                        SqlState.DUPLICATE_ALIAS,
                        alias.offset(),
                        "WITH query name \"%s\" specified more than once",
                        alias.name());
            }
            if (definition.recursive()) {
                visible.put(alias.name(), new RecursiveQueryBinder(extended, definition)::bindReference);
            } else {
                BoundQuery query = context.getCallSites()
                        .bindSubquery(extended, () -> new QueryBinder(extended).bindResolved(definition.query()))
                        .withAlias(alias);
                visible.put(alias.name(), () -> query);
            }
        }
        definitions.forEach(
                definition -> extended.findCommonTable(definition.alias().name()));
        return extended;
    }
}
