package com.sonmar.sql.syntax;

import java.util.List;

/** A name for a table, and for its first columns. */
public record Alias(int offset, String name, List<Identifier> columns) {}
