package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.WindowCall;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expression.Case;
import com.sonmar.functions.expression.Expression.Coalesce;
import com.sonmar.functions.expression.Expression.Constant;
import com.sonmar.functions.expression.Expression.IsNull;
import com.sonmar.functions.expression.Expression.Logical;
import com.sonmar.functions.expression.Expression.LogicalOperator;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.binder.Placeholders.RowSet;
import com.sonmar.sql.binder.Placeholders.Subquery;
import com.sonmar.sql.binder.Placeholders.SubqueryKind;
import com.sonmar.sql.binder.Placeholders.WindowFunction;
import com.sonmar.sql.syntax.QueryNode.SortItem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A relation under construction. Each placeholder of its expressions becomes an operator that appends columns. */
final class RowSource {
    private final BindContext context;
    private final Placeholders placeholders;
    /** The placeholders whose value is valid in every row, and the volatile calls that have a column. */
    private final Map<Expression, Expression> resolved = new HashMap<>();

    private Relation relation;

    /** The operands of IN are {@code operands}. Only rows for which {@code guard} is true need the subquery. */
    private record SubqueryUse(
            Relation rows, List<PlanNode.Binding> bindings, List<Expression> operands, Expression guard) {}

    RowSource(BindContext context, Relation relation) {
        this.context = context;
        this.relation = relation;
        placeholders = context.getPlaceholders();
    }

    static Expression isPositive(Expression count) {
        return Expressions.compare(">", count, new Constant(Value.ofBigint(0)));
    }

    static Expression toThreeValued(Expression isTrue, Expression isUnknown) {
        return new Case(
                List.of(isTrue, isUnknown),
                List.of(Expressions.TRUE, new Constant(Value.ofNull(DataType.BOOLEAN))),
                Expressions.FALSE);
    }

    /** Returns {@code value} where {@code guard} is true, and NULL without evaluating it elsewhere. */
    static Expression applyGuard(Expression guard, Expression value) {
        return guard.equals(Expressions.TRUE)
                ? value
                : new Case(List.of(guard), List.of(value), new Constant(Value.ofNull(value.type())));
    }

    Relation getRelation() {
        return relation;
    }

    /** Applies the conjuncts without subqueries first. IN and EXISTS conjuncts become semi joins. */
    void filter(Expression predicate) {
        Map<Boolean, List<Expression>> conjuncts = Expressions.splitConjuncts(predicate).stream()
                .collect(Collectors.partitioningBy(
                        conjunct -> Expressions.anyMatch(conjunct, Placeholders::isPlaceholder)));
        relation = relation.filter(Expressions.and(conjuncts.getOrDefault(false, List.of())));
        for (Expression conjunct : conjuncts.getOrDefault(true, List.of())) {
            boolean negated = conjunct instanceof Logical logical && logical.operator() == LogicalOperator.NOT;
            Expression test = negated ? Expressions.getChildren(conjunct).getFirst() : conjunct;
            if (placeholders.find(test) instanceof Subquery subquery
                    && (subquery.kind() == SubqueryKind.EXISTS || (subquery.kind() == SubqueryKind.IN && !negated))) {
                SubqueryUse use = prepareSubquery(subquery, test, Expressions.TRUE);
                join(negated ? JoinType.ANTI : JoinType.SEMI, use, use.rows(), use.operands());
            } else {
                Expression condition = resolve(conjunct);
                relation = relation.filter(condition);
            }
        }
    }

    /** Resolves the expressions of a select list: first their window functions, then their set-returning functions. */
    List<Expression> resolveAll(List<Expression> expressions) {
        if (!placeholders.isEmpty()) {
            resolveWindowFunctions(expressions);
            resolveRowSets(expressions);
        }
        // Equal expressions stay equal, as ORDER BY after DISTINCT requires.
        Map<Expression, Expression> results = new HashMap<>();
        return Plans.rewriteAll(expressions, expression -> results.computeIfAbsent(expression, this::resolve));
    }

    /** Like {@link #resolveAll}, but leaves each expression that has a set-returning function to a later call of it. */
    List<Expression> resolveAllExceptRowSets(List<Expression> expressions) {
        resolveWindowFunctions(expressions);
        return Plans.rewriteAll(
                expressions,
                expression -> placeholders.contains(expression, RowSet.class) ? expression : resolve(expression));
    }

