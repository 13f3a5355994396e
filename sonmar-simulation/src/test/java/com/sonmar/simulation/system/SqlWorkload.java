package com.sonmar.simulation.system;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The SQL clients of a {@link SystemSimulation}, and the checkers of their history. */
interface SqlWorkload {
    void createTables();

    /** Returns a future that completes when the clients have stopped. */
    CompletableFuture<Void> start();

    void stop();

    /** Requires every type of operation to succeed, and finally reads all tables through processes with empty caches. */
    void verifyProgress();

    /** Throws an error that names the violated promise. */
    void checkPromises();

    /** Returns the queries that succeeded. Their texts have their times and cuts. */
    List<?> listReads();

    long countReruns();
}
