package com.sonmar.benchmark.load;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.model.Answer;
import com.sonmar.benchmark.model.ObservedCut;
import com.sonmar.benchmark.query.Query;

/** A database under load. Failures and timeouts are unchecked exceptions. Thread-safe. */
public interface Target {
    /** A connection for one thread. Closing it returns it to the target's pool. */
    interface Session extends AutoCloseable {
        Answer runQuery(Query query, long deadlineMicros);

        /** Returns the cut that the last query read. */
        ObservedCut readLastCut();

        @Override
        void close();
    }

    /** Creates the tables and loads the history. */
    void loadHistory(Dataset dataset);

    /** Encodes {@code rows}, and returns the action that sends them and waits for the acknowledgement. Its retries are applied once. */
    Runnable prepareWrite(Rows rows, String requestId);

    /** Returns whether {@link Session#readLastCut} works, without which answers cannot be checked under load. */
    default boolean hasCuts() {
        return true;
    }

    /** Waits for a free connection until {@code deadlineMicros}. */
    Session openSession(long deadlineMicros);
}
