package com.sonmar.gateway.schema;

/**
 * The point in the log at which a TRUNCATE of an append-only table ran. The commit removes only the entries before it, so it keeps the
 * rows that other sessions append meanwhile, as PostgreSQL does by making them wait. In a keyed table, a concurrent UPDATE would
 * restore a removed row that way.
 *
 * @param table the table at a cut before the barrier of {@code contentVersion}
 */
record TruncateBoundary(TableRead table, long contentVersion) {}
