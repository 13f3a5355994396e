package com.sonmar.sql.algebra;

import com.sonmar.common.type.DataType;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.ColumnPruner;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.scalar.ComparisonOperator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Recognizes plans that differ only in spelling: in projections, constant outputs, and the order of outputs, inner joins and
 * conditions. Each distinct subexpression gets an ID, which a column reference with that index represents.
 */
public final class PlanSignatures {
    /** Bounds the time of a signature. Beyond it, the order of a join can matter. */
    private static final int MAX_MARKED_SCAN_COUNT = 16;

    private final Map<Object, Integer> ids = new HashMap<>();

    /**
     * Comparable with others of the same {@link PlanSignatures}.
     *
     * @param descriptions each has one scan marked, which tells the sides of a self-join apart whatever their order
     */
    public record Signature(Set<Description> descriptions) {}

    /** {@code terms} are the scans, the conjuncts and the other operators. */
    public record Description(Set<Expression> terms, Set<Expression> outputs) {}

    public Signature computeSignature(PlanNode plan) {
        PlanNode pruned = ColumnPruner.pruneColumns(plan);
        int markCount = Math.clamp(Plans.listScannedTables(pruned).size(), 1, MAX_MARKED_SCAN_COUNT);
        return new Signature(IntStream.range(0, markCount)
                .mapToObj(markedScanIndex -> new Traversal(markedScanIndex).describePlan(pruned))
                .collect(Collectors.toSet()));
    }

    private int getId(Object key) {
        return ids.computeIfAbsent(key, _ -> ids.size());
    }

    private Expression toReference(Object key, DataType type) {
        return new Expression.ColumnReference(getId(key), type);
    }

    private final class Traversal {
        private final Set<Expression> terms = new HashSet<>();
        private final Map<Expression, Expression> outerValues = new HashMap<>();
        private final int markedScanIndex;
        private int scanCount;

        Traversal(int markedScanIndex) {
            this.markedScanIndex = markedScanIndex;
        }

        Description describePlan(PlanNode plan) {
            Set<Expression> outputs = new HashSet<>(describeColumns(plan));
            outputs.removeIf(Expression.Constant.class::isInstance);
            return new Description(terms, outputs);
        }

        private List<Expression> describeColumns(PlanNode plan) {
            return switch (plan) {
                case PlanNode.Scan scan -> {
                    Expression term = addTerm(List.of(scan.table().id(), scanCount++ == markedScanIndex));
                    yield scan.columns().stream()
                            .map(column -> toReference(
                                    List.of(term, column), scan.table().getColumnType(column)))
                            .toList();
                }
                case PlanNode.Project project -> {
                    List<Expression> columns = describeColumns(project.input());
                    yield Plans.rewriteAll(
                            project.expressions(), expression -> describeExpression(expression, columns));
                }
                case PlanNode.Sort _, PlanNode.Barrier _ ->
                    describeColumns(Plans.getInputs(plan).getFirst());
                case PlanNode.Filter filter -> addConjuncts(filter.predicate(), describeColumns(filter.input()));
                case PlanNode.Join join -> describeJoin(join, describeColumns(join.left()));
                case PlanNode.Aggregate aggregate -> describeAggregate(aggregate, describeColumns(aggregate.input()));
                case PlanNode.Apply apply -> {
                    List<Expression> left = describeColumns(apply.input());
                    apply.bindings()
                            .forEach(binding ->
                                    outerValues.put(binding.parameter(), describeExpression(binding.value(), left)));
                    yield describeJoin(
                            new PlanNode.Join(apply.joinType(), apply.input(), apply.subquery(), apply.condition()),
                            left);
                }
                case PlanNode.Recursion node ->
                    describeOperator(new PlanNode.Recursion(0, node.seed(), node.step(), node.distinctKeys()));
                case PlanNode.WorkingTable node -> describeOperator(new PlanNode.WorkingTable(0, node.types()));
                default -> plan.equals(PlanNode.Values.SINGLE_ROW) ? List.of() : describeOperator(plan);
            };
        }

