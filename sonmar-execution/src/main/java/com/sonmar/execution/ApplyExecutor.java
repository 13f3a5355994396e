package com.sonmar.execution;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import com.sonmar.common.type.Value;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.join.BroadcastJoin;
import com.sonmar.execution.plan.ColumnMapping;
import com.sonmar.execution.plan.ColumnPruner;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.OuterReferences;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.execution.subquery.Decorrelator;
import com.sonmar.functions.evaluate.ConstantFolder;
import com.sonmar.functions.expression.EvaluationContext;
import com.sonmar.functions.expression.Expression;
import com.sonmar.functions.expression.Expressions;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a subquery once for each distinct value of its outer references, and joins the results to its input. */
final class ApplyExecutor {
    /** Up to this many outer values, a LIMIT over a table runs once for each, so that workers return only the first rows. */
    private static final int MAX_TOP_N_DOMAIN_SIZE = 256;

    private static final Expression NO_LIMIT = new Expression.Constant(Value.ofNull(DataType.BIGINT));

    private final SubplanRunner plans;
    private final EvaluationContext context;
    private final PlanNode.Apply node;

    ApplyExecutor(SubplanRunner plans, EvaluationContext context, PlanNode.Apply node) {
        this.plans = plans;
        this.context = context;
        this.node = node;
    }

    PipelineRelation execute() {
        return node.bindings().isEmpty() ? executeUncorrelated() : executeCorrelated();
    }

    static boolean isUncorrelatedScalar(PlanNode.Apply node) {
        return node.bindings().isEmpty()
                && node.joinType() == JoinType.SINGLE
                && node.condition().equals(Expressions.TRUE);
    }

    /** Filters the output of an uncorrelated scalar subquery. Its value becomes a constant, which can reach the scans. */
    PipelineRelation executeFiltered(Expression predicate) {
        return plans.executeNode(inlineScalar(predicate)
                .orElseGet(() -> new PlanNode.Filter(new PlanNode.Evaluated(execute()), predicate)));
    }

    /** Returns the plan of {@link #executeFiltered}, or nothing unless the subquery returns one row. */
    Optional<PlanNode> inlineScalar(Expression predicate) {
        List<DataType> types = node.subquery().getOutputTypes();
        PlanNode inlined = null;
        try {
            Batch rows = plans.collectRows(plans.prepareQuery(limitRows(node.subquery(), 2)));
            if (rows.rowCount() == 1) {
                inlined = plans.preparePlan(new PlanNode.Filter(
                        new PlanNode.Join(
                                JoinType.SINGLE, node.input(), SubplanRunner.createLeaf(rows, types), Expressions.TRUE),
                        Expressions.substituteColumns(
                                predicate,
                                Lists.concatenate(Plans.getColumns(node.input()), toConstants(rows, types, 0)))));
            }
        } catch (SonmarException error) {
            // Whether a data error counts depends on the input rows, which the general path reads.
            if (!error.getState().isDataError()) {
                throw error;
            }
        }
        return Optional.ofNullable(inlined);
    }

    /** The subquery runs beside the input. Its error counts only if some input row needs its value. */
    private PipelineRelation executeUncorrelated() {
        AtomicReference<@Nullable SonmarException> failure = new AtomicReference<>();
        List<Supplier<PipelineRelation>> tasks = List.of(() -> plans.executeNode(node.input()), () -> {
            try {
                return plans.bufferRows(plans.prepareQuery(
                        isUncorrelatedScalar(node) ? limitRows(node.subquery(), 2) : node.subquery()));
            } catch (SonmarException error) {
                if (!error.getState().isDataError()) {
                    throw error;
                }
                failure.set(error);
                return createEmptyRelation(node.subquery().getOutputTypes());
            }
        });
        List<PipelineRelation> sides = Plans.containsNode(node.subquery(), PlanNode.Scan.class::isInstance)
                ? Lists.mapConcurrently(tasks, Supplier::get)
                : tasks.stream().map(Supplier::get).toList();
        PlanNode input = new PlanNode.Evaluated(sides.getFirst());
        PlanNode rows = new PlanNode.Evaluated(sides.getLast());
        SonmarException error = failure.get();
        if (error == null
                && isUncorrelatedScalar(node)
                && plans.collectRows(rows).rowCount() > 1) {
            error = BroadcastJoin.createCardinalityError();
            rows = limitRows(rows, 0);
        }
        if (error != null
                && plans.collectRows(limitRows(
                                        new PlanNode.Project(new PlanNode.Filter(input, node.guard()), List.of()), 1))
                                .rowCount()
                        > 0) {
            throw error;
        }
        return plans.executeNode(new PlanNode.Join(node.joinType(), input, rows, node.condition()));
    }

