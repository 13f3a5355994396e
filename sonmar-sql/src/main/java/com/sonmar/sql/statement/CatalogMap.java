package com.sonmar.sql.statement;

/**
 * A map from text to text that the system information functions read. Its value is a text array of the sorted keys and then
 * their values, so a plan that calls those functions still depends only on its constants.
 */
public enum CatalogMap implements SessionValue {
    /** By the parts of a name, joined with a newline. */
    RELATION_OIDS,
    /** By OID; a name is quoted, and qualified unless it is visible. */
    RELATION_NAMES,
    /** In bytes, by OID, and also by name for the database. */
    RELATION_SIZES,
    SCHEMA_OIDS,
    SCHEMA_NAMES,
    ROLE_OIDS,
    ROLE_NAMES,
    TYPE_OIDS,
    /** By {@code relationOid/columnNumber}. */
    COMMENTS,
    /** By {@code oid/view}, {@code oid/constraint} or, for an index, {@code oid/columnNumber/isPretty}. */
    DEFINITIONS,
    /** PostgreSQL's privilege names, joined with commas, by {@code roleOid/relationOid}. */
    PRIVILEGES,

    /** {@code MEMBER} and, if the privileges are inherited, {@code USAGE}, by {@code memberName/roleOid}. */
    MEMBERSHIPS,
    /** Like {@link #PRIVILEGES}, by {@code roleName/schemaOid}. A pattern of its privileges on the database, by {@code roleName/database}. */
    SCHEMA_PRIVILEGES,
    /** {@code SELECT}, by {@code roleName/relationOid}, and by that with {@code /columnName} or {@code /columnNumber}. */
    COLUMN_PRIVILEGES,
    /** The names of the existing schemas of {@code search_path}, joined with a newline, under the key {@code names}. The session's temporary schema is under {@code temporary}. */
    SEARCH_PATH,
    /** By lower-case name. */
    SETTINGS;

    /** Returns whether each key starts with a role, which is then the first argument of the function that reads the map. */
    public boolean isKeyedByRole() {
        return this == PRIVILEGES || this == MEMBERSHIPS || this == SCHEMA_PRIVILEGES || this == COLUMN_PRIVILEGES;
    }
}
