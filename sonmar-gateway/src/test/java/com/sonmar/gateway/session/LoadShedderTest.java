package com.sonmar.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A simulated cluster answers queries in their order of arrival. Rates are in queries a millisecond. */
class LoadShedderTest {
    private static final long PANEL_SHAPE = 7;
    private static final long COSTLY_SHAPE = 8;
    private static final int CAPACITY = 2;
    private static final int STARVED_QUERIES_PER_SECOND = 100;

    private long nowNanos;
    private final LoadShedder shedder = new LoadShedder(Duration.ofMillis(500), new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });
    private final Deque<LoadShedder.Ticket> backlog = new ArrayDeque<>();
    private final Deque<LoadShedder.Ticket> starvedTickets = new ArrayDeque<>();

    private record Counts(int answerCount, int refusalCount) {}

    @Test
    void surgeIsServedAtCapacityAndLeavesNoBacklog() {
        runLoad(30, 1, CAPACITY);
        runLoad(15, 5, CAPACITY);
        assertThat(runLoad(10, 5, CAPACITY)).isEqualTo(new Counts(20_000, 30_000));
        assertThat(backlog).hasSizeLessThan(400);
        assertThat(runLoad(5, 1, CAPACITY).refusalCount).isZero();
        assertThat(runLoad(1, 4, CAPACITY).refusalCount).isZero();
    }

    @Test
    void backlogOfAnOutageIsNotRefused() {
        runLoad(30, 1, CAPACITY);
        assertThat(runLoad(20, 1, 0).refusalCount).isZero();
        assertThat(runLoad(30, 1, CAPACITY)).isEqualTo(new Counts(50_000, 0));
    }

    @Test
    void backlogOfAnOutageIsNotRefusedIfOtherQueriesContinue() {
        runLoad(30, 1, CAPACITY);
        for (int second = 0; second < 20; second++) {
            for (int index = 0; index < 200; index++) {
                LoadShedder.Ticket unaffected = shedder.new Ticket();
                unaffected.startQuery(PANEL_SHAPE);
                unaffected.recordSuccess(PANEL_SHAPE);
            }
            runLoad(1, 1, 0);
        }
        assertThat(runLoad(30, 1, CAPACITY)).isEqualTo(new Counts(50_000, 0));
    }

    /** The clients' pools are full, so a query arrives only after one of the few answers. */
    @Test
    void backlogOfAnOutageIsNotRefusedIfItHoldsAllConnections() {
        runLoad(70, 1, CAPACITY);
        runLoad(1, 1, 0);
        for (int second = 0; second < 20; second++) {
            backlog.removeLast().recordSuccess(PANEL_SHAPE);
            assertThat(startQueries(List.of(PANEL_SHAPE))).isOne();
            backlog.add(starvedTickets.remove());
            runLoad(1, 0, 0);
        }
        assertThat(runLoad(10, 1, CAPACITY)).isEqualTo(new Counts(11_000, 0));
    }

    @Test
    void backlogThatHasWaitedForConnectionsIsNoSurge() {
        runLoad(30, 1, CAPACITY);
        runLoad(1, 1, 0);
        runLoad(20, 0, 0);
        runLoad(3, 3, 4);
        assertThat(runLoad(5, 3, CAPACITY).refusalCount).isZero();
    }

    @Test
    void coldStartIsRefusedOnlyAfterAMinute() {
        runLoad(1, 1, CAPACITY);
        assertThat(runLoad(55, 3, CAPACITY).refusalCount).isZero();
        assertThat(runLoad(10, 3, CAPACITY).refusalCount).isPositive();
        runLoad(40, 3, CAPACITY);
        assertThat(backlog).hasSizeLessThan(400);
    }

    /** After a surge, the cluster is idle, but every fourth query waits 2 s for one node. */
    @Test
    void queriesThatWaitForANodeDoNotKeepTheOthersRefused() {
        runLoad(30, 1, CAPACITY);
        assertThat(runLoad(15, 5, CAPACITY).refusalCount).isPositive();
        runLoad(1, 3, CAPACITY);
        backlog.forEach(LoadShedder.Ticket::endQuery);
        ListMultimap<Integer, LoadShedder.Ticket> ticketsByEndMillis = ArrayListMultimap.create();
        int admittedCount = 0;
        int lastRefusalMillis = 0;
        for (int millis = 0; millis < 30_000; millis++) {
            for (int index = 0; index < CAPACITY; index++) {
                LoadShedder.Ticket ticket = shedder.new Ticket();
                try {
                    ticket.startQuery(PANEL_SHAPE);
                    ticketsByEndMillis.put(millis + (++admittedCount % 4 == 0 ? 2000 : 5), ticket);
                } catch (SonmarException _) {
                    lastRefusalMillis = millis;
                }
            }
            nowNanos += Duration.ofMillis(1).toNanos();
            ticketsByEndMillis.removeAll(millis).forEach(ticket -> ticket.recordSuccess(PANEL_SHAPE));
        }
        assertThat(lastRefusalMillis).isLessThan(5000);
    }

    @Test
    void starvedShapeIsRefusedUntilItsEarlierQueriesEnd() {
        learnShape(COSTLY_SHAPE);
        runLoad(60, 1, CAPACITY);
        assertThat(runStarvedLoad(10)).isZero();
        runStarvedLoad(3);
        assertThat(runStarvedLoad(20)).isEqualTo(20 * STARVED_QUERIES_PER_SECOND);
        starvedTickets.forEach(ticket -> ticket.recordSuccess(COSTLY_SHAPE));
        assertThatNoException().isThrownBy(() -> shedder.new Ticket().startQuery(COSTLY_SHAPE));
    }

    @Test
    void queryOfSystemTablesIsNeverRefused() {
        learnShape(COSTLY_SHAPE);
        LoadShedder.Ticket ticket = shedder.new Ticket();
        ticket.startQuery(COSTLY_SHAPE);
        ticket.recordSystemQuery(COSTLY_SHAPE);
        runLoad(60, 1, CAPACITY);

        assertThat(runStarvedLoad(33)).isZero();
    }

    @Test
    void lateQueriesOfAStarvedShapeAreRefusedExceptTheOldest() {
        learnShape(COSTLY_SHAPE);
        runLoad(60, 1, CAPACITY);
        runStarvedLoad(1);
        LoadShedder.Ticket oldest = starvedTickets.removeFirst();
        LoadShedder.Ticket younger = starvedTickets.removeFirst();
        assertThat(younger.runInterruptibly(() -> runStarvedQuery(8))).isTrue();
        assertThat(oldest.runInterruptibly(() -> runStarvedQuery(8))).isTrue();
        assertThatThrownBy(() -> younger.runInterruptibly(() -> runStarvedQuery(2)))
                .isInstanceOfSatisfying(
                        SonmarException.class,
                        e -> assertThat(e.getState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES));
        assertThat(Thread.currentThread().isInterrupted()).isFalse();
    }

    @Test
    void starvedShapeOfAColdStartIsNotRefusedForAMinute() {
        learnShape(COSTLY_SHAPE);
        assertThat(runStarvedLoad(59)).isZero();
        assertThat(runStarvedLoad(2)).isPositive();
    }

    @Test
    void shapeThatHasNeverBeenFastWaitsUntilAClientTimesOutInTheQueue() {
        assertThat(runStarvedLoad(70)).isZero();
        starvedTickets.getFirst().recordQueueCancellation(COSTLY_SHAPE);
        runStarvedLoad(13);
        assertThat(runStarvedLoad(1)).isEqualTo(STARVED_QUERIES_PER_SECOND);
    }

    @Test
    void refusalsEndWithTheBacklogAlthoughOneShapeStaysLate() {
        learnShape(COSTLY_SHAPE);
        runLoad(60, 1, CAPACITY);
        runStarvedLoad(15);
        starvedTickets.stream().skip(1).forEach(LoadShedder.Ticket::endQuery);
        runLoad(3, 1, CAPACITY);
        assertThat(runStarvedLoad(1)).isZero();
    }

    @Test
    void manyStarvedShapesShareTheLateQueriesUntilOneIsAnsweredInTime() {
        List<Long> shapes = LongStream.range(100, 300).boxed().toList();
        shapes.forEach(this::learnShape);
        runLoad(60, 1, CAPACITY);
        assertThat(startQueries(shapes)).isEqualTo(200);
        runLoad(13, 1, CAPACITY);
        starvedTickets.forEach(LoadShedder.Ticket::endQuery);
        starvedTickets.clear();
        assertThat(startQueries(shapes)).isEqualTo(64);

        starvedTickets.removeFirst().recordSuccess(shapes.getFirst());
        assertThat(startQueries(shapes.reversed())).isEqualTo(2);
        assertThat(startQueries(Collections.nCopies(5, shapes.getFirst()))).isEqualTo(5);

        runLoad(10, 1, CAPACITY);
        assertThat(startQueries(Collections.nCopies(5, shapes.get(100)))).isEqualTo(1);
    }

    /** Starts a query of each of {@code shapes} that does not end by itself, and returns how many are admitted. */
    private int startQueries(List<Long> shapes) {
        int admittedCount = 0;
        for (long shapeHash : shapes) {
            LoadShedder.Ticket ticket = shedder.new Ticket();
            try {
                ticket.startQuery(shapeHash);
                starvedTickets.add(ticket);
                admittedCount++;
            } catch (SonmarException e) {
                assertThat(e.getState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
            }
        }
        return admittedCount;
    }

    private boolean runStarvedQuery(int seconds) {
        runStarvedLoad(seconds);
        Futures.checkInterrupted();
        return true;
    }

    private void learnShape(long shapeHash) {
        LoadShedder.Ticket ticket = shedder.new Ticket();
        ticket.startQuery(shapeHash);
        ticket.recordSuccess(shapeHash);
    }

    /** Adds queries that never end to a load that is served without a refusal, and returns how many of those are refused. */
    private int runStarvedLoad(int seconds) {
        int refusalCount = 0;
        for (int second = 0; second < seconds; second++) {
            refusalCount += STARVED_QUERIES_PER_SECOND
                    - startQueries(Collections.nCopies(STARVED_QUERIES_PER_SECOND, COSTLY_SHAPE));
            assertThat(runLoad(1, 1, CAPACITY)).isEqualTo(new Counts(1000, 0));
        }
        return refusalCount;
    }

    private Counts runLoad(int seconds, int arrivalRate, int capacity) {
        int answerCount = 0;
        int refusalCount = 0;
        for (int millis = 0; millis < 1000 * seconds; millis++) {
            for (int index = 0; index < arrivalRate; index++) {
                LoadShedder.Ticket ticket = shedder.new Ticket();
                try {
                    ticket.startQuery(PANEL_SHAPE);
                    backlog.add(ticket);
                } catch (SonmarException e) {
                    assertThat(e.getState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
                    refusalCount++;
                }
            }
            nowNanos += Duration.ofMillis(1).toNanos();
            for (int index = 0; index < capacity && !backlog.isEmpty(); index++) {
                backlog.remove().recordSuccess(PANEL_SHAPE);
                answerCount++;
            }
        }
        return new Counts(answerCount, refusalCount);
    }
}
