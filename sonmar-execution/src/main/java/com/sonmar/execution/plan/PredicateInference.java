package com.sonmar.execution.plan;

import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import com.sonmar.functions.scalar.ComparisonOperator;
import com.sonmar.functions.scalar.ScalarFunction.Trait;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Derives conjuncts that are true wherever given ones are, and that can move closer to a scan. */
final class PredicateInference {
    private static final int MAX_ALTERNATIVE_COUNT = 1000;

    private PredicateInference() {}

    /** Rewrites {@code (a AND b) OR (a AND c)} to {@code a} and {@code b OR c}, so that {@code a} can be a join key. */
    static List<Expression> factorDisjunctions(List<Expression> conjuncts) {
        List<Expression> factors = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            List<List<Expression>> alternatives = splitAlternatives(conjunct);
            Set<Expression> common = new LinkedHashSet<>(alternatives.isEmpty() ? List.of() : alternatives.getFirst());
            alternatives.forEach(alternative -> common.retainAll(new HashSet<>(alternative)));
            common.removeIf(factor -> !canEvaluateEarly(factor));
            factors.addAll(common);
            factors.addAll(
                    common.isEmpty()
                            ? List.of(conjunct)
                            : selectFactors(alternatives, factor -> !common.contains(factor)));
        }
        return factors;
    }

    /** From {@code (a AND x) OR (b AND y)}, derives {@code a OR b} if only those read columns {@code start} to {@code end}. */
    static List<Expression> projectDisjunctions(List<Expression> conjuncts, int start, int end) {
        return conjuncts.stream()
                .map(PredicateInference::splitAlternatives)
                .filter(alternatives -> !alternatives.isEmpty() && alternatives.size() <= MAX_ALTERNATIVE_COUNT)
                .flatMap(alternatives -> selectFactors(
                        alternatives, factor -> ColumnMapping.readsOnly(factor, start, end) && canEvaluateEarly(factor))
                        .stream())
                // A disjunction over several columns prunes no files, and costs more than the probes that it saves.
                .filter(derived -> Expressions.getReferencedColumns(derived).cardinality() == 1)
                .toList();
    }

    /** From {@code a < 5} in {@code conjuncts} and {@code a = b} in {@code condition}, derives {@code b < 5} if {@code b} reads columns {@code start} to {@code end}. */
    static List<Expression> transferComparisons(
            List<Expression> conjuncts, List<Expression> condition, int start, int end) {
        if (conjuncts.isEmpty()) {
            return List.of();
        }
        Map<Expression, Expression> equivalents = new HashMap<>();
        for (Expression conjunct : condition) {
            if (Comparison.match(conjunct, operand -> ColumnMapping.readsOnly(operand, start, end))
                            instanceof Comparison key
                    && key.operator() == ComparisonOperator.EQUAL
                    && key.left().type().equals(key.right().type())
                    && !isConstant(key.right())
                    && canEvaluateEarly(conjunct)) {
                equivalents.putIfAbsent(key.right(), key.left());
            }
        }
        List<Expression> transferred = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            List<Expression> operands = Expressions.getChildren(conjunct);
            if ((conjunct instanceof Expression.In || ComparisonOperator.find(conjunct) != null)
                    && operands.stream().allMatch(operand -> equivalents.containsKey(operand) || isConstant(operand))) {
                transferred.add(Expressions.withChildren(
                        conjunct, Plans.rewriteAll(operands, operand -> equivalents.getOrDefault(operand, operand))));
            }
        }
        return transferred;
    }

    /** Returns whether {@code predicate} cannot be true if columns {@code start} to {@code end} are NULL. */
    static boolean rejectsNulls(Expression predicate, int start, int end) {
        if (!(predicate
                instanceof Expression.Logical(Expression.LogicalOperator operator, List<Expression> operands))) {
            return propagatesNulls(predicate, start, end);
        }
        return switch (operator) {
            case AND -> operands.stream().anyMatch(operand -> rejectsNulls(operand, start, end));
            case OR -> operands.stream().allMatch(operand -> rejectsNulls(operand, start, end));
            case NOT ->
                propagatesNulls(
                        operands.getFirst() instanceof Expression.IsNull test ? test.operand() : operands.getFirst(),
                        start,
                        end);
        };
    }

    private static boolean propagatesNulls(Expression expression, int start, int end) {
        return switch (expression) {
            case Expression.ColumnReference column -> column.index() >= start && column.index() < end;
            case Expression.Cast cast -> propagatesNulls(cast.operand(), start, end);
            case Expression.In in -> !in.candidates().isEmpty() && propagatesNulls(in.operand(), start, end);
            case Expression.Call call ->
                call.arguments().stream().anyMatch(argument -> propagatesNulls(argument, start, end))
                        && !FunctionResolver.getFunction(call).traits().contains(Trait.ACCEPTS_NULL);
            default -> false;
        };
    }

    /** Returns the conjuncts of each operand of an OR; nothing for another expression. */
    private static List<List<Expression>> splitAlternatives(Expression expression) {
        return expression instanceof Expression.Logical logical && logical.operator() == Expression.LogicalOperator.OR
                ? logical.operands().stream().map(Expressions::splitConjuncts).toList()
                : List.of();
    }

    /** Returns the disjunction of the selected factors, or nothing if it is always true. */
    private static List<Expression> selectFactors(
            List<List<Expression>> alternatives, Predicate<Expression> isSelected) {
        List<Expression> operands = alternatives.stream()
                .map(factors ->
                        Expressions.and(factors.stream().filter(isSelected).toList()))
                .toList();
        return operands.contains(Expressions.TRUE) ? List.of() : List.of(Expressions.or(operands));
    }

    private static boolean isConstant(Expression expression) {
        return ColumnMapping.readsOnly(expression, 0, 0);
    }

    private static boolean canEvaluateEarly(Expression expression) {
        return !FunctionResolver.canFail(expression) && !FunctionResolver.isVolatile(expression);
    }
}
