package com.sonmar.benchmark.ingest;

import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.target.ClusterMonitor;
import java.io.IOException;
import java.nio.file.Path;

/** One table of a running system. Closing it stops the system and deletes its data. Thread-safe. */
public interface IngestTarget extends AutoCloseable {
    /** Starts a peer system. */
    interface Factory {
        /** {@code peerDirectory} has the system's programs; its data goes into a new directory in {@code parentDirectory}. */
        IngestTarget startTarget(Table table, Path peerDirectory, Path parentDirectory) throws IOException;
    }

    /** Encodes {@code rows}, and returns the action that sends them and waits for the acknowledgement. */
    Runnable prepareWrite(Rows rows, String requestId);

    long countRows();

    ClusterMonitor startMonitor(MeasuredInterval interval);

    String describeSetup();

    @Override
    void close();
}
