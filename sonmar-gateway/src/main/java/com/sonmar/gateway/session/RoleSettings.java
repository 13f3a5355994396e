package com.sonmar.gateway.session;

import com.sonmar.gateway.security.User;
import java.time.Duration;
import java.util.Map;

/** The settings with which a session of a user would start, for a request that has no session. */
public final class RoleSettings {
    private final User user;
    private final SessionVariables variables;

    public RoleSettings(SessionServices services, User user) {
        this.user = user;
        variables = new SessionVariables(
                services.clusterSettings(),
                services.getPermissions(user).getCurrentRole().profile().settings(),
                Map.of());
    }

    /** Returns the user with the role of its setting {@code role}. */
    public User getUser() {
        return variables.applyRole(user);
    }

    public Duration getStatementTimeout() {
        return variables.getTimeout(SessionVariable.STATEMENT_TIMEOUT);
    }

    public String getTimeZone() {
        return variables.getValue(SessionVariable.TIME_ZONE);
    }

    public void checkWritable(String statementName) {
        variables.checkWritable(statementName);
    }
}
