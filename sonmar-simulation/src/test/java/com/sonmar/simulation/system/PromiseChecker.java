package com.sonmar.simulation.system;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sonmar.common.error.SqlState;
import com.sonmar.simulation.system.SystemHistory.Failure;
import com.sonmar.simulation.system.SystemHistory.Kind;
import com.sonmar.simulation.system.SystemHistory.Outcome;
import com.sonmar.simulation.system.SystemHistory.Read;
import com.sonmar.simulation.system.SystemHistory.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One checker for each promise. */
final class PromiseChecker {
    /** The difference between two processes' estimates of the cluster's time. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofMillis(500);

    private static final Set<SqlState> EXPIRY_STATES = Set.of(SqlState.SNAPSHOT_TOO_OLD, SqlState.UNDEFINED_FILE);
    private static final Set<SqlState> FAULT_STATES = Set.of(
            SqlState.CONNECTION_FAILURE,
            SqlState.SERIALIZATION_FAILURE,
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            SqlState.DISK_FULL,
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            SqlState.QUERY_CANCELED,
            SqlState.ADMIN_SHUTDOWN,
            SqlState.CANNOT_CONNECT_NOW,
            SqlState.SYSTEM_ERROR,
            SqlState.IO_ERROR);

    private final SystemHistory history;
    private final ObservedLog log;
    private final Map<String, String> firstViolations = new TreeMap<>();
    private String promise = "";

    PromiseChecker(SystemHistory history, ObservedLog log) {
        this.history = history;
        this.log = log;
    }

    /** Throws an error with the name of each violated promise and its first violation. */
    void checkPromises() {
        runChecker("P1 (acknowledged writes are visible)", this::checkAcknowledgedWritesAreVisible);
        runChecker("P2 (rows are counted once)", this::checkRowsAreCountedOnce);
        runChecker("P3 (a query reads one cut)", this::checkQueriesReadOneCut);
        runChecker("P4 (reruns are identical)", this::checkRerunsAreIdentical);
        runChecker("P5 (failures are explicit)", this::checkFailuresAreExplicit);
        runChecker(
                "P6 (transactions are atomic)",
                () -> new AtomicityChecker(history, log)
                        .findViolations()
                        .forEach(violation -> require(false, "%s", violation)));
        if (!firstViolations.isEmpty()) {
            List<String> lines = firstViolations.entrySet().stream()
                    .map(entry -> "violation of " + entry.getKey() + ": " + entry.getValue())
                    .toList();
            throw new AssertionError(
                    String.join("\n", lines),
                    history.failures.stream()
                            .filter(failure -> !isExplicit(failure))
                            .map(Failure::error)
                            .findFirst()
                            .orElse(null));
        }
    }

    private void checkAcknowledgedWritesAreVisible() {
        for (Read read : history.listFreshReads()) {
            Set<Long> amounts = read.query().isAggregate()
                            || read.getDefinition().isKeyed()
                    ? collectAmounts(
                            log.listChanges(read.getDefinition(), read.result().cut()).stream()
                                    .map(ObservedLog.Change::values))
                    : collectAmounts(read.result().rows().stream());
            List<Write> clears = history.listWrites(Kind.CLEAR, read.query().table());
            for (Write write : history.writes) {
                if (write.table().equals(read.query().table()) && write.isAcknowledgedBefore(read.startNanos())) {
                    boolean isVisible = switch (write.kind()) {
                        case INSERT ->
                            amounts.containsAll(write.values())
                                    || clears.stream()
                                            .anyMatch(drop -> drop.endNanos() > write.startNanos()
                                                    && drop.startNanos() < read.endNanos());
                        case IMPORT ->
                            !selectsImports(read) || findSources(read).containsAll(write.values());
                        case DELETE, INCREMENT, CLEAR, TRANSACTION -> true;
                    };
                    require(isVisible, "%s lacks %s", read, write);
                }
            }
            long incrementCount = countIncrements(write -> write.isAcknowledgedBefore(read.startNanos()));
            require(
                    listCounters(read).allMatch(count -> count >= incrementCount),
                    "%s lacks some of %s increments",
                    read,
                    incrementCount);
        }
    }

