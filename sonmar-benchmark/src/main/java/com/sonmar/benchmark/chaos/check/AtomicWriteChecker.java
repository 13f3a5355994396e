package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Read;
import com.sonmar.benchmark.chaos.history.StoredRow;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.chaos.history.Write;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A write's events are all stored or all absent, whatever its outcome. Every cut includes all of a write's observed rows or none. */
final class AtomicWriteChecker implements Checker {
    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        for (Table table : List.of(Table.EVENTS, Table.ORDERS)) {
            Map<Long, List<StoredRow>> rowsByWriteId = history.listObservedRows(table).stream()
                    .collect(Collectors.groupingBy(stored -> stored.row().writeId()));
            history.streamWrites(table)
                    .parallel()
                    .filter(write -> rowsByWriteId.containsKey(write.id()))
                    .flatMap(write ->
                            describeViolation(history, write, rowsByWriteId.getOrDefault(write.id(), List.of()))
                                    .stream())
                    .toList()
                    .forEach(violations);
        }
    }

    private static Optional<String> describeViolation(History history, Write write, List<StoredRow> rows) {
        // An order can be replaced before any read has observed it.
        if (write.table() == Table.EVENTS && rows.size() < write.rows().size()) {
            return Optional.of("only %d rows are stored of %s".formatted(rows.size(), write));
        }
        // Other checkers cover the reads before a write's start and after its acknowledgement.
        return history.reads().stream()
                .filter(read -> !read.interval().precedes(write.interval())
                        && !(write.isAcknowledged() && write.interval().precedes(read.interval())))
                .filter(read -> isSplit(write.table(), rows, read))
                .findFirst()
                .map(read -> "only a part of %s is in the cut of %s".formatted(write, read));
    }

    private static boolean isSplit(Table table, List<StoredRow> rows, Read read) {
        long includedCount = rows.stream()
                .filter(stored -> stored.offset() < read.cut().getEndOffset(table, stored.bucket()))
                .count();
        return includedCount > 0 && includedCount < rows.size();
    }
}
