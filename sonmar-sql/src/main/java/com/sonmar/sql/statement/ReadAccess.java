package com.sonmar.sql.statement;

import com.sonmar.common.security.RowPolicy;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one role reads of a table or view. Roles with equal values share their plans.
 *
 * @param columnIds the readable columns; null for all of them, and empty if the role may not read the relation
 * @param policies the policies of a table that apply to the role; null if row security does not
 * @param rejectsPolicies whether a policy on this relation, or one that reads it, is an error, as with {@code row_security} off
 * @param sourceReaderId the role with whose rights a view reads its sources
 * @param isBarrier whether a view has the option {@code security_barrier}
 * @param hasToken whether the client has chosen the cut, whose timestamp {@code policies}, or a view that may hide rows from it, must not use
 */
public record ReadAccess(
        @Nullable Set<Integer> columnIds,
        @Nullable List<RowPolicy> policies,
        boolean rejectsPolicies,
        long sourceReaderId,
        boolean isBarrier,
        boolean hasToken) {
    /** In place of a role's ID, it stands for the role that runs the statement. */
    public static final long CURRENT_USER_ID = -1;

    public static final ReadAccess UNRESTRICTED = new ReadAccess(null, null, false, CURRENT_USER_ID, false, false);

    /** That of a view's text that has since been replaced or dropped. It reads with the current user's rights, and no policy may rely on it. */
    public static final ReadAccess OUTDATED_VIEW = new ReadAccess(null, null, true, CURRENT_USER_ID, false, false);
}
