package com.sonmar.sql.binder;

import com.sonmar.functions.expression.Expression;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.syntax.Alias;
import java.util.List;

/**
 * A query whose last projection is not applied yet, so that UNION and INSERT can still type its untyped literals.
 *
 * @param outputs expressions over {@code input}
 */
record BoundQuery(Relation input, List<String> names, List<Expression> outputs) {
    /** Returns the query whose outputs are the first columns of {@code relation}. */
    static BoundQuery of(Relation relation, List<String> names) {
        return new BoundQuery(relation, names, relation.getColumns().subList(0, names.size()));
    }

    BoundQuery withOutputs(List<Expression> newOutputs) {
        return new BoundQuery(input, names, newOutputs);
    }

    Relation toRelation() {
        return input.project(outputs);
    }

    BoundQuery materialize() {
        return of(toRelation(), names);
    }

    BoundQuery withAlias(Alias alias) {
        return new BoundQuery(input, FromBinder.applyAlias(alias, names), outputs);
    }

    boolean readsOuterRow(Correlation correlation) {
        return !correlation.findBindings(toRelation()).isEmpty();
    }
}
