package com.sonmar.gateway.session;

import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.execution.plan.Plans;
import com.sonmar.functions.expression.Expression;
import com.sonmar.gateway.schema.SearchPath;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.system.SystemContext;
import com.sonmar.metadata.Catalog;
import com.sonmar.pgwire.SessionActivity;
import com.sonmar.sql.statement.CatalogMap;
import com.sonmar.sql.statement.Parameters;
import com.sonmar.sql.statement.SessionValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** One execution of a statement: its session, its cut, and the catalog against which it is planned. A cut that {@code isFresh} is no token's or transaction's. */
record StatementContext(GatewaySession session, PinnedCut cut, Catalog catalog, boolean isFresh)
        implements SystemContext {
    /** Returns the context of a statement that sees the DDL of its transaction. */
    static StatementContext createInTransaction(GatewaySession session, PinnedCut cut) {
        return new StatementContext(
                session,
                cut,
                session.getTransaction().getSchemaChanges().getCatalog(cut),
                !session.getTransaction().isRepeatableRead());
    }

    /** Returns the client's values and then the session's. */
    List<Value> collectParameterValues(Parameters parameters, List<Value> clientValues) {
        session.getStatementMemory().releaseCatalogBytes();
        List<Value> values =
                new ArrayList<>(clientValues.subList(0, parameters.types().size()));
        for (SessionValue value : parameters.sessionValues()) {
            values.add(
                    switch (value) {
                        case SessionValue.UserName _ -> Value.ofText(getUser().getCurrentName());
                        case SessionValue.SessionUserName _ ->
                            Value.ofText(getUser().name());
                        case SessionValue.PolicySubquery(PlanNode plan, long _) -> evaluatePolicySubquery(plan, values);
                        case SessionValue.PolicyCatalogMap(CatalogMap map) ->
                            session.getServices().postgresCatalog().readMap(map, toFreshContext(), _ -> true);
                        case SessionValue.RoleCatalogMap(CatalogMap map, Expression roleName, boolean isLatest) -> {
                            Value name = roleName instanceof Expression.Parameter parameter
                                    ? values.get(parameter.index())
                                    : ((Expression.Constant) roleName).value();
                            yield session.getServices()
                                    .postgresCatalog()
                                    .readMap(
                                            map,
                                            isLatest ? toFreshContext() : this,
                                            role -> ByteString.ofUtf8(role.name())
                                                    .equals(name.object()));
                        }
                        case SessionValue.BackendProcessId _ ->
                            new Value(
                                    DataType.INTEGER, (long) session.getClient().getProcessId());
                        case SessionValue.WriteNonce _ ->
                            Value.ofText(UUID.randomUUID().toString());
                        case CatalogMap map ->
                            session.getServices().postgresCatalog().readMap(map, this, _ -> true);
                    });
        }
        return values;
    }

    private Value evaluatePolicySubquery(PlanNode plan, List<Value> values) {
        StatementContext fresh = toFreshContext();
        return new PolicySubqueries(session).evaluatePlan(fresh.bindPlan(plan, values), fresh);
    }

    @Override
    public StatementContext toFreshContext() {
        return isFresh ? this : createInTransaction(session, session.getCuts().getSharedCut());
    }

    /** Returns {@code plan} with {@code values} for its parameters and rows for its system tables. */
    PlanNode bindPlan(PlanNode plan, List<Value> values) {
        PlanNode bound = values.isEmpty() ? plan : Plans.bindParameters(plan, values);
        return session.getServices().systemTables().inlineRows(bound, this);
    }

    @Override
    public void reserveBytes(long byteCount) {
        session.getStatementMemory().reserveCatalogBytes(byteCount);
    }

    @Override
    public PinnedCut getCut() {
        return cut;
    }

    @Override
    public User getUser() {
        return session.getUser();
    }

    @Override
    public Permissions getPermissions() {
        return session.getPermissions();
    }

    @Override
    public SearchPath getSearchPath() {
        return session.getSearchPath();
    }

    @Override
    public Map<String, String> getSettings() {
        return session.getVariables().getAllValues();
    }

    @Override
    public Catalog getCatalog() {
        return catalog;
    }

    @Override
    public List<SessionActivity> listSessions() {
        return session.listSessions().stream()
                .map(ClusterSessions.GatewayActivity::activity)
                .toList();
    }

    @Override
    public Map<String, Boolean> listCursors() {
        return session.getTransaction().getCursors().listCursors();
    }
}
