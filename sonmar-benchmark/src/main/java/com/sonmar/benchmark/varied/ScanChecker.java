package com.sonmar.benchmark.varied;

import com.google.common.collect.EvictingQueue;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.FailureLog;
import com.sonmar.benchmark.load.SampleSchedule;
import com.sonmar.benchmark.model.Answer;
import com.sonmar.benchmark.model.CheckResult;
import com.sonmar.benchmark.query.QueryClass;
import com.sonmar.benchmark.target.SonmarSession;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs queries and keeps the newest sampled answers of each class with their cuts' tokens. After the load, it compares
 * them with {@code sonmar.cache = off}. Thread-safe.
 */
final class ScanChecker implements VariedDashboards.QueryRunner {
    private static final int CONCURRENT_SCAN_COUNT = 4;
    private static final long SCAN_TIMEOUT_MICROS = 5 * Micros.MINUTE;

    private final SonmarTarget target;
    private final int samplesPerClass;
    private final SampleSchedule schedule;
    private final Map<QueryClass, Queue<Sample>> samples = new EnumMap<>(QueryClass.class);
    private final FailureLog failures = new FailureLog();

    private record Sample(String sql, Answer answer, String cutToken, long sendMicros) {}

    /** The samples are spread over the last {@code samplingMicros} of the load. */
    ScanChecker(SonmarTarget target, int samplesPerClass, long samplingMicros) {
        this.target = target;
        this.samplesPerClass = samplesPerClass;
        schedule = new SampleSchedule(samplingMicros / samplesPerClass);
    }

    @Override
    public long runQuery(QueryClass queryClass, String sql, long deadlineMicros) {
        try (SonmarSession session = target.openSession(deadlineMicros)) {
            long sendMicros = Micros.readClock();
            Answer answer = session.runStatement(sql, deadlineMicros);
            long arrivalMicros = Micros.readClock();
            if (schedule.claimSample(queryClass, arrivalMicros)) {
                try {
                    addSample(queryClass, new Sample(sql, answer, session.readLastCutToken(), sendMicros));
                } catch (SonmarException e) {
                    failures.recordFailure(e);
                }
            }
            return arrivalMicros;
        }
    }

    /** Saves every sample's cut first, because the scans can take longer than {@code cut.retention}. */
    CheckResult checkAnswers(Console console) {
        List<Sample> saved = new ArrayList<>();
        int cutNumber = 0;
        for (Sample sample : listSamples()) {
            try {
                target.runStatement("CALL sonmar.save_cut('sample_%d', '%s')".formatted(++cutNumber, sample.cutToken));
                saved.add(sample);
            } catch (SonmarException e) {
                failures.recordFailure(e);
            }
        }
        console.printProgress("Checking %d answers against sonmar.cache = off", saved.size());
        AtomicInteger checkedCount = new AtomicInteger();
        Queue<String> problems = new ConcurrentLinkedQueue<>();
        try (TaskGroup tasks = new TaskGroup(CONCURRENT_SCAN_COUNT)) {
            saved.forEach(sample -> tasks.submit(() -> {
                try {
                    findProblem(sample).ifPresent(problems::add);
                    checkedCount.incrementAndGet();
                } catch (SonmarException e) {
                    failures.recordFailure(e);
                }
            }));
            tasks.awaitCompletion();
        }
        console.printFailures("Sampled answers that could not be checked", failures);
        if (checkedCount.get() == 0 && failures.getCount() > 0) {
            throw SqlState.SYSTEM_ERROR.toException(
                    "none of the %d sampled answers could be checked", failures.getCount());
        }
        return new CheckResult(checkedCount.get(), List.copyOf(problems));
    }

    private Optional<String> findProblem(Sample sample) {
        long deadline = Micros.readClock() + SCAN_TIMEOUT_MICROS;
        try (SonmarSession session = target.openSession(deadline)) {
            session.runStatement("SET sonmar.cache = off; SET sonmar.cut = '" + sample.cutToken + "'");
            Answer expected = session.runStatement(sample.sql, deadline);
            session.runStatement("RESET sonmar.cache; RESET sonmar.cut");
            return sample.answer
                    .findDifference(expected.rows(), List::equals)
                    .map(difference -> CheckResult.describeProblem(difference, sample.cutToken, sample.sql));
        }
    }

    private synchronized void addSample(QueryClass queryClass, Sample sample) {
        samples.computeIfAbsent(queryClass, _ -> EvictingQueue.create(samplesPerClass))
                .add(sample);
    }

    /** Returns the oldest first. */
    private synchronized List<Sample> listSamples() {
        return samples.values().stream()
                .flatMap(Queue::stream)
                .sorted(Comparator.comparingLong(Sample::sendMicros))
                .toList();
    }
}