    /** An idempotency key belongs to one table, so a retry also writes to each table that replaces it during {@code insert}. */
    private void checkTableCount(Write insert, List<Multiset<Long>> amountsByTable) {
        long maxTableCount = 1
                + history.writes.stream()
                        .filter(write ->
                                write.kind() == Kind.CLEAR && write.table().equals(insert.table()))
                        .filter(clear ->
                                clear.startNanos() <= insert.endNanos() && insert.startNanos() <= clear.endNanos())
                        .count();
        for (Long amount : insert.values()) {
            long tableCount = amountsByTable.stream()
                    .filter(amounts -> amounts.contains(amount))
                    .count();
            require(tableCount <= maxTableCount, "the log has a row of %s in %s tables", insert, tableCount);
        }
    }

    private void checkRowsAreCountedOnce() {
        Map<Long, Read> lastReadsByTable = new HashMap<>();
        history.listFreshReads()
                .forEach(read -> lastReadsByTable.put(read.getDefinition().id(), read));
        List<Multiset<Long>> amountsByTable = lastReadsByTable.values().stream()
                .<Multiset<Long>>map(read -> log
                        .listChanges(read.getDefinition(), read.result().cut())
                        .stream()
                        .filter(change -> !change.isDelete())
                        .map(change -> change.values().get(Tables.AMOUNT))
                        .collect(Collectors.toCollection(HashMultiset::create)))
                .toList();
        for (Write write : history.writes) {
            int maxCount = write.outcome() == Outcome.REFUSED ? 0 : 1;
            require(
                    write.kind() != Kind.INSERT
                            || amountsByTable.stream()
                                    .allMatch(amounts -> write.values().stream()
                                            .allMatch(amount -> amounts.count(amount) <= maxCount)),
                    "the log has a row of %s more than %s times",
                    write,
                    maxCount);
            if (write.kind() == Kind.INSERT) {
                checkTableCount(write, amountsByTable);
            }
        }
        for (Read read : history.reads) {
            List<List<Long>> rows = read.result().rows();
            if (read.query().isAggregate()) {
                List<List<Long>> expected = computeTotals(listExpectedRows(read));
                require(
                        Set.copyOf(rows).equals(Set.copyOf(expected)) && rows.size() == expected.size(),
                        "%s returned %s, expected %s",
                        read,
                        rows,
                        expected);
            } else {
                int identityColumn = read.getDefinition().isKeyed() ? Tables.ID : Tables.AMOUNT;
                require(
                        rows.stream()
                                        .map(row -> row.get(identityColumn))
                                        .distinct()
                                        .count()
                                == rows.size(),
                        "%s has a duplicate in %s",
                        read,
                        rows);
            }
            long incrementCount = countIncrements(
                    write -> write.outcome() != Outcome.REFUSED && write.startNanos() < read.endNanos());
            require(
                    listCounters(read).allMatch(count -> count <= incrementCount),
                    "%s has more than %s increments",
                    read,
                    incrementCount);
        }
    }

    private void checkQueriesReadOneCut() {
        require(log.getDivergentPositions().isEmpty(), "the log served two entries at %s", log.getDivergentPositions());
        for (Read read : history.reads) {
            if (!read.query().isAggregate()) {
                Set<List<Long>> extraRows = new HashSet<>(listActualRows(read));
                listExpectedRows(read).forEach(extraRows::remove);
                require(extraRows.isEmpty(), "%s has rows that its cut does not: %s", read, extraRows);
            }
        }
        List<Read> reads = history.listFreshReads();
        for (Read later : reads) {
            Set<Long> laterSources = findSources(later);
            for (Read earlier : reads) {
                if (earlier.endNanos() < later.startNanos()) {
                    require(
                            isAtOrAfter(later.result(), earlier.result()),
                            "%s precedes the earlier %s",
                            later,
                            earlier);
                    require(
                            !selectsImports(later) || laterSources.containsAll(findSources(earlier)),
                            "%s lacks an import of the earlier %s",
                            later,
                            earlier);
                }
            }
            checkDeletesHold(later);
        }
    }

    private void checkDeletesHold(Read read) {
        if (read.query().isAggregate() || !read.query().table().equals(Tables.ORDERS)) {
            return;
        }
        for (Write delete : history.listWrites(Kind.DELETE, Tables.ORDERS)) {
            for (List<Long> row : read.result().rows()) {
                if (delete.isAcknowledgedBefore(read.startNanos())
                        && delete.values().contains(row.get(Tables.ID))) {
                    require(
                            history.writes.stream()
                                    .noneMatch(insert -> insert.kind() == Kind.INSERT
                                            && insert.values().contains(row.get(Tables.AMOUNT))
                                            && insert.isAcknowledgedBefore(delete.startNanos())),
                            "%s has row %s after %s",
                            read,
                            row,
                            delete);
                }
            }
        }
    }

