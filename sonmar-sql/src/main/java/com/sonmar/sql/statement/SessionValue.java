package com.sonmar.sql.statement;

/** A value that the session supplies on each execution. */
public sealed interface SessionValue
        permits SessionValue.BackendProcessId, SessionValue.UserName, SessionValue.WriteNonce, CatalogMap {
    /** {@code pg_backend_pid()}, as an integer. */
    record BackendProcessId() implements SessionValue {}

    /** {@code current_user} and its synonyms, as text. */
    record UserName() implements SessionValue {}

    /** A random text for each execution of a write. A query has none, since its rerun must return the same rows. */
    record WriteNonce() implements SessionValue {}
}
