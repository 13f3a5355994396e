package com.sonmar.sql.syntax;

/** A name after case folding, and its index in the SQL text. */
public record Identifier(int offset, String name) {}
