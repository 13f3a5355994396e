package com.sonmar.gateway.audit;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * One record of the audit log.
 *
 * @param processId that of the SQL session, or 0 for an HTTP request
 * @param outcome {@code success}, {@code rolled back}, or the SQLSTATE of an error
 * @param detail the client's address for a login, the method and path of a denied HTTP request, and otherwise the statement
 */
public record AuditEvent(Kind kind, String userName, String roleName, int processId, String outcome, String detail) {
    public static final String SUCCESS = "success";
    public static final String ROLLED_BACK = "rolled back";

    public enum Kind {
        LOGIN,
        DDL,
        ERASURE,
        CALL,
        DENIAL
    }

    /** {@code error} is null if the login has succeeded. */
    public static AuditEvent forLogin(
            String userName, InetAddress address, int processId, @Nullable SonmarException error) {
        return new AuditEvent(
                Kind.LOGIN,
                userName,
                userName,
                processId,
                error == null ? SUCCESS : error.getState().getCode(),
                address.getHostAddress());
    }

    public static AuditEvent forDeniedRequest(String userName, String method, String path) {
        return new AuditEvent(
                Kind.DENIAL, userName, userName, 0, SqlState.INSUFFICIENT_PRIVILEGE.getCode(), method + " " + path);
    }

    public AuditEvent withOutcome(String newOutcome) {
        return new AuditEvent(kind, userName, roleName, processId, newOutcome, detail);
    }
}