    /** Keeps the first row for each value of {@code distinctKeys}. The keys are resolved. */
    void selectFirstRows(List<Expression> distinctKeys, List<Expression> sortKeys, List<SortItem> orderBy) {
        relation = QueryBinder.selectByRank(
                relation, "row_number", distinctKeys, sortKeys, orderBy, new Constant(Value.ofBigint(1)));
    }

    /** Returns {@code expression} without subqueries, over the columns that {@link #getRelation} then has. */
    Expression resolve(Expression expression) {
        return resolve(expression, Expressions.TRUE);
    }

    /** Like {@link #resolve(Expression)}, for an expression that is evaluated only where {@code guard} is true. */
    Expression resolve(Expression expression, Expression guard) {
        if (placeholders.isEmpty() || !Expressions.anyMatch(expression, Placeholders::isPlaceholder)) {
            return readProjectedCalls(expression);
        }
        if (resolved.get(expression) instanceof Expression column) {
            return column;
        }
        projectCalls(List.of(expression));
        if (placeholders.find(expression) instanceof Subquery subquery) {
            Expression result = resolveSubquery(subquery.kind(), prepareSubquery(subquery, expression, guard));
            if (guard.equals(Expressions.TRUE)) {
                resolved.put(expression, result);
            }
            return result;
        }
        if (Placeholders.isPlaceholder(expression)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "a set-returning function in this position is not supported");
        }
        List<Expression> children = new ArrayList<>(Expressions.getChildren(expression));
        List<Expression> conditions = new ArrayList<>(List.of(guard));
        int branchCount =
                expression instanceof Case branches ? branches.conditions().size() : 0;
        for (int index = 0; index < children.size(); index++) {
            if (index >= branchCount && index < 2 * branchCount) {
                continue;
            }
            Expression child = resolveIf(children.get(index), conditions);
            children.set(index, child);
            if (index < branchCount) {
                conditions.add(child);
                children.set(index + branchCount, resolveIf(children.get(index + branchCount), conditions));
                conditions.removeLast();
            }
            conditions.add(getContinuation(expression, child));
        }
        return Expressions.withChildren(expression, children);
    }

    private Expression resolveIf(Expression expression, List<Expression> conditions) {
        if (!Expressions.anyMatch(expression, Placeholders::isPlaceholder)) {
            return readProjectedCalls(expression);
        }
        List<Expression> conjuncts = conditions.stream()
                .filter(condition -> !condition.equals(Expressions.TRUE))
                .map(context::copyOperand)
                .toList();
        return resolve(expression, Expressions.and(conjuncts));
    }

    /** Returns the condition under which {@code parent} evaluates the operand after {@code operand}. */
    static Expression getContinuation(Expression parent, Expression operand) {
        return switch (parent) {
            case Coalesce _ -> new IsNull(operand);
            case Logical logical
            when logical.operator() == LogicalOperator.AND -> new Coalesce(List.of(operand, Expressions.TRUE));
            case Case _, Logical _ -> new Coalesce(List.of(Expressions.not(operand), Expressions.TRUE));
            default -> Expressions.TRUE;
        };
    }

    /** Calls with equal partitioning and order share one operator. */
    private void resolveWindowFunctions(List<Expression> expressions) {
        Map<List<Object>, List<Expression>> callsByWindow = new LinkedHashMap<>();
        for (Expression call : findUnresolved(expressions, WindowFunction.class)) {
            WindowFunction function = (WindowFunction) Objects.requireNonNull(placeholders.find(call));
            callsByWindow
                    .computeIfAbsent(
                            List.of(Expressions.getChildren(call).subList(0, function.getKeyCount()), function.order()),
                            _ -> new ArrayList<>())
                    .add(call);
        }
        for (List<Expression> calls : callsByWindow.values()) {
            WindowFunction first = (WindowFunction) Objects.requireNonNull(placeholders.find(calls.getFirst()));
            List<Expression> unresolvedKeys =
                    Expressions.getChildren(calls.getFirst()).subList(0, first.getKeyCount());
            projectCalls(unresolvedKeys);
            List<Expression> keys = Plans.rewriteAll(unresolvedKeys, this::resolve);
            List<WindowCall> windowCalls = new ArrayList<>();
            for (Expression call : calls) {
                List<Expression> arguments = Expressions.getChildren(call);
                WindowFunction function = (WindowFunction) Objects.requireNonNull(placeholders.find(call));
                WindowCall unresolved = function.call()
                        .rewriteExpressions(template -> Expressions.substituteColumns(template, arguments));
                Expression filter =
                        Objects.requireNonNullElse(unresolved.function().filter(), Expressions.TRUE);
                Expression guard = resolve(filter);
                windowCalls.add(unresolved.rewriteExpressions(
                        operand -> operand.equals(filter) ? guard : resolveIf(operand, List.of(guard))));
            }
            relation = relation.window(
                    keys.subList(0, first.partitionKeyCount()),
                    keys.subList(first.partitionKeyCount(), keys.size()),
                    first.order(),
                    windowCalls);
            recordColumns(calls, relation.getColumnCount() - calls.size());
        }
    }

    /** The functions at one level of nesting advance together. */
    private void resolveRowSets(List<Expression> expressions) {
        for (List<Expression> pending = findUnresolved(expressions, RowSet.class);
                !pending.isEmpty();
                pending = findUnresolved(expressions, RowSet.class)) {
            List<Expression> calls = pending.stream()
                    .filter(call -> findUnresolved(Expressions.getChildren(call), RowSet.class)
                            .isEmpty())
                    .toList();
            List<PlanNode.TableFunction> functions = calls.stream()
                    .map(call -> new PlanNode.TableFunction(
                            ((RowSet) Objects.requireNonNull(placeholders.find(call))).function(),
                            Plans.rewriteAll(Expressions.getChildren(call), this::resolve),
                            List.of(call.type())))
                    .toList();
            int firstColumn = relation.getColumnCount();
            relation = relation.expand(functions);
            recordColumns(calls, firstColumn);
        }
    }

    private List<Expression> findUnresolved(
            List<Expression> expressions, Class<? extends Placeholders.Placeholder> kind) {
        Set<Expression> calls = new LinkedHashSet<>();
        expressions.forEach(expression -> Expressions.rewrite(expression, node -> {
            if (kind.isInstance(placeholders.find(node)) && !resolved.containsKey(node)) {
                calls.add(node);
            }
            return node;
        }));
        QueryBinder.checkColumnCount(calls.size());
        return List.copyOf(calls);
    }

    private void recordColumns(List<Expression> calls, int firstColumn) {
        for (int index = 0; index < calls.size(); index++) {
            resolved.put(calls.get(index), relation.getColumns().get(firstColumn + index));
        }
    }

    private SubqueryUse prepareSubquery(Subquery subquery, Expression call, Expression guard) {
        projectCalls(List.of(call));
        List<Expression> arguments = Plans.rewriteAll(
                Expressions.getChildren(call), argument -> applyGuard(guard, resolve(argument, guard)));
        List<PlanNode.Binding> bindings = IntStream.range(
                        0, subquery.parameters().size())
                .mapToObj(index -> new PlanNode.Binding(subquery.parameters().get(index), arguments.get(index)))
                .toList();
        return new SubqueryUse(
                subquery.relation(), bindings, arguments.subList(bindings.size(), arguments.size()), guard);
    }

    /**
     * Gives each volatile call in {@code expressions} a column, which its copies then read. That is necessary where several operators evaluate
     * a call, because a join or a set-returning function between them changes the row's identity.
     */
    void projectCalls(List<Expression> expressions) {
        Set<Expression> calls = new LinkedHashSet<>();
        expressions.forEach(expression -> collectCalls(expression, calls));
        if (calls.isEmpty()) {
            return;
        }
        int firstColumn = relation.getColumnCount();
        relation = relation.project(
                Stream.concat(relation.getColumns().stream(), calls.stream()).toList());
        recordColumns(List.copyOf(calls), firstColumn);
    }

    private void collectCalls(Expression expression, Set<Expression> calls) {
        if (expression instanceof Expression.Volatile && !resolved.containsKey(expression)) {
            calls.add(expression);
        } else if (!Placeholders.isPlaceholder(expression) || !resolved.containsKey(expression)) {
            Expressions.getChildren(expression).forEach(child -> collectCalls(child, calls));
        }
    }

    private Expression readProjectedCalls(Expression expression) {
        return resolved.isEmpty()
                ? expression
                : Expressions.rewrite(
                        expression,
                        node -> node instanceof Expression.Volatile ? resolved.getOrDefault(node, node) : node);
    }

    private Expression resolveSubquery(SubqueryKind kind, SubqueryUse use) {
        return switch (kind) {
            case SCALAR -> join(JoinType.SINGLE, use, use.rows(), List.of()).getFirst();
            case EXISTS -> testExistence(use, use.bindings().isEmpty() ? selectFirstRow(use.rows()) : use.rows());
            case IN -> resolveMembership(use);
        };
    }

    /** Without a match, IN is NULL if a NULL on either side could hide one, and otherwise false. */
    private Expression resolveMembership(SubqueryUse use) {
        Relation candidates = use.rows();
        List<Expression> columns = candidates.getColumns();
        Expression hasNullCandidate = Expressions.or(Plans.rewriteAll(columns, IsNull::new));
        Expression hasNullOperand =
                Expressions.or(Plans.rewriteAll(use.operands(), operand -> new IsNull(context.copyOperand(operand))));
        Expression isMatch = Expressions.not(
                new IsNull(join(JoinType.LEFT, use, candidates.aggregate(columns, List.of()), use.operands())
                        .getFirst()));
        if (columns.size() == 1) {
            Relation summary = candidates.aggregate(
                    List.of(), List.of(Grouping.countRows(null), Grouping.countRows(hasNullCandidate)));
            List<Expression> counts = join(JoinType.SINGLE, use, summary, List.of());
            return toThreeValued(
                    isMatch,
                    Expressions.or(List.of(
                            isPositive(counts.getLast()),
                            Expressions.and(List.of(isPositive(counts.getFirst()), hasNullOperand)))));
        }
        Correlation correlation = new Correlation(context, Scope.EMPTY, Clause.WHERE);
        Expression isUnknown =
                new IsNull(compareAll(Plans.rewriteAll(use.operands(), correlation::addReference), columns));
        List<PlanNode.Binding> bindings = Stream.concat(use.bindings().stream(), correlation.getBindings().stream())
                .toList();
        Expression byCandidate = testExistence(
                new SubqueryUse(candidates, bindings, List.of(), use.guard()),
                candidates.filter(hasNullCandidate).filter(isUnknown));
        Expression byOperand = testExistence(
                new SubqueryUse(candidates, bindings, List.of(), Expressions.and(List.of(use.guard(), hasNullOperand))),
                candidates.filter(isUnknown));
        return toThreeValued(
                isMatch, Expressions.or(List.of(byCandidate, Expressions.and(List.of(hasNullOperand, byOperand)))));
    }

    private Expression testExistence(SubqueryUse use, Relation rows) {
        return isPositive(
                join(JoinType.SINGLE, use, rows.aggregate(List.of(), List.of(Grouping.countRows(null))), List.of())
                        .getFirst());
    }

    /** Joins {@code right} where its first columns equal {@code operands}, and returns the columns that this appends. */
    private List<Expression> join(JoinType joinType, SubqueryUse use, Relation right, List<Expression> operands) {
        int leftCount = relation.getColumnCount();
        relation = relation.apply(
                joinType,
                right,
                use.bindings(),
                use.guard(),
                compareAll(operands, Scope.shiftAll(right.getColumns(), leftCount)));
        return relation.getColumns().subList(leftCount, relation.getColumnCount());
    }

    private static Expression compareAll(List<Expression> operands, List<Expression> columns) {
        return Expressions.and(IntStream.range(0, operands.size())
                .mapToObj(index -> Expressions.compare("=", operands.get(index), columns.get(index)))
                .toList());
    }

    private static Relation selectFirstRow(Relation rows) {
        return rows.limit(new Constant(Value.ofBigint(1)), QueryBinder.NO_LIMIT);
    }
}
