package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.security.RowPolicy;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.parser.SqlParser;
import com.sonmar.sql.statement.ReadAccess;
import com.sonmar.sql.statement.SessionValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Binds a table's row policies to one condition without subqueries, which the session evaluates first instead. The condition is thus the first
 * filter of the scan: no expression of the statement can raise an error about a hidden row, and a panel stays a filtered aggregation.
 *
 * @param columns the value of each column of {@code table}, by index
 */
record PolicyBinder(BindContext context, TableDefinition table, IntFunction<Expression> columns) {
    static PolicyBinder createForScan(BindContext context, TableDefinition table) {
        return new PolicyBinder(
                context,
                table,
                new FromBinder(Environment.of(context))
                        .bindScan(table, null)
                        .relation()
                        .getColumns()::get);
    }

    /** A row must satisfy a permissive policy and every restrictive one. */
    Expression bindPolicies(List<RowPolicy> policies, boolean hasToken) {
        List<Expression> alternatives = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>();
        policies.forEach(policy ->
                (policy.permissive() ? alternatives : conjuncts).add(bindCondition(policy.condition(), null)));
        conjuncts.addFirst(Expressions.or(alternatives));
        Expression condition = Expressions.and(conjuncts);
        return hasToken ? Expressions.rewrite(condition, this::replaceCutValue) : condition;
    }

    /** Makes a value such as {@code now()} that of a fresh cut. Without a token it stays a call, which keeps a panel incremental. */
    private Expression replaceCutValue(Expression node) {
        if (!Environment.dependsOnCut(node)) {
            return node;
        }
        if (!Expressions.getReferencedColumns(node).isEmpty()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "a cut token is not supported with a policy of table \"%s\" that calls age(column) or converts a text column to a time",
                    table.name());
        }
        return createParameter(context, node, ReadAccess.CURRENT_USER_ID);
    }

    /** {@code uses} receives the names of the text. */
    Expression bindCondition(RowPolicy.Condition condition, @Nullable NameUses uses) {
        List<String> names = new ArrayList<>();
        List<Expression> values = new ArrayList<>();
        for (int index = 0; index < table.columns().size(); index++) {
            if (condition.columnNames().get(table.columns().get(index).id()) instanceof String name) {
                names.add(name);
                values.add(columns.apply(index));
            }
        }
        // The table may have moved to another schema.
        Scope scope = Scope.of(condition.tableName(), names, values).withSchema(_ -> true);
        if (uses != null) {
            RelationUse own = context.getNamedRelations().createPolicyTableUse(table, condition);
            uses.relations().put(own.reference(), own);
            scope = scope.withReference(own.reference(), names);
        }
        ExpressionBinder binder = new ExpressionBinder(Environment.of(context), scope, Clause.WHERE);
        Expression bound = context.getNamedRelations()
                .bindPolicyText(
                        context,
                        table,
                        condition,
                        uses,
                        () -> binder.bindCondition("POLICY", SqlParser.parseExpression(condition.sql())));
        if (Expressions.containsVolatile(bound)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("a volatile function in a policy is not supported");
        }
        return Expressions.rewrite(bound, this::replaceSubquery);
    }

    private Expression replaceSubquery(Expression node) {
        if (!(context.getPlaceholders().find(node) instanceof Placeholders.Subquery subquery)) {
            return node;
        }
        List<Expression> operands = Expressions.getChildren(node);
        if (!subquery.parameters().isEmpty() || operands.size() > 1) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "a subquery that reads the row of table \"%s\" is not supported in its policy; write column IN (SELECT ...)",
                    table.name());
        }
        long readerId = context.getNamedRelations().getReaderId();
        if (operands.isEmpty()) {
            return createParameter(context, node, readerId);
        }
        Expression array = SubqueryBinder.collectArray(
                subquery.relation(),
                subquery.relation().getColumns().getFirst(),
                (rows, output) -> context.getPlaceholders()
                        .add(
                                new Placeholders.Subquery(
                                        Placeholders.SubqueryKind.SCALAR, rows.project(List.of(output)), List.of(), ""),
                                List.of(),
                                output.type()));
        return context.getCoercions()
                .createCall("= any", List.of(operands.getFirst(), createParameter(context, array, readerId)));
    }

    /** Returns a parameter that the session sets to the value of {@code subquery} at a fresh cut. */
    static Expression createParameter(BindContext context, Expression subquery, long readerId) {
        RowSource row = new RowSource(context, context.getRelations().createSingleRow());
        Expression value = row.resolve(subquery);
        return context.getParameters()
                .addSessionValue(
                        new SessionValue.PolicySubquery(
                                row.getRelation().project(List.of(value)).toPlan(), readerId),
                        value.type());
    }
}
