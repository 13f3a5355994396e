package com.sonmar.benchmark.ingest;

import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.target.ClusterMonitor;
import java.nio.file.Path;

/** One table of a running system. Closing it stops the system and deletes its data. Thread-safe. */
public interface IngestTarget extends AutoCloseable {
    /** Starts a peer system. */
    interface Factory {
        IngestTarget startTarget(Table table, Path parentDirectory);
    }

    /** Encodes {@code rows}, and returns the action that sends them and waits for the acknowledgement. */
    Runnable prepareWrite(Rows rows, String requestId);

    long countRows();

    ClusterMonitor startMonitor(MeasuredInterval interval);

    String describeSetup();

    @Override
    void close();
}
