package com.sonmar.benchmark.load;

import com.sonmar.benchmark.data.ChangeStream;
import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.model.StreamProgress;
import com.sonmar.common.concurrent.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends both tables' changes on a fixed schedule. A producer has one request in flight, which keeps each bucket in index
 * order, and puts all that is due into the next one. Latency is counted per tick, from the time that the tick was due.
 * Rows are generated ahead. Their request is encoded before that time too, unless the previous one is acknowledged late.
 */
public final class LiveIngest implements AutoCloseable {
    private static final long TICK_MICROS = 25_000;
    private static final Map<Table, Integer> PRODUCER_COUNTS = Map.of(Table.EVENTS, 4, Table.ORDERS, 2);
    private static final int MAX_REQUEST_ROWS = 50_000;
    private static final int GENERATED_TICK_COUNT = 12;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** Limits catching up, because the log keeps all rows of the last {@code cut.retention} on disk. */
    private static final double MAX_CATCH_UP_ROWS_PER_SECOND = 3_000_000;

    private static final double MIN_CATCH_UP_FACTOR = 2;

    /** How far the clock of another part's host may be ahead. */
    private static final long MAX_CLOCK_OFFSET_MICROS = Micros.SECOND;

    private final Target target;
    private final Timeline timeline = new Timeline();
    private final long startMicros;
    private final long launchMicros = Micros.readClock();
    private final double catchUpFactor;
    private final List<Producer> allProducers = new ArrayList<>();
    private final List<Producer> producers = new ArrayList<>();
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("producer-", 0).daemon().factory());

    private final FailureLog failures = new FailureLog();
    private final LongAdder acknowledgedRowCount = new LongAdder();
    private volatile Latencies latencies = new Latencies();
    private volatile MeasuredInterval interval = MeasuredInterval.EMPTY;

    /** Starts sending, from the beginning of the dataset's streams. */
    public LiveIngest(Target target, Dataset dataset) {
        this(target, dataset, LoadPart.WHOLE, Map.of());
    }

    /** Starts sending the buckets of {@code part}. In the others, nothing counts as acknowledged, and all that is due as sent.
     *
     * @param storedOffsets the end offsets that an earlier run has reached, from which this one catches up at full speed
     */
    public LiveIngest(Target target, Dataset dataset, LoadPart part, Map<Table, long[]> storedOffsets) {
        this.target = target;
        startMicros = dataset.getStartMicros();
        double rowsPerSecond = dataset.getEventStream().rowsPerSecond()
                + dataset.getOrderStream().rowsPerSecond();
        catchUpFactor = !storedOffsets.isEmpty() ? Double.POSITIVE_INFINITY : getCatchUpFactor(rowsPerSecond);
        PRODUCER_COUNTS.forEach((table, count) -> {
            for (int number = 0; number < count * part.count(); number++) {
                Producer producer = new Producer(
                        dataset.getStream(table),
                        number,
                        count * part.count(),
                        storedOffsets.getOrDefault(table, new long[Table.BUCKET_COUNT]));
                allProducers.add(producer);
                if (part.sendsChanges() && number % part.count() == part.index()) {
                    producers.add(producer);
                }
            }
        });
        producers.forEach(producer -> threads.submit(producer::generateTicks));
        producers.forEach(producer -> threads.submit(producer::sendChanges));
    }

    /** Returns how many times faster than real time streams of {@code rowsPerSecond} catch up at most. */
    public static double getCatchUpFactor(double rowsPerSecond) {
        return Math.max(MIN_CATCH_UP_FACTOR, MAX_CATCH_UP_ROWS_PER_SECOND / rowsPerSecond);
    }

    public Timeline getTimeline() {
        return timeline;
    }

    /** Returns the age of the oldest change that is due and not acknowledged. */
    public long getLagMicros() {
        return Math.max(0, Micros.readClock() - getAcknowledgedTime());
    }

    /** Waits until every change before {@code timeMicros} is acknowledged, or until {@code deadlineMicros}. */
    public void waitUntilAcknowledged(long timeMicros, long deadlineMicros) {
        while (getAcknowledgedTime() < timeMicros && Micros.readClock() < deadlineMicros) {
            Futures.sleep(POLL_INTERVAL);
        }
    }

    public void startMeasuring(MeasuredInterval measuredInterval) {
        latencies = new Latencies();
        interval = measuredInterval;
    }

    /** Returns the acknowledgement latencies of the measured interval. A tick that is still unacknowledged is a failure. */
    public Latencies finishMeasuring() {
        MeasuredInterval measured = interval;
        interval = MeasuredInterval.EMPTY;
        for (Producer producer : producers) {
            for (long tick = producer.acknowledgedTick; producer.getDueTime(tick) < measured.endMicros(); tick++) {
                if (measured.containsTime(producer.getDueTime(tick))) {
                    latencies.recordFailure();
                }
            }
        }
        return latencies;
    }

    public StreamProgress getAcknowledged(Table table) {
        return new StreamProgress(listProducers(table)
                .mapToLong(producer -> producer.getIndex(producer.acknowledgedTick))
                .toArray());
    }

    public StreamProgress getSent(Table table) {
        long dueTick = findDueTick(Micros.readClock());
        return new StreamProgress(listProducers(table)
                .mapToLong(producer -> producer.getIndex(producers.contains(producer) ? producer.sentTick : dueTick))
                .toArray());
    }

    public long getAcknowledgedRowCount() {
        return acknowledgedRowCount.sum();
    }

    /** Returns the failed attempts, each of which was retried. */
    public FailureLog getFailures() {
        return failures;
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private long findDueTick(long timeMicros) {
        return Math.max(0, (timeMicros + MAX_CLOCK_OFFSET_MICROS - startMicros) / TICK_MICROS);
    }

    private long getAcknowledgedTime() {
        return producers.stream()
                .mapToLong(producer -> producer.getDueTime(producer.acknowledgedTick))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private Stream<Producer> listProducers(Table table) {
        return allProducers.stream().filter(producer -> producer.stream.getTable() == table);
    }

    /** Sends the changes of a range of buckets. Tick numbers are exclusive ends. */
    private final class Producer {
        private final ChangeStream stream;
        private final int number;
        private final int producerCount;
        private final BlockingQueue<Rows> generatedTicks = new ArrayBlockingQueue<>(GENERATED_TICK_COUNT);
        private final long[] remainingStoredCounts;
        /** An earlier run may have sent all that was due at this one's launch. */
        private final long initialSentTick;

        private volatile long sentTick;
        private volatile long acknowledgedTick;

        Producer(ChangeStream stream, int number, int producerCount, long[] storedOffsets) {
            remainingStoredCounts = storedOffsets.clone();
            initialSentTick = Arrays.stream(storedOffsets).sum() > 0 ? findDueTick(launchMicros) : 0;
            sentTick = initialSentTick;
            this.stream = stream;
            this.number = number;
            this.producerCount = producerCount;
        }

        void sendChanges() {
            long maxTickCount = Math.max(1, (long) (MAX_REQUEST_ROWS * producerCount / getRowsPerTick()));
            while (!threads.isShutdown()) {
                long startTick = acknowledgedTick;
                long sendMicros = Math.max(
                        Micros.readClock(),
                        Math.max(
                                getDueTime(startTick),
                                launchMicros + (long) (startTick * TICK_MICROS / catchUpFactor)));
                long endTick =
                        startTick + Math.clamp((sendMicros - getDueTime(startTick)) / TICK_MICROS + 1, 1, maxTickCount);
                Rows rows = takeTicks(endTick - startTick);
                Runnable write = target.prepareWrite(
                        rows, stream.getTable().getSqlName() + "-" + launchMicros + "-" + number + "-" + startTick);
                Micros.sleepUntil(sendMicros);
                sentTick = Math.max(initialSentTick, endTick);
                if (rows.getRowCount() > 0) {
                    writeWithRetry(write);
                    recordLatencies(startTick, endTick);
                }
                acknowledgedTick = endTick;
                acknowledgedRowCount.add(rows.getRowCount());
            }
        }

        void generateTicks() {
            try {
                for (long tick = 0; !threads.isShutdown(); tick++) {
                    generatedTicks.put(generateRows(getIndex(tick), getIndex(tick + 1)));
                }
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            }
        }

        private Rows takeTicks(long tickCount) {
            List<Rows> ticks = new ArrayList<>();
            try {
                while (ticks.size() < tickCount) {
                    ticks.add(generatedTicks.take());
                }
            } catch (InterruptedException e) {
                throw Futures.toCancellation(e);
            }
            return Rows.concatenate(ticks);
        }

        private void recordLatencies(long startTick, long endTick) {
            long now = Micros.readClock();
            for (long tick = startTick; tick < endTick; tick++) {
                timeline.getLatencies(getDueTime(tick)).recordLatency(now - getDueTime(tick));
                if (interval.containsTime(getDueTime(tick))) {
                    latencies.recordLatency(now - getDueTime(tick));
                }
            }
        }

        private void writeWithRetry(Runnable write) {
            while (true) {
                try {
                    write.run();
                    return;
                } catch (RuntimeException e) {
                    if (threads.isShutdown()) {
                        throw e;
                    }
                    failures.recordFailure(e);
                    Futures.sleep(RETRY_DELAY);
                }
            }
        }

        private Rows generateRows(long start, long end) {
            int[] buckets = stream.getBuckets(start, end);
            int[] offsets = IntStream.range(0, buckets.length)
                    .filter(offset -> StreamProgress.getProducer(buckets[offset], producerCount) == number
                            && remainingStoredCounts[buckets[offset]]-- <= 0)
                    .toArray();
            Rows rows = new Rows(stream.getTable(), offsets.length);
            for (int offset : offsets) {
                stream.appendChange(rows, start + offset);
            }
            return rows;
        }

        /** Returns when a tick is sent: after its end, and staggered between the producers. */
        private long getDueTime(long tick) {
            return startMicros + (tick + 1) * TICK_MICROS + number * TICK_MICROS / producerCount;
        }

        private long getIndex(long tick) {
            return (long) (tick * getRowsPerTick());
        }

        private double getRowsPerTick() {
            return stream.getRowsPerSecond() * Micros.toSeconds(TICK_MICROS);
        }
    }
}
