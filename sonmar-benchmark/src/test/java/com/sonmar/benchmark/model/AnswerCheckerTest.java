package com.sonmar.benchmark.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sonmar.benchmark.data.ChangeStream;
import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Micros;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.query.Filter;
import com.sonmar.benchmark.query.Measure;
import com.sonmar.benchmark.query.Panel;
import com.sonmar.benchmark.query.Query;
import com.sonmar.benchmark.query.QueryClass;
import com.sonmar.benchmark.query.TimeScope;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Computes answers by replaying changes bucket by bucket, as a database would, and gives them to the checker. */
class AnswerCheckerTest {
    private static final long NOW = Micros.fromInstant(Instant.parse("2026-03-10T16:20:00Z"));
    private static final Dataset DATASET = new Dataset(7, new Dataset.Size(200, 5000, 3000, 1000), NOW, 12);
    private static final StreamProgress ACKNOWLEDGED = new StreamProgress(new long[] {20_000, 30_000});
    private static final StreamProgress SENT = new StreamProgress(new long[] {60_000, 50_000});

    /** Differs between buckets, and lies between what was acknowledged and what was sent. */
    private static final IntToLongFunction VALID_END = bucket -> 30_000 + bucket % 16 * 1000;

    private static final Panel REFUND_COUNT = Panel.create(
                    QueryClass.SLIDING_WINDOW, Table.EVENTS, new TimeScope.Window(10), Measure.ROW_COUNT)
            .withFilter(Filter.ofLabel(Field.KIND, "refund"));
    private static final Panel ORDER_TOTAL =
            Panel.create(QueryClass.KEYED_AGGREGATE, Table.ORDERS, new TimeScope.AllTime(), Measure.REVENUE);
    private static final Panel CUSTOMER_COUNT =
            Panel.create(QueryClass.APPROXIMATE, Table.EVENTS, new TimeScope.AllTime(), Measure.CUSTOMERS);

    private record Replay(Collection<Map<Field, Long>> rows, ObservedCut cut) {}

    @Test
    void acceptsOnlyTheExactCount() {
        Replay replay = replayChanges(Table.EVENTS, VALID_END);
        long count = replay.rows.stream()
                .filter(row -> row.get(Field.KIND) == 1 && row.get(Field.EVENT_TIME) >= NOW - 10 * Micros.MINUTE)
                .count();

        assertThat(count).isPositive();
        assertThat(findProblems(REFUND_COUNT, replay, BigDecimal.valueOf(count)))
                .isEmpty();
        assertThat(findProblems(REFUND_COUNT, replay, BigDecimal.valueOf(count + 1)))
                .singleElement()
                .asString()
                .contains("row 1 is [" + (count + 1) + "]; expected [" + count + "]");
    }

    @Test
    void checksEachKeyedAnswerAtItsOwnCut() {
        Replay later = replayChanges(Table.ORDERS, _ -> 50_000);
        Replay earlier = replayChanges(Table.ORDERS, VALID_END);

        assertThat(new AnswerChecker(DATASET)
                        .findWrongAnswers(List.of(
                                createSample(ORDER_TOTAL, later, List.of(List.of(sumTotals(later)))),
                                createSample(ORDER_TOTAL, earlier, List.of(List.of(sumTotals(earlier)))))))
                .isEmpty();
        assertThat(findProblems(ORDER_TOTAL, later, sumTotals(earlier))).hasSize(1);
    }

    @Test
    void rejectsCutWithoutAnAcknowledgedChange() {
        Replay stale = replayChanges(Table.ORDERS, _ -> 29_000);

        assertThat(findProblems(ORDER_TOTAL, stale, sumTotals(stale)))
                .singleElement()
                .asString()
                .contains("acknowledged before the query");
    }

    @Test
    void rejectsCutWithMoreChangesThanWereSent() {
        Replay oversized = replayChanges(Table.ORDERS, _ -> 51_000);

        assertThat(findProblems(ORDER_TOTAL, oversized, sumTotals(oversized)))
                .singleElement()
                .asString()
                .contains("had been sent");
    }

    @Test
    void namesTheGapThatAStoppedGeneratorLeaves() {
        Sample sample = new Sample(
                new Query(REFUND_COUNT, NOW, 0),
                new Answer(List.of()),
                replayChanges(Table.EVENTS, VALID_END).cut,
                ACKNOWLEDGED,
                new StreamProgress(new long[] {3_000_000_000L, 3_000_000_000L}));

        assertThatThrownBy(() -> new AnswerChecker(DATASET).findWrongAnswers(List.of(sample)))
                .hasMessageContainingAll("no answer was checked", "a load generator has probably stopped");
    }

    @Test
    void rejectsMissingRow() {
        Sample sample = createSample(REFUND_COUNT, replayChanges(Table.EVENTS, VALID_END), List.of());

        assertThat(new AnswerChecker(DATASET).findWrongAnswers(List.of(sample)))
                .singleElement()
                .asString()
                .contains("has 0 rows; expected 1");
    }

    @Test
    void checksApproximateCountAgainstTolerance() {
        Replay replay = replayChanges(Table.EVENTS, VALID_END);
        long count = replay.rows.stream()
                .map(row -> row.get(Field.CUSTOMER_ID))
                .distinct()
                .count();

        assertThat(findProblems(CUSTOMER_COUNT, replay, BigDecimal.valueOf(count * 104 / 100)))
                .isEmpty();
        assertThat(findProblems(CUSTOMER_COUNT, replay, BigDecimal.valueOf(count * 94 / 100)))
                .hasSize(1);
    }

    private static List<String> findProblems(Panel panel, Replay replay, Object cell) {
        return new AnswerChecker(DATASET)
                .findWrongAnswers(List.of(createSample(panel, replay, List.of(List.of(cell)))));
    }

    private static Sample createSample(Panel panel, Replay replay, List<List<Object>> rows) {
        return new Sample(new Query(panel, NOW, 0), new Answer(rows), replay.cut, ACKNOWLEDGED, SENT);
    }

    private static BigDecimal sumTotals(Replay replay) {
        return BigDecimal.valueOf(
                replay.rows.stream().mapToLong(row -> row.get(Field.TOTAL)).sum(), 2);
    }

    private static Replay replayChanges(Table table, IntToLongFunction endIndexOfBucket) {
        Map<Long, Map<Field, Long>> rowsByKey = new HashMap<>();
        DATASET.listHistory(table).forEach(chunk -> applyRows(chunk.generator().get(), rowsByKey));
        ChangeStream stream = DATASET.getStream(table);
        int[] buckets = stream.getBuckets(0, SENT.getMaxIndex());
        long[] offsets = new long[Table.BUCKET_COUNT];
        Rows changes = new Rows(table, buckets.length);
        for (int index = 0; index < buckets.length; index++) {
            if (index < endIndexOfBucket.applyAsLong(buckets[index])) {
                stream.appendChange(changes, index);
                offsets[buckets[index]]++;
            }
        }
        applyRows(changes, rowsByKey);
        return new Replay(rowsByKey.values(), new ObservedCut("token", NOW, Map.of(table, offsets)));
    }

    private static void applyRows(Rows rows, Map<Long, Map<Field, Long>> rowsByKey) {
        IntStream.range(0, rows.getRowCount()).forEach(row -> {
            long key = rows.getColumn(rows.getTable().getKeyField())[row];
            if (rows.isDelete(row)) {
                rowsByKey.remove(key);
            } else {
                rowsByKey.put(
                        key,
                        rows.getTable().getFields().stream()
                                .collect(Collectors.toMap(field -> field, field -> rows.getColumn(field)[row])));
            }
        });
    }
}
