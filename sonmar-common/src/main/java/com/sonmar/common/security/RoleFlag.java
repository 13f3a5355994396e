package com.sonmar.common.security;

/** An attribute in which a role differs from a plain user. The names are PostgreSQL's keywords. */
public enum RoleFlag {
    NOLOGIN,
    NOINHERIT,
    CREATEROLE,
    BYPASSRLS
}
