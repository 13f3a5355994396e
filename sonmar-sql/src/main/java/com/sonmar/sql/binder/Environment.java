package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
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
 */
record Environment(
        BindContext context, Map<String, Supplier<BoundQuery>> commonTables, List<Correlation> correlations) {
    static Environment of(BindContext context) {
        return new Environment(context, Map.of(), List.of());
    }

    Environment withCorrelation(Correlation correlation) {
        return new Environment(
                context,
                commonTables,
                Stream.concat(Stream.of(correlation), correlations.stream()).toList());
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
        Environment extended = new Environment(context, visible, correlations);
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
                BoundQuery query = new QueryBinder(extended)
                        .bindResolved(definition.query())
                        .withAlias(alias);
                visible.put(alias.name(), () -> query);
            }
        }
        definitions.forEach(
                definition -> extended.findCommonTable(definition.alias().name()));
        return extended;
    }
}
