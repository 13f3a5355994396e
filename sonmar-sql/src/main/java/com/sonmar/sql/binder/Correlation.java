package com.sonmar.sql.binder;

import com.sonmar.execution.plan.OuterReferences;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import com.sonmar.sql.algebra.Relation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The values that one subquery or LATERAL item reads from the query around it. */
final class Correlation {
    private final BindContext context;
    private final Scope scope;
    private final Clause clause;
    private final Map<Expression, Expression> parametersByValue = new LinkedHashMap<>();

    /** {@code scope} and {@code clause} are those of the enclosing query. */
    Correlation(BindContext context, Scope scope, Clause clause) {
        this.context = context;
        this.scope = scope;
        this.clause = clause;
    }

    Scope getScope() {
        return scope;
    }

    Clause getClause() {
        return clause;
    }

    /** Returns the expression by which the subquery reads {@code value}, an expression of the enclosing query. */
    Expression addReference(Expression value) {
        return parametersByValue.computeIfAbsent(
                value, _ -> OuterReferences.create(context.allocateId(), value.type()));
    }

    List<PlanNode.Binding> getBindings() {
        return parametersByValue.entrySet().stream()
                .map(entry -> new PlanNode.Binding(entry.getValue(), entry.getKey()))
                .toList();
    }

    /** Returns the bindings that {@code subquery} reads. */
    List<PlanNode.Binding> findBindings(Relation subquery) {
        if (parametersByValue.isEmpty()) {
            return List.of();
        }
        Set<Expression> references = OuterReferences.findAll(subquery.getUnoptimizedPlan());
        return getBindings().stream()
                .filter(binding -> references.contains(binding.parameter()))
                .toList();
    }
}
