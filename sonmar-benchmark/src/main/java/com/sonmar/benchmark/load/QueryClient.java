package com.sonmar.benchmark.load;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.model.Answer;
import com.sonmar.benchmark.model.Sample;
import com.sonmar.benchmark.model.StreamProgress;
import com.sonmar.benchmark.query.Query;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Runs queries, and keeps a sample of the answers of each query class for the checker. Thread-safe. */
public final class QueryClient {
    private final Target target;
    private final LiveIngest ingest;
    private final SampleSchedule schedule;
    private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
    private final FailureLog samplingFailures = new FailureLog();

    /** An answer and the time at which its last row arrived. */
    public record Result(Answer answer, long arrivalMicros) {}

    /** Creates a client that samples at most one answer per query class in each {@code sampleIntervalMicros}. */
    public QueryClient(Target target, LiveIngest ingest, long sampleIntervalMicros) {
        this.target = target;
        this.ingest = ingest;
        schedule = new SampleSchedule(sampleIntervalMicros);
    }

    public Result runQuery(Query query, long deadlineMicros) {
        Table table = query.panel().table();
        try (Target.Session session = target.openSession(deadlineMicros)) {
            StreamProgress acknowledged = ingest.getAcknowledged(table);
            Result result = new Result(session.runQuery(query, deadlineMicros), Micros.readClock());
            if (target.hasCuts() && schedule.claimSample(query.panel().queryClass(), result.arrivalMicros)) {
                StreamProgress sent = ingest.getSent(table);
                try {
                    samples.add(new Sample(query, result.answer, session.readLastCut(), acknowledged, sent));
                } catch (RuntimeException e) {
                    samplingFailures.recordFailure(e);
                }
            }
            return result;
        }
    }

    public List<Sample> getSamples() {
        return List.copyOf(samples);
    }

    /** Returns the failures to read a sampled answer's cut; such an answer cannot be checked. */
    public FailureLog getSamplingFailures() {
        return samplingFailures;
    }
}
