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
import java.util.stream.Stream;

/**
 * What a query inherits from the statement around it.
 *
 * @param commonTables the WITH queries in scope
 * @param outerScopes the FROM clauses of enclosing queries; a reference to one of them is a correlation
 */
record Environment(BindContext context, Map<String, BoundQuery> commonTables, List<Scope> outerScopes) {
    static Environment of(BindContext context) {
        return new Environment(context, Map.of(), List.of());
    }

    Environment withOuterScope(Scope scope) {
        return new Environment(
                context,
                commonTables,
                Stream.concat(Stream.of(scope), outerScopes.stream()).toList());
    }

    /** Binds a WITH clause, in which each query sees those before it. */
    Environment withCommonTables(List<QueryNode.CommonTable> definitions) {
        if (definitions.isEmpty()) {
            return this;
        }
        Map<String, BoundQuery> visible = new HashMap<>(commonTables);
        Environment extended = new Environment(context, visible, outerScopes);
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
            BoundQuery query = new QueryBinder(extended).bindResolved(definition.query());
            visible.put(
                    alias.name(),
                    new BoundQuery(query.input(), FromBinder.applyAlias(alias, query.names()), query.outputs()));
        }
        return extended;
    }
}
