package com.sonmar.sql.statement;

/** A value that the session supplies on each execution. */
public sealed interface SessionValue {
    /** {@code current_setting(name)}, as text. An unknown name is NULL if {@code missingAllowed}, and otherwise 42704. */
    record CurrentSetting(String name, boolean missingAllowed) implements SessionValue {}

    /** {@code pg_backend_pid()}, as an integer. */
    record BackendProcessId() implements SessionValue {}

    /** {@code current_user} and its synonyms, as text. */
    record UserName() implements SessionValue {}
}
