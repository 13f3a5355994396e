package com.sonmar.benchmark.ingest;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.model.Answer;
import com.sonmar.benchmark.target.ClusterMonitor;
import com.sonmar.benchmark.target.SonmarSession;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.benchmark.target.TemporaryCluster;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.math.BigDecimal;
import java.util.List;

/** A table of a temporary cluster, which this object owns. */
public final class SonmarIngestTarget implements IngestTarget {
    private static final long STATEMENT_TIMEOUT_MICROS = 5 * Micros.MINUTE;

    private static final double MEBIBYTE = 1 << 20;

    private final TemporaryCluster cluster;
    private final SonmarTarget target;
    private final Table table;
    private final SonmarTarget.WriteFormat format;
    private boolean isTieringPaused;

    public SonmarIngestTarget(TemporaryCluster cluster, Table table, SonmarTarget.WriteFormat format, Console console) {
        this.cluster = cluster;
        this.table = table;
        this.format = format;
        target = new SonmarTarget(cluster, console);
    }

    public void createTable() {
        target.createTable(table);
    }

    public void pauseTiering() {
        runStatement("CALL sonmar.pause_tiering('" + table.getSqlName() + "')");
        isTieringPaused = true;
    }

    @Override
    public Runnable prepareWrite(Rows rows, String requestId) {
        return target.prepareWrite(rows, format, requestId);
    }

    @Override
    public long countRows() {
        return readAggregate("count(*)");
    }

    @Override
    public ClusterMonitor startMonitor(MeasuredInterval interval) {
        return new ClusterMonitor(cluster, target, interval);
    }

    @Override
    public String describeSetup() {
        return "Sonmar on " + cluster.getNodes().size() + " nodes, format " + format + ", tiering "
                + (isTieringPaused ? "paused" : "on");
    }

    @Override
    public void close() {
        try (cluster) {
            target.close();
        }
    }

    /** Prints the size of the workers' tails, resumes tiering, and prints how fast it archives {@code rowCount} changes. */
    public void measureCatchUp(long rowCount, Console console) {
        List<NodeStatus> workers = cluster.getNodes(Role.WORKER);
        console.printLine(
                "Tails and key state: %,.0f MiB in native memory, %,.0f MiB spilled",
                target.sumMetric(workers, "sonmar_worker_native_bytes") / MEBIBYTE,
                target.sumMetric(workers, "sonmar_worker_spilled_bytes") / MEBIBYTE);
        long start = Micros.readClock();
        runStatement("CALL sonmar.resume_tiering('" + table.getSqlName() + "')");
        isTieringPaused = false;
        tierUnlessPaused();
        double seconds = Micros.toSeconds(Micros.readClock() - start);
        console.printLine("Tiering caught up in %.1f s, at %,.0f rows/s", seconds, rowCount / seconds);
    }

    void tierUnlessPaused() {
        if (!isTieringPaused) {
            runStatement("CALL sonmar.tier('" + table.getSqlName() + "')");
        }
    }

    long readAggregate(String aggregate) {
        Answer answer = runStatement("SELECT " + aggregate + " FROM " + table.getSqlName());
        return ((BigDecimal) answer.rows().getFirst().getFirst()).longValueExact();
    }

    void runPrepared(String sql, Object parameter) {
        target.runInSession(session -> session.runBatch(sql, List.of(List.of(parameter))));
    }

    private Answer runStatement(String sql) {
        long deadline = Micros.readClock() + STATEMENT_TIMEOUT_MICROS;
        try (SonmarSession session = target.openSession(deadline)) {
            return session.runStatement(sql, deadline);
        }
    }
}
