package com.sonmar.ingest.mutation;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives which values of a plan are equal. A value keeps its {@link Term} through all operators that pass it on. */
final class PlanEqualities {
    private static final List<DataType> UNCONSTRAINED_TYPES =
            List.of(DataType.TEXT, DataType.VARCHAR, DataType.NUMERIC);

    private final List<DataType> keyTypes;
    private final EvaluationContext context;
    private final Map<Expression, Term> termsByOuterReference = new HashMap<>();
    private int variableCount;

    sealed interface Term {}

    /** A scanned column, or a computed value. */
    private record Variable(int index) implements Term {}

    private record Constant(Value value) implements Term {}

    record Equality(Term left, Term right) {}

    /** A row of {@code relation} affects its parent's output only where {@code equalities} hold. */
    record Input(Relation relation, List<Equality> equalities) {}

    /**
     * @param equalities those that hold for every output row
     * @param firstVariableIndex the lowest index of a variable that {@code node} or a descendant defines
     */
    record Relation(
            PlanNode node, List<Input> inputs, List<Term> outputs, List<Equality> equalities, int firstVariableIndex) {
        /** Returns whether {@code term} has one value for all rows: it is a constant, or defined before this subtree. */
        boolean isInvariant(Term term) {
            return !(term instanceof Variable(int index)) || index < firstVariableIndex;
        }
    }

    private PlanEqualities(TableDefinition table, EvaluationContext context) {
        keyTypes = table.primaryKey().stream().map(table::getColumnType).toList();
        this.context = context;
    }

    static Relation analyzePlan(PlanNode plan, TableDefinition table, EvaluationContext context) {
        return new PlanEqualities(table, context).analyzeNode(plan);
    }

    private Relation analyzeNode(PlanNode node) {
        return switch (node) {
            case PlanNode.Join join ->
                analyzeJoin(node, join.joinType(), analyzeNode(join.left()), join.right(), join.condition(), List.of());
            case PlanNode.Apply apply -> {
                Relation left = analyzeNode(apply.input());
                List<Equality> bindings = new ArrayList<>();
                for (PlanNode.Binding binding : apply.bindings()) {
                    termsByOuterReference.put(binding.parameter(), createVariable());
                    bindings.add(createEquality(binding.parameter(), binding.value(), left.outputs()));
                }
                yield analyzeJoin(node, apply.joinType(), left, apply.subquery(), apply.condition(), bindings);
            }
            default -> Plans.getInputs(node).size() == 1 ? analyzeUnaryNode(node) : analyzeOtherNode(node);
        };
    }

    private Relation analyzeJoin(
            PlanNode node,
            JoinType joinType,
            Relation left,
            PlanNode rightNode,
            Expression condition,
            List<Equality> bindings) {
        Relation right = analyzeNode(rightNode);
        List<Term> pair = concatenateLists(left.outputs(), right.outputs());
        List<Equality> matched = concatenateLists(
                concatenateLists(left.equalities(), right.equalities()),
                concatenateLists(bindings, listEqualities(condition, pair)));
        List<Equality> equalities = switch (joinType) {
            case INNER, SEMI -> matched;
            case LEFT, SINGLE, ANTI -> left.equalities();
            case RIGHT -> right.equalities();
            case FULL -> List.of();
        };
        boolean preservesRight = joinType == JoinType.RIGHT || joinType == JoinType.FULL;
        return new Relation(
                node,
                List.of(
                        new Input(left, joinType == JoinType.RIGHT ? matched : equalities),
                        new Input(right, preservesRight ? equalities : matched)),
                joinType.outputsPairs() ? pair : left.outputs(),
                equalities,
                left.firstVariableIndex());
    }

    private Relation analyzeUnaryNode(PlanNode node) {
        Relation input = analyzeNode(Plans.getInputs(node).getFirst());
        List<Term> passed = switch (node) {
            case PlanNode.Project project -> toTerms(project.expressions(), input.outputs());
            case PlanNode.Aggregate aggregate -> toTerms(aggregate.groupKeys(), input.outputs());
            default -> input.outputs();
        };
        List<Equality> equalities = switch (node) {
            case PlanNode.Filter filter ->
                concatenateLists(input.equalities(), listEqualities(filter.predicate(), passed));
            // It outputs a row even if its input has none.
            case PlanNode.Aggregate aggregate when aggregate.groupKeys().isEmpty() -> List.of();
            default -> input.equalities();
        };
        return new Relation(
                node,
                List.of(new Input(input, List.of())),
                concatenateLists(passed, createVariables(node.getOutputTypes().size() - passed.size())),
                equalities,
                input.firstVariableIndex());
    }

