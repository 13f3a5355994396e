package com.sonmar.simulation.system;

import static com.sonmar.simulation.system.TransactionWorkload.ACCOUNTS;
import static com.sonmar.simulation.system.TransactionWorkload.DRAINED;
import static com.sonmar.simulation.system.TransactionWorkload.QUEUED;
import static com.sonmar.simulation.system.TransactionWorkload.RELOADS;
import static com.sonmar.simulation.system.TransactionWorkload.TRANSFERS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sonmar.simulation.system.SystemHistory.Audit;
import com.sonmar.simulation.system.SystemHistory.Kind;
import com.sonmar.simulation.system.SystemHistory.Outcome;
import com.sonmar.simulation.system.SystemHistory.Write;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks that every audit and every snapshot has each transaction of {@link TransactionWorkload} whole or not at all. */
final class AtomicityChecker {
    /** Returns the index of a row's table in {@link TransactionWorkload#NAMES}, its ID and its amount. */
    static final String AUDIT_SQL = TransactionWorkload.NAMES.stream()
            .map(table ->
                    "SELECT %d::bigint, id, amount FROM %s".formatted(TransactionWorkload.NAMES.indexOf(table), table))
            .collect(Collectors.joining(" UNION ALL "));

    private final SystemHistory history;
    private final ObservedLog log;
    private final List<String> violations = new ArrayList<>();

    private record Row(long id, long amount) {}

    AtomicityChecker(SystemHistory history, ObservedLog log) {
        this.history = history;
        this.log = log;
    }

    List<String> findViolations() {
        for (Audit audit : history.audits) {
            Map<Long, Long> transferSums = sumAmounts(listRows(audit, TRANSFERS));
            listRows(audit, ACCOUNTS)
                    .forEach(account -> require(
                            account.amount() == transferSums.getOrDefault(account.id(), 0L),
                            "%s has %s, but the transfers sum to %s".formatted(audit, account, transferSums)));
            checkTwoRowsForEachWrite(audit, TRANSFERS, listRows(audit, TRANSFERS));
            checkTwoRowsForEachWrite(audit, QUEUED, Stream.concat(listRows(audit, QUEUED), listRows(audit, DRAINED)));
            checkReload(audit);
            checkSnapshots(audit);
        }
        return violations;
    }

    private void checkTwoRowsForEachWrite(Audit audit, String table, Stream<Row> rows) {
        Multiset<Long> amounts =
                rows.map(row -> Math.abs(row.amount())).collect(Collectors.toCollection(HashMultiset::create));
        for (Write write : history.listWrites(Kind.TRANSACTION, table)) {
            int rowCount = amounts.count(write.values().getFirst());
            boolean isAllowed = rowCount == 0
                    ? !write.isAcknowledgedBefore(audit.startNanos())
                    : rowCount == 2 && write.outcome() != Outcome.REFUSED;
            require(isAllowed, "%s has %d rows of %s".formatted(audit, rowCount, write));
        }
    }

    private void checkReload(Audit audit) {
        List<Long> amounts = listRows(audit, RELOADS).map(Row::amount).toList();
        boolean isWhole = amounts.size() == TransactionWorkload.RELOAD_ROW_COUNT
                && amounts.stream().distinct().count() == 1;
        require(isWhole, "%s has the reloaded amounts %s".formatted(audit, amounts));
        if (!isWhole) {
            return;
        }
        List<Write> reloads = history.listWrites(Kind.TRANSACTION, RELOADS);
        Write visible = reloads.stream()
                .filter(reload -> reload.values().contains(amounts.getFirst()))
                .findFirst()
                .orElse(null);
        require(visible == null || visible.outcome() != Outcome.REFUSED, "%s has %s".formatted(audit, visible));
        for (Write reload : reloads) {
            // A reload with an unknown outcome may commit after its client has stopped waiting.
            boolean isReplaced = visible == null || visible.isAcknowledgedBefore(reload.startNanos());
            require(
                    !isReplaced || !reload.isAcknowledgedBefore(audit.startNanos()),
                    "%s has %s after %s".formatted(audit, visible, reload));
        }
    }

    private void checkSnapshots(Audit audit) {
        audit.snapshotPositionsByTable().forEach((table, positions) -> {
            List<ObservedLog.Change> changes =
                    log.listChanges(audit.result().catalog().getTable(table).definition(), new Cut(0, positions, 0));
            long sum = changes.stream()
                    .mapToLong(change -> change.values().get(Tables.AMOUNT))
                    .sum();
            boolean isWhole = table.equals(RELOADS) ? changes.size() == TransactionWorkload.RELOAD_ROW_COUNT : sum == 0;
            require(isWhole, "the snapshot of %s at %s has the changes %s".formatted(table, positions, changes));
        });
    }

    private static Stream<Row> listRows(Audit audit, String table) {
        return audit.result().rows().stream()
                .filter(row -> row.getFirst() == TransactionWorkload.NAMES.indexOf(table))
                .map(row -> new Row(row.get(1), row.get(2)));
    }

    private static Map<Long, Long> sumAmounts(Stream<Row> rows) {
        return rows.collect(Collectors.groupingBy(Row::id, Collectors.summingLong(Row::amount)));
    }

    private void require(boolean condition, String violation) {
        if (!condition) {
            violations.add(violation);
        }
    }
}
