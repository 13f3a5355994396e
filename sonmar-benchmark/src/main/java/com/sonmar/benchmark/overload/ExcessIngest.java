package com.sonmar.benchmark.overload;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Retail;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.Console;
import com.sonmar.benchmark.load.FailureLog;
import com.sonmar.benchmark.load.Latencies;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.target.SonmarTarget;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SonmarException;
import java.math.BigDecimal;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Producers that append to a table of their own at twice the capacity, open loop. They do not retry. */
public final class ExcessIngest implements ExcessLoad {
    private static final String TABLE_NAME = "excess_events";
    private static final int RATE_FACTOR = 2;
    private static final int CLOSED_LOOP_CLIENT_COUNT = 16;
    private static final int REQUEST_ROW_COUNT = 10_000;
    private static final int MAX_PENDING_REQUEST_COUNT = 1024;

    private final SonmarTarget target;
    private final Consumer<String> sender;
    private final LongAdder sentRowCount = new LongAdder();
    private final LongAdder acknowledgedRowCount = new LongAdder();
    private final Latencies acknowledgements = new Latencies();
    private final Latencies refusals = new Latencies();
    private final FailureLog failures = new FailureLog();
    private double capacity;
    private double servedRate;

    public ExcessIngest(SonmarTarget target, long seed) {
        this.target = target;
        target.createTable(Table.EVENTS, TABLE_NAME);
        Rows rows = new Rows(Table.EVENTS, REQUEST_ROW_COUNT);
        new SplittableRandom(seed)
                .longs(REQUEST_ROW_COUNT)
                .forEach(key -> Retail.appendEvent(rows, seed, key, Micros.readClock()));
        sender = target.prepareRepeatedWrite(TABLE_NAME, rows);
    }

    @Override
    public void measureCapacity(MeasuredInterval interval) {
        capacity = REQUEST_ROW_COUNT
                * ClosedLoop.measureRate(CLOSED_LOOP_CLIENT_COUNT, interval, index -> sendRequest("capacity-" + index));
        checkState(capacity > 0, "no write to %s was acknowledged", TABLE_NAME);
    }

    @Override
    public void sendExcess(MeasuredInterval interval) {
        long periodMicros = (long) (Micros.SECOND * REQUEST_ROW_COUNT / (RATE_FACTOR * capacity));
        long earlierRowCount = acknowledgedRowCount.sum();
        Semaphore connections = new Semaphore(MAX_PENDING_REQUEST_COUNT);
        try (TaskGroup requests = new TaskGroup(MAX_PENDING_REQUEST_COUNT)) {
            for (long time = interval.startMicros(); time < interval.endMicros(); time += periodMicros) {
                long dueTime = time;
                Micros.sleepUntil(dueTime);
                if (connections.tryAcquire()) {
                    requests.submit(() -> {
                        measureRequest(dueTime);
                        connections.release();
                    });
                } else {
                    acknowledgements.recordFailure();
                }
            }
            servedRate = (acknowledgedRowCount.sum() - earlierRowCount) / interval.getSeconds();
            requests.awaitCompletion();
        }
    }

    @Override
    public String printReport(MeasuredInterval interval, Console console) {
        console.printLatencies("added writes", acknowledgements);
        console.printLatencies("  until their error", refusals);
        console.printFailures("Errors of added writes", failures);
        console.printLine(
                "Added rows/s: %,.0f capacity, %,.0f offered, %,.0f acknowledged",
                capacity, RATE_FACTOR * capacity, servedRate);
        long rowCount = ((BigDecimal) target.runStatement("SELECT count(*) FROM " + TABLE_NAME)
                        .rows()
                        .getFirst()
                        .getFirst())
                .longValueExact();
        checkState(
                rowCount >= acknowledgedRowCount.sum() && rowCount <= sentRowCount.sum(),
                "WRONG ANSWER: %s has %s rows; expected %s to %s",
                TABLE_NAME,
                rowCount,
                acknowledgedRowCount,
                sentRowCount);
        return "%d%% of capacity served, %d errors with p99 %s ms, %d requests without a connection"
                .formatted(
                        Math.round(100 * servedRate / capacity), refusals.getCount(),
                        Latencies.formatMillis(refusals.getMillis(99)), acknowledgements.getFailureCount());
    }

    private void measureRequest(long dueTime) {
        try {
            sendRequest("excess-" + dueTime);
            acknowledgements.recordLatency(Micros.readClock() - dueTime);
        } catch (SonmarException e) {
            failures.recordFailure(e);
            refusals.recordLatency(Micros.readClock() - dueTime);
        }
    }

    private void sendRequest(String requestId) {
        sentRowCount.add(REQUEST_ROW_COUNT);
        sender.accept(requestId);
        acknowledgedRowCount.add(REQUEST_ROW_COUNT);
    }
}
