package com.sonmar.benchmark.chaos.check;

import com.sonmar.benchmark.chaos.history.History;
import com.sonmar.benchmark.chaos.history.Row;
import com.sonmar.benchmark.chaos.history.StoredRow;
import com.sonmar.benchmark.chaos.history.Table;
import com.sonmar.benchmark.chaos.history.Write;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Every stored row was sent with exactly its values, by a write that was not refused. */
final class RefusedWriteChecker implements Checker {
    @Override
    public void checkHistory(History history, Consumer<String> violations) {
        Map<Long, Write> writes = history.indexWrites();
        for (Table table : List.of(Table.EVENTS, Table.ORDERS)) {
            Set<Row> allowedRows = history.streamWrites(table)
                    .filter(write -> write.isPossiblyApplied() && write.effect() != Write.Effect.DELETE)
                    .flatMap(write -> write.rows().stream())
                    .collect(Collectors.toSet());
            for (StoredRow stored : history.listObservedRows(table)) {
                if (!allowedRows.contains(stored.row())) {
                    violations.accept("%s has %s, which names %s"
                            .formatted(table, stored, writes.get(stored.row().writeId())));
                }
            }
        }
    }
}
