package com.sonmar.benchmark.model;

import com.sonmar.benchmark.data.Dataset;
import com.sonmar.benchmark.data.EventStream;
import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.RowChunk;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.common.concurrent.TaskGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks answers against a model that shares no code with the engine. It derives the changes that each cut includes from
 * the cut's offsets, generates the rows again, and aggregates them; events take one pass for all answers.
 */
public final class AnswerChecker {
    private final Dataset dataset;

    private record Check(Sample sample, VisibleChanges visible, ExpectedAnswer expected) {}

    public AnswerChecker(Dataset dataset) {
        this.dataset = dataset;
    }

    /** Returns a description of each sample that has a wrong answer or an invalid cut. */
    public List<String> findWrongAnswers(Collection<Sample> samples) {
        List<String> problems = new ArrayList<>();
        List<Check> eventChecks = createChecks(Table.EVENTS, samples, problems);
        List<Check> orderChecks = createChecks(Table.ORDERS, samples, problems);
        addEvents(eventChecks);
        OrderVersions orders = new OrderVersions(dataset.getOrderStream(), getEndIndex(orderChecks));
        orderChecks.forEach(check -> orders.addOrders(check.visible, check.expected));
        Stream.concat(eventChecks.stream(), orderChecks.stream())
                .forEach(check -> check.expected
                        .findDifference(check.sample.answer())
                        .ifPresent(difference -> problems.add(describeProblem(check.sample, difference))));
        return problems;
    }

    private List<Check> createChecks(Table table, Collection<Sample> samples, List<String> problems) {
        OffsetCursor cursor = new OffsetCursor(dataset.getStream(table));
        List<Check> checks = new ArrayList<>();
        List<Sample> tableSamples =
                samples.stream().filter(sample -> sample.getTable() == table).toList();
        for (Map.Entry<Sample, Long> prefix : OffsetCursor.findPrefixes(dataset.getStream(table), tableSamples)
                .entrySet()) {
            Sample sample = prefix.getKey();
            try {
                checks.add(new Check(
                        sample,
                        cursor.findVisibleChanges(sample, prefix.getValue()),
                        new ExpectedAnswer(sample.query(), sample.cut().nowMicros(), dataset.getHolidays())));
            } catch (OffsetCursor.InvalidCutException e) {
                problems.add(describeProblem(sample, String.valueOf(e.getMessage())));
            }
        }
        return checks;
    }

    private void addEvents(List<Check> checks) {
        try (TaskGroup tasks = new TaskGroup(Runtime.getRuntime().availableProcessors())) {
            for (RowChunk chunk : dataset.listHistory(Table.EVENTS)) {
                tasks.submit(() -> addHistory(chunk, checks));
            }
            for (long index = 0; index < getEndIndex(checks); index += RowChunk.MAX_ROW_COUNT) {
                long start = index;
                tasks.submit(() -> addLiveEvents(start, checks));
            }
            tasks.awaitCompletion();
        }
    }

    private static void addHistory(RowChunk chunk, List<Check> checks) {
        List<Check> affected = shuffleChecks(checks.stream()
                .filter(check -> check.expected.overlapsTimes(chunk.minTimeMicros(), chunk.maxTimeMicros())));
        if (!affected.isEmpty()) {
            Rows rows = chunk.generator().get();
            int[] selection = new int[rows.getRowCount()];
            affected.forEach(check -> check.expected.addRows(rows, _ -> true, selection));
        }
    }

    private void addLiveEvents(long start, List<Check> checks) {
        EventStream stream = dataset.getEventStream();
        Rows rows = new Rows(Table.EVENTS, RowChunk.MAX_ROW_COUNT);
        for (int row = 0; row < RowChunk.MAX_ROW_COUNT; row++) {
            stream.appendChange(rows, start + row);
        }
        var times = Arrays.stream(rows.getColumn(Field.EVENT_TIME)).summaryStatistics();
        int[] selection = new int[rows.getRowCount()];
        shuffleChecks(checks.stream()
                        .filter(check -> start < check.visible.getEndIndex()
                                && check.expected.overlapsTimes(times.getMin(), times.getMax())))
                .forEach(check ->
                        check.expected.addRows(rows, row -> check.visible.containsIndex(start + row), selection));
    }

    /** Gives each thread its own order, so that threads do not queue on the same answer's lock. */
    private static List<Check> shuffleChecks(Stream<Check> checks) {
        List<Check> shuffled = checks.collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(shuffled, ThreadLocalRandom.current());
        return shuffled;
    }

    private static long getEndIndex(List<Check> checks) {
        return checks.stream()
                .mapToLong(check -> check.visible.getEndIndex())
                .max()
                .orElse(0);
    }

    private static String describeProblem(Sample sample, String problem) {
        return CheckResult.describeProblem(
                problem, sample.cut().token(), sample.query().toSql());
    }
}
