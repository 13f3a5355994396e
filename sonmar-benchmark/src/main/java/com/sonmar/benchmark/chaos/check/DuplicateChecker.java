package com.sonmar.benchmark.chaos.check;

import static java.util.Objects.requireNonNull;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Row;
import com.sonmar.benchmark.chaos.history.StoredRow;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.chaos.history.Write;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Each row that was sent is stored once, however often it was retried, and a read has one row for each key. */
final class DuplicateChecker implements Checker {
    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        Map<Long, Write> writes = history.indexWrites();
        for (Table table : List.of(Table.EVENTS, Table.ORDERS)) {
            Map<Row, StoredRow> firstCopies = new HashMap<>();
            for (StoredRow stored : history.listObservedRows(table)) {
                StoredRow first = firstCopies.putIfAbsent(stored.row(), stored);
                if (first != null) {
                    violations.accept("%s repeats %s of %s"
                            .formatted(stored, first, writes.get(stored.row().writeId())));
                }
            }
        }
        history.streamReads(Table.ORDERS).forEach(read -> {
            Set<Long> keys = new HashSet<>();
            for (StoredRow stored : requireNonNull(read.cut().orders())) {
                if (!keys.add(stored.row().id())) {
                    violations.accept(
                            "order %d occurs twice in %s".formatted(stored.row().id(), read));
                }
            }
        });
    }
}
