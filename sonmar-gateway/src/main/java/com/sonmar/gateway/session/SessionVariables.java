package com.sonmar.gateway.session;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.gateway.security.User;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One session's run-time parameters. As in PostgreSQL, a transaction that rolls back undoes its changes. */
final class SessionVariables {
    /** A session keeps its values within the fixed memory of its connection. */
    private static final int MAX_VALUE_LENGTH = 4096;

    private final Map<String, String> clusterSettings;
    /** What RESET restores: the defaults and the start-up parameters. */
    private final Map<SessionVariable, String> resetValues = new EnumMap<>(SessionVariable.class);

    private final Map<SessionVariable, String> committedValues = new EnumMap<>(SessionVariable.class);
    /** The changes that a commit keeps. */
    private final Map<SessionVariable, String> uncommittedValues = new EnumMap<>(SessionVariable.class);
    /** The changes that end with the transaction. */
    private final Map<SessionVariable, String> localValues = new EnumMap<>(SessionVariable.class);

    private @Nullable Map<String, String> reportedValues;

    /** {@code startupSettings} override {@code roleSettings}. */
    SessionVariables(
            Map<String, String> clusterSettings,
            Map<String, String> roleSettings,
            Map<String, String> startupSettings) {
        this.clusterSettings = clusterSettings;
        for (Map<String, String> settings : List.of(roleSettings, startupSettings)) {
            settings.forEach((name, value) -> {
                SessionVariable variable = getWritableVariable(name);
                resetValues.put(variable, variable.parseValue(value));
            });
        }
        committedValues.putAll(resetValues);
    }

    void setIdentity(String userName, boolean isSuperuser) {
        Map<SessionVariable, String> identity = Map.of(
                SessionVariable.SESSION_AUTHORIZATION,
                userName,
                SessionVariable.IS_SUPERUSER,
                isSuperuser ? "on" : "off");
        resetValues.putAll(identity);
        committedValues.putAll(identity);
    }

    static SonmarException toUnknownNameError(String name) {
        return SqlState.UNDEFINED_OBJECT.toException("unrecognized configuration parameter \"%s\"", name);
    }

    SessionVariable getWritableVariable(String name) {
        if (findValue(name).isEmpty()) {
            throw toUnknownNameError(name);
        }
        return SessionVariable.findByName(name)
                .filter(variable -> !variable.isReadOnly())
                .orElseThrow(() ->
                        SqlState.CANT_CHANGE_RUNTIME_PARAM.toException("parameter \"%s\" cannot be changed", name));
    }

