package com.sonmar.sql.syntax;

/** The syntax tree of a statement that needs planning. */
public interface StatementNode {}
