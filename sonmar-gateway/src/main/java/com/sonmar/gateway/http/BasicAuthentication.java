package com.sonmar.gateway.http;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.gateway.audit.AuditEvent;
import com.sonmar.gateway.audit.AuditLog;
import com.sonmar.gateway.security.Authenticator;
import com.sonmar.gateway.security.User;
import com.sun.net.httpserver.HttpExchange;
import java.nio.charset.StandardCharsets;
import java.util.Base64;

/** HTTP Basic authentication (RFC 7617) with the SQL accounts. */
record BasicAuthentication(Authenticator authenticator, AuditLog auditLog) {
    static final String CHALLENGE = "Basic realm=\"Sonmar\", charset=\"UTF-8\"";
    private static final String SCHEME = "Basic ";

    /** Returns the request's user, or throws an SQLSTATE of class 28. */
    User authenticateRequest(HttpExchange exchange) {
        String header = exchange.getRequestHeaders().getFirst("Authorization");
        if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
            if (authenticator.hasAdminPassword()) {
                throw SqlState.INVALID_AUTHORIZATION_SPECIFICATION.toException(
                        "the request needs Basic authentication with an SQL user's name and password");
            }
            return User.ADMIN;
        }
        String[] credentials;
        try {
            credentials = new String(
                            Base64.getDecoder()
                                    .decode(header.substring(SCHEME.length()).strip()),
                            StandardCharsets.UTF_8)
                    .split(":", 2);
            checkArgument(credentials.length == 2);
        } catch (IllegalArgumentException e) {
            throw SqlState.INVALID_AUTHORIZATION_SPECIFICATION.toException(
                    "the Authorization header is not USER:PASSWORD in Base64");
        }
        try {
            return authenticator.authenticateUser(credentials[0], credentials[1]);
        } catch (SonmarException e) {
            auditLog.recordEvent(AuditEvent.forLogin(
                    credentials[0], exchange.getRemoteAddress().getAddress(), 0, e));
            throw e;
        }
    }
}