    private PipelineRelation executeCorrelated() {
        List<Expression> inputColumns = Plans.getColumns(node.input());
        PlanNode input = new PlanNode.Evaluated(plans.executeNode(node.input()));
        List<Expression> keys = new ArrayList<>();
        List<PlanNode.Binding> domainBindings = new ArrayList<>();
        Set<Integer> joinColumns = new LinkedHashSet<>();
        for (PlanNode.Binding binding : node.bindings()) {
            Expression value = binding.value();
            domainBindings.add(new PlanNode.Binding(
                    binding.parameter(), new Expression.ColumnReference(Lists.addIfAbsent(keys, value), value.type())));
            joinColumns.add(Lists.addIfAbsent(keys, toIdentity(value)));
        }
        Batch values =
                plans.collectRows(new PlanNode.Aggregate(new PlanNode.Filter(input, node.guard()), keys, List.of()));
        Batch domain = Batches.appendRowNumbers(values, 0);
        List<DataType> domainTypes = Lists.concatenate(ColumnMapping.getTypes(keys), List.of(DataType.BIGINT));
        PlanNode matches = evaluateSubquery(domain, domainTypes, domainBindings);

        List<Expression> matchColumns = ColumnMapping.createReferences(
                matches.getOutputTypes(), input.getOutputTypes().size());
        List<Expression> conjuncts = new ArrayList<>();
        for (int column : joinColumns) {
            conjuncts.addAll(compareKeys(keys.get(column), matchColumns.get(column), values.getColumn(column)));
        }
        List<Expression> outputs =
                Lists.concatenate(inputColumns, matchColumns.subList(domainTypes.size(), matchColumns.size()));
        conjuncts.add(Expressions.substituteColumns(node.condition(), outputs));
        if (!node.joinType().outputsPairs()) {
            matches = new PlanNode.Aggregate(matches, Plans.getColumns(matches), List.of());
        }
        PlanNode join = new PlanNode.Join(
                node.joinType(),
                input,
                ColumnPruner.pruneColumns(plans.preparePlan(matches)),
                Expressions.and(conjuncts));
        return plans.executeNode(node.joinType().outputsPairs() ? new PlanNode.Project(join, outputs) : join);
    }

    /** Returns a plan that outputs the domain's columns and then the subquery's. */
    private PlanNode evaluateSubquery(Batch domain, List<DataType> domainTypes, List<PlanNode.Binding> bindings) {
        PlanNode subquery = node.subquery();
        Decorrelator decorrelator = new Decorrelator(SubplanRunner.createLeaf(domain, domainTypes), bindings);
        boolean prefersSingleRows = domain.rowCount() == 0
                || !decorrelator.canDecorrelate(subquery)
                || Plans.containsNode(
                        subquery,
                        part -> part instanceof PlanNode.Limit limit
                                && decorrelator.isCorrelated(limit)
                                && (hasNegativeCount(limit)
                                        || (domain.rowCount() <= MAX_TOP_N_DOMAIN_SIZE
                                                && Plans.containsNode(limit, PlanNode.Scan.class::isInstance))));
        if (!prefersSingleRows) {
            return decorrelator.decorrelate(subquery);
        }
        List<DataType> types = Lists.concatenate(domainTypes, subquery.getOutputTypes());

        List<Batch> results = Lists.mapConcurrently(
                IntStream.range(0, domain.rowCount()).boxed().toList(), row -> {
                    List<Expression> constants = toConstants(domain, domainTypes, row);
                    PlanNode bound = Plans.rewriteExpressions(
                            subquery,
                            expression -> Expressions.rewrite(
                                    expression,
                                    part -> OuterReferences.isOuterReference(part)
                                            ? Expressions.substituteColumns(
                                                    OuterReferences.substituteValues(part, bindings), constants)
                                            : part));
                    return plans.collectRows(plans.preparePlan(
                            new PlanNode.Project(bound, Lists.concatenate(constants, Plans.getColumns(bound)))));
                });
        return SubplanRunner.createLeaf(Batch.concatenate(types, results), types);
    }

    private boolean hasNegativeCount(PlanNode.Limit limit) {
        return Plans.getExpressions(limit).stream()
                .anyMatch(count -> ConstantFolder.fold(count, context) instanceof Expression.Constant(Value value)
                        && value.object() instanceof Long number
                        && number < 0);
    }

    /** A subquery can distinguish equal values such as 1.0 and 1.00, and json has no equality, so those are matched by their text. */
    private static Expression toIdentity(Expression value) {
        Representation representation = value.type().getRepresentation();
        return representation == Representation.LONG
                        || (representation == Representation.BYTES
                                && !value.type().equals(DataType.JSONB)
                                && !value.type().equals(DataType.JSON))
                ? value
                : Expressions.cast(value, DataType.TEXT);
    }

    /** Returns equalities, which a join can hash, under which NULL matches NULL. */
    private static List<Expression> compareKeys(Expression left, Expression right, Vector domainValues) {
        if (IntStream.range(0, domainValues.size()).noneMatch(domainValues::isNull)) {
            return List.of(Expressions.compare("=", left, right));
        }
        Object filler = left.type().getRepresentation() == Representation.LONG ? 0L : ByteString.ofUtf8("0");
        Expression substitute = new Expression.Constant(new Value(left.type(), filler));
        return List.of(
                Expressions.compare(
                        "=",
                        new Expression.Coalesce(List.of(left, substitute)),
                        new Expression.Coalesce(List.of(right, substitute))),
                Expressions.compare("=", new Expression.IsNull(left), new Expression.IsNull(right)));
    }

    private static PlanNode limitRows(PlanNode plan, long count) {
        return new PlanNode.Limit(plan, new Expression.Constant(Value.ofBigint(count)), NO_LIMIT);
    }

    private static PipelineRelation createEmptyRelation(List<DataType> types) {
        return PipelineRelation.of(Batch.concatenate(types, List.of()), types);
    }

    private static List<Expression> toConstants(Batch rows, List<DataType> types, int row) {
        return IntStream.range(0, types.size())
                .<Expression>mapToObj(column -> new Expression.Constant(
                        new Value(types.get(column), rows.getColumn(column).getObject(row))))
                .toList();
    }
}
