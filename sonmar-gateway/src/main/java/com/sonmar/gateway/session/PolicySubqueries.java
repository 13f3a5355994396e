package com.sonmar.gateway.session;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryOptions;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expressions;
import com.sonmar.metadata.Catalog;
import com.sonmar.sql.statement.Parameters;
import com.sonmar.sql.statement.ReadAccess;
import com.sonmar.sql.statement.SessionValue;
import java.util.List;
import java.util.Optional;

/** Evaluates the subqueries of row policies. They always read the newest rows, so an old cut gives no role the access that it had then. */
record PolicySubqueries(GatewaySession session) {
    /** Returns the only value of {@code plan} at the cut of {@code fresh}. */
    Value evaluatePlan(PlanNode plan, StatementContext fresh) {
        PinnedCut cut = fresh.cut();
        Transaction transaction = session.getTransaction();
        PlanNode current = updateScans(plan, fresh.catalog());
        Optional<PlanNode> overlaid = transaction.overlayChanges(current, cut);
        QueryOptions options = new QueryOptions(
                session.getUser().name(),
                session.getTimeZone(),
                session.getVariables().isOn(SessionVariable.CACHE) && overlaid.isEmpty());
        List<DataType> types = plan.getOutputTypes();
        Batch row = Batch.concatenate(
                types,
                session.getServices()
                        .queryRunner()
                        .run(overlaid.orElse(current), cut, options)
                        .readAll());
        return new Value(types.getFirst(), row.getColumn(0).getObject(0));
    }

    /** Throws SQLSTATE 0A000 if EXPLAIN would show the result of a subquery that has run with rights that the user lacks. */
    void checkExplainable(Parameters parameters) {
        for (SessionValue value : parameters.sessionValues()) {
            if (value instanceof SessionValue.PolicySubquery subquery
                    && subquery.readerId() != ReadAccess.CURRENT_USER_ID
                    && !session.getPermissions().hasRightsOf(subquery.readerId())) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "EXPLAIN is not supported for another role's view that reads a table under a policy with a subquery");
            }
        }
    }

    /** The plan has the latest tables, which concurrent DDL may have altered since {@code catalog}. */
    private static PlanNode updateScans(PlanNode plan, Catalog catalog) {
        if (!(plan instanceof PlanNode.Scan(TableDefinition table, List<Integer> columns))) {
            return Plans.rewriteInputs(plan, input -> updateScans(input, catalog));
        }
        TableDefinition current = catalog.getTable(table.id()).definition();
        if (current.equals(table)) {
            return plan;
        }
        List<Integer> currentIds = Lists.transform(current.columns(), Column::id);
        if (columns.stream()
                .anyMatch(index -> index >= 0
                        && !currentIds.contains(table.columns().get(index).id()))) {
            throw SqlState.SERIALIZATION_FAILURE.toException(
                    "table \"%s\", which a row policy reads, was altered by a concurrent transaction", table.name());
        }
        PlanNode scan = new PlanNode.Scan(
                current,
                columns.stream()
                        .map(index -> index < 0
                                ? index
                                : currentIds.indexOf(table.columns().get(index).id()))
                        .toList());
        return new PlanNode.Project(
                scan,
                Streams.zip(Plans.getColumns(scan).stream(), plan.getOutputTypes().stream(), Expressions::cast)
                        .toList());
    }
}
