package com.sonmar.sql.statement;

import com.sonmar.common.type.Value;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.functions.expression.Expression;
import java.util.List;

/** A value that the session supplies on each execution. */
public sealed interface SessionValue
        permits SessionValue.BackendProcessId,
                SessionValue.UserName,
                SessionValue.SessionUserName,
                SessionValue.PolicySubquery,
                SessionValue.PolicyCatalogMap,
                SessionValue.RoleCatalogMap,
                SessionValue.WriteNonce,
                CatalogMap {
    /** The arguments of a system table's function that is read at a fresh cut. Any other has none. */
    List<Expression> LATEST_CATALOG_ARGUMENTS = List.of(new Expression.Constant(Value.ofText("latest")));

    /** {@code pg_backend_pid()}, as an integer. */
    record BackendProcessId() implements SessionValue {}

    /** {@code current_user} and its synonyms, as text. */
    record UserName() implements SessionValue {}

    /** {@code session_user}, which SET ROLE does not change. */
    record SessionUserName() implements SessionValue {}

    /**
     * The only value of {@code plan} at a fresh cut. The plan's parameters are earlier session values.
     *
     * @param readerId the role with whose rights the plan reads, or {@link ReadAccess#CURRENT_USER_ID}
     */
    record PolicySubquery(PlanNode plan, long readerId) implements SessionValue {}

    /** {@code map} at a fresh cut, for a row policy or a view that hides rows. */
    record PolicyCatalogMap(CatalogMap map) implements SessionValue {}

    /**
     * The entries of {@code map} for one role, since those of all roles grow with the square of the catalog.
     *
     * @param roleName a constant, or a parameter before this one
     */
    record RoleCatalogMap(CatalogMap map, Expression roleName, boolean isLatest) implements SessionValue {}

    /** A random text for each execution of a write. A query has none, since its rerun must return the same rows. */
    record WriteNonce() implements SessionValue {}
}
