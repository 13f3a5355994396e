package com.sonmar.sql.binder;

import com.sonmar.common.type.DataType;
import com.sonmar.execution.Lists;
import com.sonmar.execution.RandomCalls;
import com.sonmar.execution.plan.OuterReferences;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.VolatileCallBinder;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.Relation;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Numbers a statement's volatile calls in the order in which they are bound, and decides which are drawn again for each row of an
 * enclosing query. Such a call reads that row's identity as an outer reference.
 */
final class CallSites {
    /** The calls that no enclosing query repeats. */
    private final BitSet sharedSites = new BitSet();

    /** The calls in uncorrelated derived tables, which a subquery that is a join does not repeat. */
    private final BitSet derivedSites = new BitSet();

    private int siteCount;

    Expression createRandomCall() {
        return new Expression.Volatile(RandomCalls.FUNCTION, siteCount++, List.of(), DataType.DOUBLE);
    }

    /** Returns the call of TABLESAMPLE, whose sample is the same for all outer rows. */
    Expression createSampleCall() {
        sharedSites.set(siteCount);
        return createRandomCall();
    }

    /** Returns the number of the next call, from which on the calls belong to the query that is bound next. */
    int getNextSite() {
        return siteCount;
    }

    /** Binds a subquery, a WITH query or a function in FROM. Unless it reads an outer column, it is evaluated once. */
    BoundQuery bindSubquery(Environment environment, Supplier<BoundQuery> binder) {
        return markUncorrelated(sharedSites, environment, binder);
    }

    BoundQuery bindDerivedTable(Environment environment, Supplier<BoundQuery> binder) {
        return markUncorrelated(derivedSites, environment, binder);
    }

    /** Returns a rewriter that passes the identity of the row of {@code correlation} to the calls of {@code sites}. */
    private UnaryOperator<Expression> createRepeater(BitSet sites, Correlation correlation) {
        Expression outerRow = correlation.addReference(
                new Expression.Volatile(VolatileCallBinder.HASH_FUNCTION, siteCount++, List.of(), DataType.BIGINT));
        return expression -> Expressions.rewrite(
                expression,
                node -> node instanceof Expression.Volatile call && sites.get(call.callSite())
                        ? Expressions.withChildren(call, Lists.concatenate(call.outerRows(), List.of(outerRow)))
                        : node);
    }

    /**
     * Makes the calls of {@code query}, which start at {@code firstSite}, depend on the row of {@code correlation} if it reads that row.
     *
     * @param isJoin whether the query is joined to that row, so that its uncorrelated derived tables are evaluated once
     */
    BoundQuery repeatForOuterRows(BoundQuery query, int firstSite, Correlation correlation, boolean isJoin) {
        BitSet sites = findRepeatedSites(firstSite, isJoin);
        if (sites.isEmpty() || !query.readsOuterRow(correlation)) {
            return query;
        }
        UnaryOperator<Expression> repeater = createRepeater(sites, correlation);
        return new BoundQuery(
                query.input().rewriteExpressions(repeater), query.names(), Plans.rewriteAll(query.outputs(), repeater));
    }

    /** Makes the calls of a join's {@code condition} depend on the row of {@code correlation}. */
    Expression repeatJoinCondition(Expression condition, Correlation correlation) {
        return Expressions.containsVolatile(condition)
                ? createRepeater(findRepeatedSites(0, false), correlation).apply(condition)
                : condition;
    }

    /** Is like {@link #repeatForOuterRows}, for an item of FROM. */
    Relation repeatLateralItem(Relation item, int firstSite, Correlation correlation) {
        if (siteCount == firstSite) {
            return item;
        }
        boolean isJoin = isJoin(item.getUnoptimizedPlan(), correlation.getBindings());
        return repeatForOuterRows(
                        BoundQuery.of(item, List.of()).withOutputs(item.getColumns()), firstSite, correlation, isJoin)
                .input();
    }

    /** Returns whether {@code plan} does not group, sort, limit or unite rows that depend on the outer row. */
    private static boolean isJoin(PlanNode plan, List<PlanNode.Binding> bindings) {
        return !Plans.containsNode(
                plan,
                node -> !(node instanceof PlanNode.Filter
                                || node instanceof PlanNode.Project
                                || node instanceof PlanNode.Join
                                || node instanceof PlanNode.Apply)
                        && OuterReferences.readsAny(node, bindings));
    }

    private BitSet findRepeatedSites(int firstSite, boolean isJoin) {
        BitSet sites = new BitSet();
        sites.set(firstSite, siteCount);
        sites.andNot(sharedSites);
        if (isJoin) {
            sites.andNot(derivedSites);
        }
        return sites;
    }

    private BoundQuery markUncorrelated(BitSet sites, Environment environment, Supplier<BoundQuery> binder) {
        int firstSite = siteCount;
        BoundQuery query = binder.get();
        if (siteCount > firstSite && environment.correlations().stream().noneMatch(query::readsOuterRow)) {
            sites.set(firstSite, siteCount);
        }
        return query;
    }
}
