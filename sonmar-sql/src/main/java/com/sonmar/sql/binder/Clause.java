package com.sonmar.sql.binder;

/** The position of an expression, which decides what it may contain. */
enum Clause {
    SELECT("the select list"),
    HAVING("HAVING"),
    ORDER_BY("ORDER BY"),
    WHERE("WHERE"),
    JOIN("JOIN conditions"),
    GROUP_BY("GROUP BY"),
    AGGREGATE("the arguments of an aggregate"),
    WINDOW("window definitions and the arguments of a window function"),
    WINDOW_FRAME("a window frame"),
    VALUES("VALUES"),
    UPDATE("UPDATE"),
    LIMIT("LIMIT and OFFSET"),
    FUNCTION_TABLE("functions in FROM"),
    ON_CONFLICT("ON CONFLICT"),
    RETURNING("RETURNING"),
    MERGE("MERGE WHEN conditions"),
    CALL("CALL arguments"),
    DEFAULT("DEFAULT expressions");

    private final String description;

    Clause(String description) {
        this.description = description;
    }

    boolean allowsAggregates() {
        return allowsWindows() || this == HAVING || this == WINDOW;
    }

    /** Returns whether the clause's expressions are matched with the keys of GROUP BY. */
    boolean readsGroups() {
        return this == SELECT || this == HAVING || this == ORDER_BY || this == GROUP_BY || this == WINDOW;
    }

    boolean allowsWindows() {
        return this == SELECT || this == ORDER_BY;
    }

    /** Returns whether the expression is evaluated on a relation, to which a subquery can be joined. */
    boolean hasRowSource() {
        return this != WINDOW_FRAME && this != ON_CONFLICT && this != RETURNING && this != CALL && this != DEFAULT;
    }

    String getDescription() {
        return description;
    }
}