        private List<Expression> describeJoin(PlanNode.Join join, List<Expression> left) {
            List<Expression> columns = new ArrayList<>(left);
            columns.addAll(describeColumns(join.right()));
            if (join.joinType() == JoinType.INNER) {
                return addConjuncts(join.condition(), columns);
            }
            // Without a left column, the join is that of a scalar subquery to a single row.
            if (!left.isEmpty()
                    || !join.condition().equals(Expressions.TRUE)
                    || (join.joinType() != JoinType.LEFT && join.joinType() != JoinType.SINGLE)) {
                addTerm(List.of(join.joinType(), Set.copyOf(left), describeExpression(join.condition(), columns)));
            }
            return columns.subList(0, join.getOutputTypes().size());
        }

        private List<Expression> describeAggregate(PlanNode.Aggregate aggregate, List<Expression> input) {
            List<Expression> keys = Plans.rewriteAll(aggregate.groupKeys(), key -> describeExpression(key, input));
            Expression term = addTerm(List.of(Set.copyOf(input), Set.copyOf(keys)));
            return Stream.concat(
                            keys.stream().map(key -> toReference(List.of(term, key), key.type())),
                            Plans.rewriteCalls(aggregate.aggregates(), argument -> describeExpression(argument, input))
                                    .stream()
                                    .map(call -> toReference(List.of(term, call), call.type())))
                    .toList();
        }

        /** Identifies any operator by its own fields, with each input replaced by a row of that input's columns. */
        private List<Expression> describeOperator(PlanNode plan) {
            List<Expression> inputColumns = new ArrayList<>();
            PlanNode withRows = Plans.rewriteInputs(plan, input -> {
                List<Expression> columns = describeColumns(input);
                inputColumns.addAll(columns);
                return new PlanNode.Values(ColumnMapping.getTypes(columns), List.of(columns));
            });
            Expression term = addTerm(Plans.rewriteNode(
                    withRows, input -> input, expression -> describeExpression(expression, inputColumns)));
            List<DataType> types = plan.getOutputTypes();
            return IntStream.range(0, types.size())
                    .mapToObj(index -> toReference(List.of(term, index), types.get(index)))
                    .toList();
        }

        /** Returns {@code columns}. */
        private List<Expression> addConjuncts(Expression predicate, List<Expression> columns) {
            for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
                List<Expression> operands = Expressions.getChildren(conjunct);
                boolean isAlwaysTrue = conjunct.equals(Expressions.TRUE)
                        || (ComparisonOperator.find(conjunct) == ComparisonOperator.EQUAL
                                && operands.getFirst() instanceof Expression.Constant
                                && operands.getFirst().equals(operands.getLast()));
                if (!isAlwaysTrue) {
                    addTerm(describeExpression(conjunct, columns));
                }
            }
            return columns;
        }

        private Expression addTerm(Object key) {
            Expression term = toReference(key, DataType.BOOLEAN);
            terms.add(term);
            return term;
        }

        /** Returns a constant for a constant or its cast, and otherwise a reference. */
        private Expression describeExpression(Expression expression, List<Expression> columns) {
            List<Expression> operands =
                    Plans.rewriteAll(Expressions.getChildren(expression), child -> describeExpression(child, columns));
            return switch (expression) {
                case Expression.ColumnReference column -> columns.get(column.index());
                case Expression.Constant _ -> expression;
                case Expression.Cast _ when operands.getFirst() instanceof Expression.Constant -> operands.getFirst();
                case Expression.Parameter _ ->
                    outerValues.getOrDefault(expression, toReference(expression, expression.type()));
                case Expression.Logical logical ->
                    toReference(List.of(logical.operator(), Set.copyOf(operands)), logical.type());
                case Expression.Volatile call -> toReference(call.function(), call.type());
                case Expression.Call call
                when ComparisonOperator.find(call) instanceof ComparisonOperator operator ->
                    toReference(
                            Set.copyOf(List.of(
                                    List.of(operator, operands), List.of(operator.commute(), operands.reversed()))),
                            call.type());
                default -> toReference(Expressions.withChildren(expression, operands), expression.type());
            };
        }
    }
}
