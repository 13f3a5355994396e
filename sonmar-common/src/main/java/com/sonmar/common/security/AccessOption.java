package com.sonmar.common.security;

/** An option of a table or view that determines which rows a role reads. */
public enum AccessOption {
    ROW_SECURITY,
    /** The table's policies also apply to its owner. */
    FORCE_ROW_SECURITY,
    /** The view reads its sources with the rights of the current user. */
    SECURITY_INVOKER,
    /** A query evaluates no expression on a row that the view's joins remove. */
    SECURITY_BARRIER
}
