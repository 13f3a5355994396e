package com.sonmar.execution.plan;

/** SEMI and ANTI output the left rows with and without a match. SINGLE is LEFT, but a second match is SQLSTATE 21000. */
public enum JoinType {
    INNER,
    LEFT,
    RIGHT,
    FULL,
    SEMI,
    ANTI,
    SINGLE;

    /** Returns whether the output has the columns of both sides. */
    public boolean outputsPairs() {
        return this != SEMI && this != ANTI;
    }
}