    /** Analyzes a leaf, a union or a recursion. */
    private Relation analyzeOtherNode(PlanNode node) {
        int firstVariableIndex = variableCount;
        List<Term> outputs =
                node instanceof PlanNode.Values values && values.rows().size() == 1
                        ? toTerms(values.rows().getFirst(), List.of())
                        : createVariables(node.getOutputTypes().size());
        List<Input> inputs = new ArrayList<>();
        for (PlanNode child : Plans.getInputs(node)) {
            Relation input = analyzeNode(child);
            inputs.add(new Input(
                    input,
                    IntStream.range(0, node instanceof PlanNode.UnionAll ? outputs.size() : 0)
                            .mapToObj(index -> new Equality(
                                    outputs.get(index), input.outputs().get(index)))
                            .toList()));
        }
        return new Relation(node, inputs, outputs, List.of(), firstVariableIndex);
    }

    private List<Equality> listEqualities(Expression predicate, List<Term> columns) {
        List<Equality> equalities = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(ConstantFolder.foldDeferringErrors(predicate, context))) {
            if ((conjunct instanceof Expression.Call call && call.function().equals("="))
                    || (conjunct instanceof Expression.In in && in.candidates().size() == 1)) {
                List<Expression> operands = Expressions.getChildren(conjunct);
                equalities.add(createEquality(operands.getFirst(), operands.getLast(), columns));
            }
        }
        return equalities;
    }

    private Equality createEquality(Expression left, Expression right, List<Term> columns) {
        return new Equality(toTerm(removeGuard(left), columns), toTerm(removeGuard(right), columns));
    }

    /** A subquery in a branch gets the arguments {@code CASE WHEN guard THEN value END}, which equal only what {@code value} equals. */
    private static Expression removeGuard(Expression operand) {
        return operand
                                instanceof
                                Expression.Case(
                                        List<Expression> _,
                                        List<Expression> results,
                                        Expression.Constant(Value otherwise))
                        && results.size() == 1
                        && otherwise.object() == null
                ? removeGuard(results.getFirst())
                : operand;
    }

    private List<Term> toTerms(List<Expression> expressions, List<Term> columns) {
        return expressions.stream()
                .map(expression -> toTerm(expression, columns))
                .toList();
    }

    private Term toTerm(Expression expression, List<Term> columns) {
        return switch (ConstantFolder.foldDeferringErrors(expression, context)) {
            case Expression.ColumnReference column -> columns.get(column.index());
            case Expression.Parameter parameter ->
                termsByOuterReference.computeIfAbsent(parameter, _ -> createVariable());
            case Expression.Constant(Value value) -> new Constant(new Value(widenType(value.type()), value.object()));
            case Expression.Cast cast
            when preservesValue(cast) || preservesKey(cast) -> toTerm(cast.operand(), columns);
            default -> createVariable();
        };
    }

    /** Returns whether {@code cast} gives its operand's value or an error. */
    private static boolean preservesValue(Expression.Cast cast) {
        DataType source = widenType(cast.operand().type());
        DataType target = cast.type();
        if (source.equals(DataType.BIGINT)) {
            return widenType(target).equals(source) || (target.kind() == TypeKind.NUMERIC && target.scale() >= 0);
        }
        return target.equals(cast.operand().type())
                || (widenType(target).kind() == source.kind() && UNCONSTRAINED_TYPES.contains(target));
    }

    /** A coercion to a key column's type maps an operand that equals a key to that key. An explicit cast can merge keys. */
    private boolean preservesKey(Expression.Cast cast) {
        return cast.context() != Expression.CastContext.EXPLICIT && keyTypes.contains(cast.type());
    }

    private static DataType widenType(DataType type) {
        return switch (type.kind()) {
            case SMALLINT, INTEGER -> DataType.BIGINT;
            case VARCHAR -> DataType.TEXT;
            default -> type;
        };
    }

    private List<Term> createVariables(int count) {
        return IntStream.range(0, count).mapToObj(_ -> createVariable()).toList();
    }

    private Term createVariable() {
        return new Variable(variableCount++);
    }

    private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
