package com.sonmar.execution.subquery;

import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.execution.Lists;
import com.sonmar.execution.plan.AggregateCall;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.OuterReferences;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.plan.SortKey;
import com.sonmar.execution.plan.WindowCall;
import com.sonmar.execution.sort.RowSorter;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.functions.resolve.FunctionResolver;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rewrites a correlated subquery into one plan that computes its rows for every outer row at once. The domain holds the
 * distinct outer values; it is joined where the subquery reads them, and every operator above works within each domain
 * row. See journal/correlated-subqueries.md.
 */
public final class Decorrelator {
    private static final Set<String> COUNTING_AGGREGATES = Set.of("count", "approx_count_distinct");
    private static final Expression ZERO = new Expression.Constant(Value.ofBigint(0));

    private final PlanNode domain;
    private final List<Expression> domainColumns;
    private final int width;
    private final List<PlanNode.Binding> bindings;
    private final Set<Expression> parameters;

    /**
     * @param domain its last column is a unique bigint ID
     * @param bindings the domain column of each outer reference
     */
    public Decorrelator(PlanNode domain, List<PlanNode.Binding> bindings) {
        this.domain = domain;
        this.bindings = bindings;
        domainColumns = Plans.getColumns(domain);
        width = domainColumns.size();
        parameters = bindings.stream().map(PlanNode.Binding::parameter).collect(Collectors.toSet());
    }

    /** Returns false if an outer reference is where a constant is required, or inside a recursive query. */
    public boolean canDecorrelate(PlanNode subquery) {
        return !Plans.containsNode(subquery, node -> switch (node) {
            case PlanNode.Recursion _, PlanNode.Values _, PlanNode.TableFunction _ -> isCorrelated(node);
            case PlanNode.Limit _ -> Plans.getExpressions(node).stream().anyMatch(this::isCorrelated);
            case PlanNode.Window window ->
                window.calls().stream()
                        .flatMap(call -> Stream.of(call.start(), call.end()))
                        .anyMatch(bound -> bound.offset() instanceof Expression offset && isCorrelated(offset));
            default -> false;
        });
    }

    public boolean isCorrelated(PlanNode plan) {
        return OuterReferences.readsAny(plan, bindings);
    }

    /** Returns a plan that outputs the domain's columns and then those of {@code plan}. */
    public PlanNode decorrelate(PlanNode plan) {
        if (!isCorrelated(plan)) {
            return new PlanNode.Join(JoinType.INNER, domain, plan, Expressions.TRUE);
        }
        return switch (plan) {
            case PlanNode.Filter _, PlanNode.Barrier _, PlanNode.UnionAll _, PlanNode.Expansion _ ->
                Plans.rewriteNode(plan, this::decorrelate, this::mapExpression);
            case PlanNode.Project project ->
                new PlanNode.Project(decorrelate(project.input()), prependDomain(project.expressions()));
            case PlanNode.Sort sort ->
                // The domain's columns are equal within each domain row, and keep a sort by all columns total.
                new PlanNode.Sort(
                        decorrelate(sort.input()),
                        Lists.concatenate(shiftKeys(sort.keys()), RowSorter.createAscendingKeys(width)));
            case PlanNode.Aggregate aggregate -> decorrelateAggregate(aggregate);
            case PlanNode.Join join -> decorrelateJoin(join);
            case PlanNode.Limit limit -> decorrelateLimit(limit);
            case PlanNode.Window window ->
                new PlanNode.Window(
                        decorrelate(window.input()),
                        Stream.concat(
                                        Stream.of(width - 1),
                                        window.partitionColumns().stream().map(column -> column + width))
                                .toList(),
                        shiftKeys(window.order()),
                        window.calls().stream()
                                .map(call -> call.rewriteExpressions(this::mapExpression))
                                .toList());
            case PlanNode.Apply apply -> decorrelateApply(apply);
            default ->
                throw new IllegalArgumentException(
                        "cannot decorrelate " + plan.getClass().getSimpleName());
        };
    }

    /** Without keys, a domain row that has no input rows still has a group. */
    private PlanNode decorrelateAggregate(PlanNode.Aggregate aggregate) {
        List<AggregateCall> calls = Plans.rewriteCalls(aggregate.aggregates(), this::mapExpression);
        PlanNode input = decorrelate(aggregate.input());
        if (!aggregate.groupKeys().isEmpty()) {
            return new PlanNode.Aggregate(input, prependDomain(aggregate.groupKeys()), calls);
        }
        PlanNode groups = new PlanNode.Aggregate(input, List.of(domainColumns.getLast()), calls);
        PlanNode join = new PlanNode.Join(JoinType.LEFT, domain, groups, compareIds(width));
        List<Expression> outputs = new ArrayList<>(domainColumns);
        for (AggregateCall call : calls) {
            Expression result = new Expression.ColumnReference(outputs.size() + 1, call.type());
            outputs.add(
                    COUNTING_AGGREGATES.contains(call.function())
                            ? new Expression.Coalesce(List.of(result, ZERO))
                            : result);
        }
        return new PlanNode.Project(join, outputs);
    }

