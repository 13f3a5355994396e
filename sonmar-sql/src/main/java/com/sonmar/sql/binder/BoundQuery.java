package com.sonmar.sql.binder;

import com.sonmar.functions.expression.Expression;
import com.sonmar.sql.algebra.Relation;
import java.util.ArrayList;
import java.util.List;

/**
 * A query whose last projection is not applied yet, so that UNION and INSERT can still type its untyped literals.
 *
 * @param outputs expressions over {@code input}
 * @param identity expressions over {@code input} whose values differ between any two rows
 */
record BoundQuery(Relation input, List<String> names, List<Expression> outputs, List<Expression> identity) {
    /** Returns the query whose outputs are the first columns of {@code relation}; the others are its identity. */
    static BoundQuery of(Relation relation, List<String> names) {
        List<Expression> columns = relation.getColumns();
        return new BoundQuery(
                relation, names, columns.subList(0, names.size()), columns.subList(names.size(), columns.size()));
    }

    /** Returns the query whose rows are the distinct rows of the first columns of {@code relation}. */
    static BoundQuery ofDistinct(Relation relation, List<String> names) {
        List<Expression> columns = relation.getColumns().subList(0, names.size());
        return new BoundQuery(relation, names, columns, columns);
    }

    BoundQuery withOutputs(List<Expression> newOutputs) {
        return new BoundQuery(input, names, newOutputs, identity);
    }

    Relation toRelation() {
        return input.project(outputs);
    }

    /** Applies the projection. The identity is kept only if the statement needs it. */
    BoundQuery materialize(BindContext context) {
        List<Expression> columns = new ArrayList<>(outputs);
        if (context.identifiesRows()) {
            columns.addAll(identity);
        }
        return of(input.project(columns), names);
    }
}
