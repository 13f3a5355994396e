package com.sonmar.common.schema;

/** The expression of a column's DEFAULT, and the zone of its {@code timestamptz} literals. */
public record ColumnDefault(String sql, String timeZone) {}