    /** Throws unless every session of a role can start with this setting. A null {@code value} removes it. */
    void checkRoleSetting(String name, @Nullable String value) {
        SessionVariable variable = getWritableVariable(name);
        if (Transaction.isTransactionMode(variable) || variable == SessionVariable.IDEMPOTENCY_KEY) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException("parameter \"%s\" cannot be a setting of a role", name);
        }
        resolveValue(variable, value);
    }

    /** Returns {@code user} with the role of SET ROLE. */
    User applyRole(User user) {
        String roleName = getValue(SessionVariable.ROLE);
        return roleName.equals("none") ? user : new User(user.id(), user.name(), roleName);
    }

    Duration getTimeout(SessionVariable variable) {
        String value = getValue(variable);
        return value.equals("0") ? Duration.ZERO : Duration.ofMillis(SessionVariable.parseTimeoutMillis(value));
    }

    void checkWritable(String statementName) {
        if (isOn(SessionVariable.TRANSACTION_READ_ONLY)) {
            throw SqlState.READ_ONLY_SQL_TRANSACTION.toException(
                    "cannot execute %s in a read-only transaction", statementName);
        }
    }

    String getValue(SessionVariable variable) {
        String value = localValues.get(variable);
        if (value == null) {
            value = uncommittedValues.get(variable);
        }
        return value != null ? value : getCommittedValue(variable);
    }

    /** A transaction's modes follow the defaults at its start, so a change of those applies from the next one. */
    private String getCommittedValue(SessionVariable variable) {
        String value = committedValues.get(variable);
        if (value != null) {
            return value;
        }
        return switch (variable) {
            case TRANSACTION_ISOLATION -> getCommittedValue(SessionVariable.DEFAULT_TRANSACTION_ISOLATION);
            case TRANSACTION_READ_ONLY -> getCommittedValue(SessionVariable.DEFAULT_TRANSACTION_READ_ONLY);
            default -> variable.getDefaultValue();
        };
    }

    boolean isOn(SessionVariable variable) {
        return getValue(variable).equals("on");
    }

    /** Returns the value of a variable whose empty value means that it is not set, or null. */
    @Nullable
    String getValueIfSet(SessionVariable variable) {
        String value = getValue(variable);
        return value.isEmpty() ? null : value;
    }

    Optional<String> findValue(String name) {
        return SessionVariable.findByName(name)
                .map(this::getValue)
                .or(() -> Optional.ofNullable(clusterSettings.get(name.toLowerCase(Locale.ROOT))));
    }

    Map<String, String> getAllValues() {
        Map<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        values.putAll(clusterSettings);
        for (SessionVariable variable : SessionVariable.values()) {
            values.put(variable.getSqlName(), getValue(variable));
        }
        return values;
    }

    Map<String, String> getReportedValues() {
        if (reportedValues == null) {
            reportedValues = SessionVariable.REPORTED.stream()
                    .collect(Collectors.toMap(SessionVariable::getSqlName, this::getValue));
        }
        return reportedValues;
    }

    /** Sets a variable for the session; a null {@code value} resets it. */
    void setValue(SessionVariable variable, @Nullable String value) {
        uncommittedValues.put(variable, resolveValue(variable, value));
        localValues.remove(variable);
        reportedValues = null;
    }

    /** Sets a variable until the end of the transaction; a null {@code value} resets it. */
    void setLocalValue(SessionVariable variable, @Nullable String value) {
        localValues.put(variable, resolveValue(variable, value));
        reportedValues = null;
    }

    /** Sets a variable that is not reported to a valid value, which no rollback undoes. */
    void overwriteValue(SessionVariable variable, String value) {
        committedValues.put(variable, value);
        uncommittedValues.remove(variable);
        localValues.remove(variable);
    }

    void resetAll() {
        for (SessionVariable variable : SessionVariable.values()) {
            if (!variable.isReadOnly()
                    && variable != SessionVariable.ROLE
                    && !Transaction.isTransactionMode(variable)) {
                setValue(variable, null);
            }
        }
    }

    /**
     * The changes of a transaction up to a savepoint.
     *
     * @param committedKey the idempotency key that was set before the transaction, which a discarded write gives back
     */
    record Changes(
            Map<SessionVariable, String> uncommittedValues,
            Map<SessionVariable, String> localValues,
            String committedKey) {}

    Changes copyChanges() {
        return new Changes(
                Map.copyOf(uncommittedValues),
                Map.copyOf(localValues),
                getCommittedValue(SessionVariable.IDEMPOTENCY_KEY));
    }

    void restoreChanges(Changes changes) {
        discardChanges();
        committedValues.put(SessionVariable.IDEMPOTENCY_KEY, changes.committedKey());
        uncommittedValues.putAll(changes.uncommittedValues());
        localValues.putAll(changes.localValues());
        reportedValues = null;
    }

    void commitChanges() {
        committedValues.putAll(uncommittedValues);
        discardChanges();
    }

    void discardChanges() {
        if (!uncommittedValues.isEmpty() || !localValues.isEmpty()) {
            uncommittedValues.clear();
            localValues.clear();
            reportedValues = null;
        }
    }

    private String resolveValue(SessionVariable variable, @Nullable String value) {
        if (value != null && value.length() > MAX_VALUE_LENGTH) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.toException(
                    "a value of %d characters for parameter \"%s\" exceeds the limit of %d",
                    value.length(), variable.getSqlName(), MAX_VALUE_LENGTH);
        }
        return value == null
                ? resetValues.getOrDefault(variable, variable.getDefaultValue())
                : variable.parseValue(value);
    }
}