    private PlanNode decorrelateJoin(PlanNode.Join join) {
        JoinType joinType = join.joinType();
        boolean preservesRight = joinType == JoinType.RIGHT || joinType == JoinType.FULL;
        if (!preservesRight && !isCorrelated(join.right())) {
            return new PlanNode.Join(joinType, decorrelate(join.left()), join.right(), mapExpression(join.condition()));
        }
        int leftCount = join.left().getOutputTypes().size();
        boolean isLeftShared = (joinType == JoinType.INNER || joinType == JoinType.RIGHT) && !isCorrelated(join.left());
        PlanNode left = isLeftShared ? join.left() : decorrelate(join.left());
        PlanNode right = decorrelate(join.right());
        int rightStart = left.getOutputTypes().size();
        List<Expression> leftColumns = Plans.getColumns(left);
        List<Expression> rightColumns = ColumnMapping.createReferences(right.getOutputTypes(), rightStart);
        boolean readsRightDomain = isLeftShared || joinType == JoinType.RIGHT;
        List<Expression> columns = new ArrayList<>((readsRightDomain ? rightColumns : leftColumns).subList(0, width));
        columns.addAll(leftColumns.subList(rightStart - leftCount, rightStart));
        columns.addAll(rightColumns.subList(width, rightColumns.size()));
        Expression condition = Expressions.substituteColumns(mapExpression(join.condition()), columns);
        PlanNode pairs = new PlanNode.Join(
                joinType,
                left,
                right,
                isLeftShared ? condition : Expressions.and(List.of(compareIds(rightStart + width - 1), condition)));
        for (int column = 0; joinType == JoinType.FULL && column < width; column++) {
            columns.set(column, new Expression.Coalesce(List.of(leftColumns.get(column), rightColumns.get(column))));
        }
        return joinType.outputsPairs() ? new PlanNode.Project(pairs, columns) : pairs;
    }

    /** Numbers the rows of each domain row. The counts are valid, or else the caller evaluates row by row. */
    private PlanNode decorrelateLimit(PlanNode.Limit limit) {
        PlanNode input = decorrelate(limit.input());
        WindowCall rowNumber = WindowCall.of(new AggregateCall("row_number", List.of(), false, null, DataType.BIGINT));
        PlanNode numbered = new PlanNode.Window(input, List.of(width - 1), List.of(), List.of(rowNumber));
        Expression rank = Plans.getColumns(numbered).getLast();
        // Without an offset, the filter is a rank limit.
        Expression position = limit.offset() instanceof Expression.Constant(Value offset) && offset.object() == null
                ? rank
                : FunctionResolver.createCall(
                        "-", List.of(rank, new Expression.Coalesce(List.of(limit.offset(), ZERO))));
        Expression count = new Expression.Coalesce(
                List.of(limit.count(), new Expression.Constant(Value.ofBigint(Long.MAX_VALUE))));
        Expression isSelected = Expressions.and(
                List.of(Expressions.compare(">", position, ZERO), Expressions.compare("<=", position, count)));
        return new PlanNode.Project(new PlanNode.Filter(numbered, isSelected), Plans.getColumns(input));
    }

    /** A nested subquery receives the outer references that it reads as further bindings. */
    private PlanNode decorrelateApply(PlanNode.Apply apply) {
        List<PlanNode.Binding> nested = new ArrayList<>();
        apply.bindings()
                .forEach(binding ->
                        nested.add(new PlanNode.Binding(binding.parameter(), mapExpression(binding.value()))));
        Set<Expression> references = OuterReferences.findAll(apply.subquery());
        bindings.stream()
                .filter(binding -> references.contains(binding.parameter()))
                .forEach(nested::add);
        return new PlanNode.Apply(
                apply.joinType(),
                decorrelate(apply.input()),
                apply.subquery(),
                nested,
                mapExpression(apply.guard()),
                mapExpression(apply.condition()));
    }

    private boolean isCorrelated(Expression expression) {
        return Expressions.anyMatch(
                expression, node -> node instanceof Expression.Parameter && parameters.contains(node));
    }

    private Expression compareIds(int otherColumn) {
        return Expressions.compare(
                "=", domainColumns.getLast(), new Expression.ColumnReference(otherColumn, DataType.BIGINT));
    }

    private Expression mapExpression(Expression expression) {
        return OuterReferences.substituteValues(ColumnMapping.shiftColumns(expression, width), bindings);
    }

    private List<Expression> prependDomain(List<Expression> expressions) {
        return Stream.concat(domainColumns.stream(), expressions.stream().map(this::mapExpression))
                .toList();
    }

    private List<SortKey> shiftKeys(List<SortKey> keys) {
        return keys.stream().map(key -> key.withColumn(key.column() + width)).toList();
    }
}
