package com.sonmar.sql.binder;

import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.OuterReferences;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes a correlated subquery call {@code random()} for each outer row. The executor evaluates an operator that reads no outer
 * reference only once, so each call in such an operator gets one as a further argument.
 */
final class CorrelatedRandomCalls {
    /** The value of the added outer reference. The executor supplies the identity of the outer row. */
    private static final Expression REFERENCE_VALUE = new Expression.Constant(Value.ofBigint(0));

    /** The sites of the calls that an enclosing query repeats, in the order of binding. */
    private final List<Expression> callSites = new ArrayList<>();

    Expression registerCall(Expression call) {
        callSites.add(Expressions.getChildren(call).getFirst());
        return call;
    }

    /**
     * Binds a subquery in an expression, whose own correlation is the first of {@code correlations}. As in PostgreSQL, only the
     * innermost one that it reads repeats it.
     */
    BoundQuery bindSubquery(List<Correlation> correlations, Supplier<BoundQuery> binder) {
        int startIndex = callSites.size();
        BoundQuery query = binder.get();
        if (callSites.size() == startIndex) {
            return query;
        }
        Relation rows = query.toRelation();
        Correlation innermost = correlations.stream()
                .filter(correlation -> !correlation.findBindings(rows).isEmpty())
                .findFirst()
                .orElse(null);
        BoundQuery result = innermost == null
                ? query
                : new BoundQuery(correlateCalls(query.input(), innermost, startIndex), query.names(), query.outputs());
        if (!correlations.getFirst().equals(innermost)) {
            callSites.subList(startIndex, callSites.size()).clear();
        }
        return result;
    }

    /** Binds a WITH query. Its calls get no outer reference, because its copies in nested subqueries would then disagree. */
    BoundQuery bindCommonTable(Supplier<BoundQuery> binder) {
        int startIndex = callSites.size();
        BoundQuery query = binder.get();
        callSites.subList(startIndex, callSites.size()).clear();
        return query;
    }

    /** Binds a FROM item, which may read the items to its left through {@code correlation}. */
    FromBinder.Source bindItem(Correlation correlation, Supplier<FromBinder.Source> binder) {
        int startIndex = callSites.size();
        FromBinder.Source item = binder.get();
        return callSites.size() == startIndex
                        || correlation.findBindings(item.relation()).isEmpty()
                ? item
                : new FromBinder.Source(correlateCalls(item.relation(), correlation, startIndex), item.scope());
    }

    private Relation correlateCalls(Relation rows, Correlation correlation, int startIndex) {
        Set<Expression> sites = Set.copyOf(callSites.subList(startIndex, callSites.size()));
        return rows.rewritePlan(plan -> correlateNode(plan, correlation, sites));
    }

    private static PlanNode correlateNode(PlanNode node, Correlation correlation, Set<Expression> sites) {
        boolean needsReference = Plans.isVolatile(node) && !OuterReferences.readsAny(node, correlation.getBindings());
        return Plans.rewriteNode(
                node,
                input -> correlateNode(input, correlation, sites),
                expression -> needsReference
                        ? Expressions.rewrite(expression, part -> correlateCall(part, correlation, sites))
                        : expression);
    }

    private static Expression correlateCall(Expression node, Correlation correlation, Set<Expression> sites) {
        return node instanceof Expression.Call call
                        && call.function().equals("random")
                        && sites.contains(call.arguments().getFirst())
                ? new Expression.Call(
                        call.function(),
                        Stream.concat(call.arguments().stream(), Stream.of(correlation.addReference(REFERENCE_VALUE)))
                                .toList(),
                        call.type())
                : node;
    }
}
