package com.sonmar.benchmark.chaos.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.primitives.ImmutableLongArray;
import com.sonmar.benchmark.chaos.history.Assertion;
import com.sonmar.benchmark.chaos.history.CutState;
import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Interval;
import com.sonmar.benchmark.chaos.history.Operation;
import com.sonmar.benchmark.chaos.history.Outcome;
import com.sonmar.benchmark.chaos.history.Query;
import com.sonmar.benchmark.chaos.history.Read;
import com.sonmar.benchmark.chaos.history.Rerun;
import com.sonmar.benchmark.chaos.history.Row;
import com.sonmar.benchmark.chaos.history.StoredRow;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.chaos.history.Write;
import com.sonmar.benchmark.chaos.history.Write.Effect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each test builds a small history in one bucket. Times are in seconds, and an operation lasts half a second. */
class CheckerTest {
    private static final Duration RETENTION = Duration.ofSeconds(20);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);
    private static final Query EVENT_SUMS =
            new Query(Query.Shape.SUMS, Table.EVENTS, new Query.Window.Unbounded(), null);
    private static final long KEY = 7;

    private final List<Operation> operations = new ArrayList<>();
    private final List<Write> writes = new ArrayList<>();
    private final List<Read> reads = new ArrayList<>();
    private final List<Rerun> reruns = new ArrayList<>();
    private final List<Assertion> assertions = new ArrayList<>();
    private final List<Interval> tierings = new ArrayList<>();
    private final List<StoredRow> finalEvents = new ArrayList<>();

    @Test
    void acceptsCorrectHistoryOfEvents() {
        addOperations(1, null);
        Row acknowledged = addEvent(1, Outcome.ACKNOWLEDGED);
        Row appliedLate = addEvent(2, Outcome.UNKNOWN);
        addEvent(3, Outcome.UNKNOWN);
        addEvent(4, Outcome.REFUSED);
        storeEvents(acknowledged, appliedLate);
        Read read = addEventRead(5, 1, "0,1,10");
        addEventRead(6, 2, "0,2,20");
        reruns.add(new Rerun(read, createInterval(7), "gateway", true, read.lines()));
        reruns.add(new Rerun(read, createInterval(30), "gateway", true, null));
        assertThat(Checker.createAll(RETENTION, RECOVERY_TIMEOUT).values())
                .flatMap(this::listViolations)
                .isEmpty();
    }

    @Test
    void acceptsUnknownOrderWritesThatTakeEffectLate() {
        addOperations(1, null);
        Row appliedLate = addOrder(1, Effect.INSERT, Outcome.UNKNOWN);
        addOrder(2, Effect.DELETE, Outcome.UNKNOWN);
        Row acknowledged = addOrder(3, Effect.INSERT, Outcome.ACKNOWLEDGED);
        addOrderRead(4, 1, new StoredRow(acknowledged, 0, 0));
        addOrderRead(5, 2, new StoredRow(appliedLate, 0, 1));
        addOrderRead(6, 3);
        assertThat(Checker.createAll(RETENTION, RECOVERY_TIMEOUT).values())
                .flatMap(this::listViolations)
                .isEmpty();
    }

    @Test
    void rejectsPartlyStoredBatchWithUnknownOutcome() {
        storeEvents(addBatch(Table.EVENTS).getFirst());
        assertViolation(new AtomicWriteChecker(), "only 1 rows are stored");
    }

    @Test
    void rejectsCutThatSplitsABatchOfEvents() {
        storeEvents(addBatch(Table.EVENTS).toArray(Row[]::new));
        addEventRead(2, 0);
        addEventRead(4, 2);
        assertThat(listViolations(new AtomicWriteChecker())).isEmpty();

        addEventRead(3, 1);
        assertViolation(new AtomicWriteChecker(), "only a part of write 0");
    }

    @Test
    void rejectsCutThatSplitsABatchOfOrders() {
        List<Row> rows = addBatch(Table.ORDERS);
        StoredRow first = new StoredRow(rows.getFirst(), 0, 0);
        addOrderRead(2, 1, first);
        addOrderRead(3, 2, first, new StoredRow(rows.getLast(), 0, 1));
        assertViolation(new AtomicWriteChecker(), "only a part of write 0");
    }

    @Test
    void rejectsLostEvent() {
        addEvent(1, Outcome.ACKNOWLEDGED);
        assertViolation(new LostWriteChecker(), "1 rows are missing");
    }

    @Test
    void rejectsOrderThatIsMissingWithoutALaterDelete() {
        addOrder(1, Effect.DELETE, Outcome.ACKNOWLEDGED);
        addOrder(2, Effect.INSERT, Outcome.ACKNOWLEDGED);
        addOrderRead(3, 2);
        addOrder(4, Effect.DELETE, Outcome.ACKNOWLEDGED);
        assertViolation(new LostWriteChecker(), "order 7");
    }

    @Test
    void rejectsOrderThatVanishesTwiceAfterOneUnknownDelete() {
        addOrder(1, Effect.DELETE, Outcome.UNKNOWN);
        addOrder(2, Effect.INSERT, Outcome.ACKNOWLEDGED);
        addOrderRead(3, 2);
        addOrder(4, Effect.INSERT, Outcome.ACKNOWLEDGED);
        addOrderRead(5, 3);
        assertViolation(new SingleDeleteChecker(), "no unused delete");
    }

    @Test
    void rejectsUpdateThatMissesAnExistingOrder() {
        Row row = addOrder(1, Effect.INSERT, Outcome.ACKNOWLEDGED);
        writes.add(new Write(
                1, Table.ORDERS, Effect.UPDATE, List.of(row), createInterval(2), Outcome.ACKNOWLEDGED, 0, ""));

        assertViolation(new LostWriteChecker(), "is missing in write 1");
    }

    @Test
    void rejectsUnexpectedReply() {
        assertions.add(new Assertion(Assertion.Subject.CATALOG, createInterval(1), "SELECT", "4,15", "4,15"));
        assertions.add(new Assertion(Assertion.Subject.CATALOG, createInterval(2), "SELECT", "4,15", "42P01"));

        assertViolation(new AssertionChecker(Assertion.Subject.CATALOG), "42P01");
    }

    @Test
    void rejectsDuplicateEvent() {
        Row row = addEvent(1, Outcome.ACKNOWLEDGED);
        storeEvents(row, row);
        assertViolation(new DuplicateChecker(), "repeats");
    }

    @Test
    void rejectsOrderWriteThatIsAppliedTwice() {
        Row row = addOrder(1, Effect.INSERT, Outcome.ACKNOWLEDGED);
        addOrderRead(2, 1, new StoredRow(row, 0, 0));
        addOrderRead(3, 2, new StoredRow(row, 0, 1));
        assertViolation(new DuplicateChecker(), "repeats");
    }

    @Test
    void rejectsTwoVersionsOfOneOrder() {
        Row first = addOrder(1, Effect.INSERT, Outcome.ACKNOWLEDGED);
        Row second = addOrder(2, Effect.INSERT, Outcome.ACKNOWLEDGED);
        addOrderRead(3, 2, new StoredRow(first, 0, 0), new StoredRow(second, 0, 1));
        assertViolation(new DuplicateChecker(), "occurs twice");
    }

    @Test
    void rejectsRefusedWriteThatAppears() {
        storeEvents(addEvent(1, Outcome.REFUSED));
        assertViolation(new RefusedWriteChecker(), "REFUSED");
    }

    @Test
    void rejectsChangedValue() {
        Row row = addEvent(1, Outcome.ACKNOWLEDGED);
        storeEvents(new Row(row.id(), row.writeId(), row.timeMicros(), row.channel(), 11));
        assertViolation(new RefusedWriteChecker(), "amount=11");
    }

    @Test
    void rejectsCutWithoutAcknowledgedEvent() {
        storeEvents(addEvent(1, Outcome.ACKNOWLEDGED));
        addEventRead(2, 0);
        assertViolation(new StaleReadChecker(), "acknowledged up to offset 1");
    }

    @Test
    void rejectsReplacedOrder() {
        Row first = addOrder(1, Effect.INSERT, Outcome.ACKNOWLEDGED);
        addOrder(2, Effect.UPDATE, Outcome.ACKNOWLEDGED);
        addOrderRead(3, 2, new StoredRow(first, 0, 0));
        assertViolation(new StaleReadChecker(), "was replaced");
    }

    @Test
    void rejectsAggregateOverPartOfTheCut() {
        storeEvents(addEvent(1, Outcome.ACKNOWLEDGED), addEvent(2, Outcome.ACKNOWLEDGED));
        addEventRead(3, 2, "0,1,10");
        assertViolation(new PartialAnswerChecker(), "(0,2,20)");
    }

    @Test
    void rejectsWindowThatIncludesLateEvent() {
        Row late = addEvent(1, Outcome.ACKNOWLEDGED);
        storeEvents(addEvent(8, Outcome.ACKNOWLEDGED), late);
        addRead(
                new Query(Query.Shape.SUMS, Table.EVENTS, new Query.Window.Trailing(5), null),
                9,
                2,
                null,
                List.of("0,2,20"));
        assertViolation(new PartialAnswerChecker(), "(0,1,10)");
    }

    @Test
    void rejectsGapInOffsets() {
        finalEvents.add(new StoredRow(addEvent(1, Outcome.ACKNOWLEDGED), 0, 1));
        assertViolation(new PrefixChecker(), "offset 0 was expected");
    }

    @Test
    void rejectsCutWhoseEventsDisappear() {
        addEvent(1, Outcome.UNKNOWN);
        addEventRead(2, 1, "0,1,10");
        assertViolation(new PrefixChecker(), "has 0 events at the end");
    }

    @Test
    void rejectsCutThatSkipsAnOrderVersion() {
        Row row = addOrder(1, Effect.INSERT, Outcome.UNKNOWN);
        addOrderRead(2, 1);
        addOrderRead(3, 2, new StoredRow(row, 0, 0));
        assertViolation(new PrefixChecker(), "order 7 is null at end offset 1");
    }

    @Test
    void rejectsDecreasingEndOffset() {
        addEventRead(1, 2);
        addEventRead(2, 1);
        assertViolation(new MonotonicOffsetChecker(), "earlier end offset 2");
    }

    @Test
    void rejectsRevivedDelete() {
        Row row = addOrder(1, Effect.INSERT, Outcome.ACKNOWLEDGED);
        addOrder(2, Effect.DELETE, Outcome.ACKNOWLEDGED);
        addOrderRead(3, 2, new StoredRow(row, 0, 0));
        assertViolation(new RevivedDeleteChecker(), "was deleted by");
    }

    @Test
    void rejectsLostIncrementAfterAnUnknownOneWasObserved() {
        addWrite(Table.COUNTERS, 1, KEY, Effect.INCREMENT, Outcome.UNKNOWN);
        addRead(Query.ALL_COUNTERS, 2, 1, null, List.of("7,1"));
        addWrite(Table.COUNTERS, 3, KEY, Effect.INCREMENT, Outcome.ACKNOWLEDGED);
        addRead(Query.ALL_COUNTERS, 4, 2, null, List.of("7,1"));
        assertViolation(new LostUpdateChecker(), "is 1, but must be from 2 to 2");
    }

    @Test
    void rejectsIncrementThatIsAppliedTwiceOrAfterItsRefusal() {
        addWrite(Table.COUNTERS, 1, KEY, Effect.INCREMENT, Outcome.ACKNOWLEDGED);
        addWrite(Table.COUNTERS, 2, KEY, Effect.INCREMENT, Outcome.REFUSED);
        addRead(Query.ALL_COUNTERS, 3, 2, null, List.of("7,2"));
        assertViolation(new LostUpdateChecker(), "is 2, but must be from 1 to 1");
    }

    @Test
    void rejectsRerunInAnotherOrder() {
        reruns.add(new Rerun(
                addEventRead(1, 2, "0,1,10", "1,1,10"),
                createInterval(2),
                "gateway",
                false,
                List.of("1,1,10", "0,1,10")));
        assertViolation(new RerunChecker(RETENTION), "row 0 of 2");
    }

    @Test
    void rejectsExpiryWithinRetention() {
        reruns.add(new Rerun(addEventRead(1, 0), createInterval(19), "gateway", true, null));
        assertViolation(new RerunChecker(RETENTION), "expired");
    }

    @Test
    void rejectsTierCallThatArchivesNothing() {
        storeEvents(addEvent(1, Outcome.ACKNOWLEDGED));
        tierings.add(createInterval(2));
        addEventRead(3, 1, "0,1,10");
        assertViolation(new TieringChecker(), "archive offset 0");
    }

    @Test
    void rejectsInternalErrors() {
        addOperations(1, "57P03 no confirmed leader");
        operations.add(new Operation(Operation.Type.EVENT_READ, createInterval(2), "XX000 a split is planned twice"));
        assertViolation(new InternalErrorChecker(), "planned twice");
    }

    @Test
    void rejectsTooFewSuccesses() {
        addOperations(1, null);
        addOperations(2, "57P03");
        operations.add(new Operation(Operation.Type.EVENT_READ, createInterval(3), "57P03"));
        assertViolation(new ProgressChecker(RECOVERY_TIMEOUT), "only 1 of 3");
    }

    @Test
    void rejectsClusterThatStopsServing() {
        addOperations(1, null);
        addOperations(70, "57P03");
        assertThat(listViolations(new ProgressChecker(RECOVERY_TIMEOUT)))
                .hasSize(Operation.Type.values().length)
                .allMatch(violation -> violation.contains("stalled for 69000 ms"));
    }

    private void assertViolation(Checker checker, String expectedText) {
        assertThat(listViolations(checker)).singleElement().asString().contains(expectedText);
    }

    private List<String> listViolations(Checker checker) {
        List<String> violations = new ArrayList<>();
        checker.checkHistory(
                new History(operations, writes, reads, reruns, assertions, tierings, finalEvents), violations::add);
        return violations;
    }

    private void addOperations(int second, @Nullable String error) {
        for (Operation.Type type : Operation.Type.values()) {
            operations.add(new Operation(type, createInterval(second), error));
        }
    }

    private Row addEvent(int second, Outcome outcome) {
        return addWrite(Table.EVENTS, second, second, Effect.INSERT, outcome);
    }

    private Row addOrder(int second, Effect effect, Outcome outcome) {
        return addWrite(Table.ORDERS, second, KEY, effect, outcome);
    }

    private Row addWrite(Table table, int second, long id, Effect effect, Outcome outcome) {
        Interval interval = createInterval(second);
        Row row = new Row(id, writes.size(), interval.startMicros(), 0, 10);
        writes.add(new Write(row.writeId(), table, effect, List.of(row), interval, outcome, 1, ""));
        return row;
    }

    /** Adds a write of two rows in the first second, whose outcome is unknown. */
    private List<Row> addBatch(Table table) {
        List<Row> rows = List.of(new Row(1, 0, 0, 0, 10), new Row(2, 0, 0, 0, 10));
        writes.add(new Write(0, table, Effect.INSERT, rows, createInterval(1), Outcome.UNKNOWN, -1, ""));
        return rows;
    }

    private void storeEvents(Row... rows) {
        for (Row row : rows) {
            finalEvents.add(new StoredRow(row, 0, finalEvents.size()));
        }
    }

    private Read addEventRead(int second, long endOffset, String... lines) {
        return addRead(EVENT_SUMS, second, endOffset, null, List.of(lines));
    }

    private void addOrderRead(int second, long endOffset, StoredRow... rows) {
        addRead(
                Query.ALL_ORDERS,
                second,
                endOffset,
                List.of(rows),
                Stream.of(rows).map(StoredRow::toLine).toList());
    }

    private Read addRead(
            Query query, int second, long endOffset, @Nullable List<StoredRow> orders, List<String> lines) {
        Interval interval = createInterval(second);
        CutState cut = new CutState(
                interval.startMicros(),
                createOffsets(query.table(), 0),
                createOffsets(query.table(), endOffset),
                orders);
        reads.add(new Read(query, interval, "gateway", "token", lines, cut));
        return reads.getLast();
    }

    private static Map<Table, ImmutableLongArray> createOffsets(Table readTable, long offset) {
        return Maps.toMap(
                List.of(Table.values()),
                table -> ImmutableLongArray.copyOf(IntStream.range(0, Table.BUCKET_COUNT)
                        .mapToLong(bucket -> table == readTable && bucket == 0 ? offset : 0)));
    }

    private static Interval createInterval(int second) {
        return new Interval(second * 1_000_000L, second * 1_000_000L + 500_000);
    }
}
