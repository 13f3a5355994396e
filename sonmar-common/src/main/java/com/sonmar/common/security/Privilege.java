package com.sonmar.common.security;

import java.util.Set;

/** What a role may do with a relation or a schema. None implies another. */
public enum Privilege {
    READ,
    /** Inserts, updates and deletes, which are one privilege because an insert into a keyed table replaces a row. */
    WRITE,
    /** DDL, maintenance procedures and grants. */
    ADMIN,
    /** Creating relations in a schema. */
    CREATE,
    /** Naming the relations of a schema. */
    USAGE,
    /** Creating temporary tables and views. */
    TEMPORARY;

    public static final Set<Privilege> OF_RELATION = Set.of(READ, WRITE, ADMIN);
    public static final Set<Privilege> OF_SCHEMA = Set.of(CREATE, USAGE);
}
