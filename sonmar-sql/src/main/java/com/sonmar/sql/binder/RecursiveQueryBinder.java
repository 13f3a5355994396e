package com.sonmar.sql.binder;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.TypeKind;
import com.sonmar.execution.plan.JoinType;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.resolve.TypeCoercion;
import com.sonmar.sql.algebra.Relation;
import com.sonmar.sql.syntax.QueryBody.SetOperation;
import com.sonmar.sql.syntax.QueryBody.SetOperator;
import com.sonmar.sql.syntax.QueryNode;
import com.sonmar.sql.syntax.SqlException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds one query of a WITH RECURSIVE clause when it is first referenced. */
final class RecursiveQueryBinder {
    private final Environment environment;
    private final QueryNode.CommonTable definition;
    private boolean isBinding;
    private boolean isWorkingTableRead;
    private @Nullable BoundQuery workingTable;
    private @Nullable BoundQuery result;

    RecursiveQueryBinder(Environment environment, QueryNode.CommonTable definition) {
        this.environment = environment;
        this.definition = definition;
    }

    /** Returns the query or, for a reference from its own recursive term, the previous iteration's rows. */
    BoundQuery bindReference() {
        if (result != null) {
            return result;
        }
        if (!isBinding) {
            isBinding = true;
            result = environment
                    .context()
                    .getCallSites()
                    .bindSubquery(environment, this::bindDefinition)
                    .withAlias(definition.alias());
            return result;
        }
        if (workingTable == null || isWorkingTableRead) {
            throw new SqlException(
                    SqlState.INVALID_RECURSION,
                    definition.alias().offset(),
                    "recursive query \"%s\" must have the form non-recursive-term UNION [ALL] recursive-term, with one recursive reference",
                    definition.alias().name());
        }
        isWorkingTableRead = true;
        return workingTable;
    }

    private BoundQuery bindDefinition() {
        QueryNode query = definition.query();
        if (!(query.body() instanceof SetOperation union)
                || (union.operator() != SetOperator.UNION && union.operator() != SetOperator.UNION_ALL)) {
            return new QueryBinder(environment).bindResolved(query);
        }
        BindContext context = environment.context();
        Coercions coercions = context.getCoercions();
        QueryBinder binder = new QueryBinder(environment.withCommonTables(query.commonTables()));
        List<BoundQuery> operands = new ArrayList<>();
        union.operands().subList(0, union.operands().size() - 1).forEach(operand -> operands.add(binder.bind(operand)));
        BoundQuery seed =
                operands.size() == 1 ? operands.getFirst() : new SetOperationBinder(context, union).combine(operands);
        // A literal has a precision here but none in PostgreSQL, so the columns have none.
        List<DataType> types = seed.outputs().stream()
                .map(output -> output.type().kind() == TypeKind.UNKNOWN
                        ? DataType.TEXT
                        : TypeCoercion.removeModifiers(output.type()))
                .toList();
        int id = context.allocateId();
        workingTable = BoundQuery.of(
                        context.getRelations().createLeaf(new PlanNode.WorkingTable(id, types)), seed.names())
                .withAlias(definition.alias());
        BoundQuery step = binder.bind(union.operands().getLast());
        if (!isWorkingTableRead) {
            operands.add(step);
            return binder.bindOrderAndLimit(query, new SetOperationBinder(context, union).combine(operands));
        }
        checkStep(union, types, step);
        checkLinearity(step.input().getUnoptimizedPlan(), new PlanNode.WorkingTable(id, types));
        Relation first = seed.input().project(coercions.convertAll(seed.outputs(), types));
        Relation next = step.input().project(coercions.convertAll(step.outputs(), types));
        return BoundQuery.of(
                first.recurse(id, next, union.operator() == SetOperator.UNION ? first.getColumns() : List.of()),
                seed.names());
    }

    private void checkStep(SetOperation union, List<DataType> types, BoundQuery step) {
        if (definition.query().hasOrderOrLimit()) {
            throw SqlException.forUnsupported(union.offset(), "ORDER BY, LIMIT or OFFSET in a recursive query");
        }
        SetOperationBinder.checkColumnCount(union, types.size(), step);
        for (int column = 0; column < types.size(); column++) {
            DataType common = TypeCoercion.removeModifiers(TypeCoercion.getCommonType(
                    "UNION",
                    List.of(types.get(column), step.outputs().get(column).type())));
            if (!common.equals(types.get(column))) {
                throw new SqlException(
                        SqlState.DATATYPE_MISMATCH,
                        union.offset(),
                        "recursive query \"%s\" column %d has type %s in non-recursive term but type %s overall",
                        definition.alias().name(),
                        column + 1,
                        types.get(column),
                        common);
            }
        }
    }

    /** A step sees only the previous iteration, so it must not depend on which rows are absent. */
    private void checkLinearity(PlanNode step, PlanNode previousRows) {
        if (Plans.containsNode(step, node -> switch (node) {
            case PlanNode.Join join
            when join.joinType() == JoinType.LEFT -> Plans.containsNode(join.right(), previousRows::equals);
            case PlanNode.Join join
            when join.joinType() == JoinType.RIGHT -> Plans.containsNode(join.left(), previousRows::equals);
            case PlanNode.Join join
            when join.joinType() == JoinType.FULL -> Plans.containsNode(join, previousRows::equals);
            case PlanNode.Join join ->
                join.joinType() != JoinType.INNER && Plans.containsNode(join.right(), previousRows::equals);
            case PlanNode.Apply apply ->
                apply.joinType() != JoinType.INNER && Plans.containsNode(apply.subquery(), previousRows::equals);
            case PlanNode.Aggregate aggregate ->
                aggregate.groupKeys().isEmpty() && Plans.containsNode(aggregate, previousRows::equals);
            default -> false;
        })) {
            throw new SqlException(
                    SqlState.INVALID_RECURSION,
                    definition.alias().offset(),
                    "recursive reference to query \"%s\" must not appear within an outer join, an aggregate or a subquery",
                    definition.alias().name());
        }
    }
}