    private void checkRerunsAreIdentical() {
        for (Read read : history.reads) {
            Read original = read.original();
            require(
                    original == null
                            || read.result().rows().equals(original.result().rows()),
                    "%s returned %s, but the first run %s",
                    read,
                    read.result().rows(),
                    original == null ? null : original.result().rows());
        }
        long retentionNanos = SystemCluster.CUT_RETENTION.minus(CLOCK_TOLERANCE).toNanos();
        for (Failure failure : history.failures) {
            require(
                    !EXPIRY_STATES.contains(failure.error().getState())
                            || failure.endNanos() - failure.retentionStartNanos() > retentionNanos,
                    "within cut.retention, %s",
                    failure);
        }
    }

    private void checkFailuresAreExplicit() {
        for (Read read : history.reads) {
            if (!read.query().isAggregate()) {
                Set<List<Long>> missingRows = new HashSet<>(listExpectedRows(read));
                listActualRows(read).forEach(missingRows::remove);
                require(missingRows.isEmpty(), "%s succeeded without the rows %s", read, missingRows);
            }
        }
        history.failures.forEach(failure -> require(isExplicit(failure), "no fault explains that %s", failure));
    }

    private static boolean isExplicit(Failure failure) {
        SqlState state = failure.error().getState();
        return FAULT_STATES.contains(state)
                || EXPIRY_STATES.contains(state)
                || (state == SqlState.UNDEFINED_TABLE && failure.sql().contains(Tables.SCRATCH));
    }

    /** Returns the cut's logged rows, and all rows of each import of which the result has a part. */
    private List<List<Long>> listExpectedRows(Read read) {
        List<List<Long>> rows = new ArrayList<>(
                log.replayTable(read.getDefinition(), read.result().cut(), read.query()));
        for (long source : findSources(read)) {
            Arrays.stream(Tables.getImportedIds(source)).forEach(id -> rows.add(List.of(id, source, id)));
        }
        return rows;
    }

    /** An imported row has no offset, and any bucket. */
    private static List<List<Long>> listActualRows(Read read) {
        return read.result().rows().stream()
                .map(row -> row.get(Tables.SOURCE) == 0 ? row : row.subList(0, 3))
                .toList();
    }

    private static List<List<Long>> computeTotals(List<List<Long>> rows) {
        return rows.stream()
                .collect(Collectors.groupingBy(
                        row -> row.get(Tables.SOURCE), Collectors.summarizingLong(row -> row.get(Tables.AMOUNT))))
                .entrySet()
                .stream()
                .map(total -> List.of(
                        total.getKey(),
                        total.getValue().getCount(),
                        total.getValue().getSum()))
                .toList();
    }

    /** An imported row has no time. */
    private static boolean selectsImports(Read read) {
        return read.query().table().equals(Tables.EVENTS) && read.query().startTime() == null;
    }

    /** Returns the numbers of the imported files in a result. */
    private static Set<Long> findSources(Read read) {
        int column = read.query().isAggregate() ? 0 : Tables.SOURCE;
        Set<Long> sources = new HashSet<>();
        for (List<Long> row : read.result().rows()) {
            if (row.get(column) != 0) {
                sources.add(row.get(column));
            }
        }
        return sources;
    }

    private static Set<Long> collectAmounts(Stream<List<Long>> rows) {
        return rows.map(row -> row.get(Tables.AMOUNT)).collect(Collectors.toSet());
    }

    private static LongStream listCounters(Read read) {
        return read.query().table().equals(Tables.COUNTERS) && !read.query().isAggregate()
                ? read.result().rows().stream().mapToLong(row -> -row.get(Tables.AMOUNT))
                : LongStream.empty();
    }

    private long countIncrements(Predicate<Write> condition) {
        return history.writes.stream()
                .filter(write -> write.kind() == Kind.INCREMENT && condition.test(write))
                .count();
    }

    private static boolean isAtOrAfter(SimulatedGateway.QueryResult later, SimulatedGateway.QueryResult earlier) {
        List<Long> positions = later.cut().positions();
        for (int shard = 0; shard < positions.size(); shard++) {
            if (positions.get(shard) < earlier.cut().positions().get(shard)) {
                return false;
            }
        }
        return later.catalog().getContentVersion() >= earlier.catalog().getContentVersion();
    }

    private void runChecker(String name, Runnable checker) {
        promise = name;
        checker.run();
    }

    private void require(boolean condition, String format, @Nullable Object... arguments) {
        if (!condition) {
            firstViolations.computeIfAbsent(promise, _ -> format.formatted(arguments));
        }
    }
}
