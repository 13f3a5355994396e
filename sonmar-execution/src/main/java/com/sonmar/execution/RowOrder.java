package com.sonmar.execution;

/** Whether the consumer of a relation can tell in which order its rows are. */
enum RowOrder {
    REQUIRED,
    /** As below an aggregation. A large join side then needs neither its row identities nor a sort. */
    IRRELEVANT
}
