package com.sonmar.common.security;

/** What a user may do with a table. None implies another. */
public enum Privilege {
    READ,
    /** Inserts, updates and deletes, which are one privilege because an insert into a keyed table replaces a row. */
    WRITE,
    /** DDL, maintenance procedures and grants. */
    ADMIN
}
