package com.sonmar.gateway.session;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.Value;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.gateway.system.SystemContext;
import java.util.List;
import java.util.Map;

/** One execution of a statement: its session and its cut. */
record StatementContext(GatewaySession session, PinnedCut cut) implements SystemContext {
    /** Returns {@code plan} with {@code values} for its parameters and rows for its system tables. */
    PlanNode bindPlan(PlanNode plan, List<Value> values) {
        if (session.getTransaction().getSchemaChanges().getStepCount() > 0) {
            for (TableDefinition table : PlannedStatement.findScannedTables(plan)) {
                if (!table.hasSameLayout(cut.getCatalog().getTable(table.id()).definition())) {
                    throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                            "cannot read table \"%s\" while this transaction has truncated it or changed its columns; COMMIT first",
                            table.name());
                }
            }
        }
        return session.getServices()
                .systemTables()
                .inlineRows(values.isEmpty() ? plan : Plans.bindParameters(plan, values), this);
    }

    @Override
    public PinnedCut getCut() {
        return cut;
    }

    @Override
    public String getUserName() {
        return session.getUser().name();
    }

    @Override
    public Map<String, String> getSettings() {
        return session.getVariables().getAllValues();
    }
}
