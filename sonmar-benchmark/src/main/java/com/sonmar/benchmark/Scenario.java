package com.sonmar.benchmark;

import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.Target;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.benchmark.target.TemporaryCluster;
import java.time.Duration;

/** What is measured once the history is loaded and ingest has caught up. */
public abstract sealed class Scenario permits FixedRate, RateSearch, Failover, LongTail, NewLiterals, Overload {
    /** A running Sonmar cluster and its client. */
    record Cluster(TemporaryCluster nodes, SonmarTarget target) {}

    final DashboardBenchmark.Options options;
    final Console console;

    Scenario(DashboardBenchmark.Options options, Console console) {
        this.options = options;
        this.console = console;
    }

    /** Returns about how long the queries run, which determines the disk space and the sampling of answers. */
    Duration getLoadDuration() {
        return options.warmUp().plus(options.duration());
    }

    /** Returns how long ingest runs alone before the queries, to measure the CPU time of an event. */
    Duration getIngestOnlyDuration() {
        return Duration.ZERO;
    }

    /** Returns the disk space that it needs beyond that of the dashboards' load. */
    double getExtraDiskBytes() {
        return 0;
    }

    /** Returns the target that receives the load. It is called before {@link #measureLoad}, but not for a peer. */
    Target attachCluster(Cluster cluster) {
        return cluster.target;
    }

    /** Prints the report and returns the figure. */
    abstract String measureLoad(DashboardRun run);
}
