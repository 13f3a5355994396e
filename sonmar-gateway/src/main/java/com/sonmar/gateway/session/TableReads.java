package com.sonmar.gateway.session;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.gateway.schema.TableRead;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.metadata.Catalog;
import com.sonmar.union.Cut;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/**
 * What a transaction or message has read, by table name and ID. It outlasts a message's write groups and DDL. A query counts like a
 * write, since the client may have copied its rows.
 */
final class TableReads {
    private final Map<Long, TableRead> readsByTableId = new HashMap<>();
    private final Map<String, Long> tableIdsByName = new HashMap<>();

    /** By table ID, the columns whose values a query or a write has used. */
    private final SetMultimap<Long, Integer> usedColumnIds = HashMultimap.create();

    /** By the ID of each written table, the rows that committed write groups have appended since the message last truncated it. */
    private final Map<Long, Long> appendedRowCounts = new HashMap<>();

    /** The tables that a retried write has read as its sources. */
    private final Set<Long> retriedSourceIds = new HashSet<>();

    /** The sources of earlier attempts that the current {@link WriteTransaction} does not know, and thus does not protect. */
    private final Set<Long> unprotectedTableIds = new HashSet<>();

    void recordQuery(PlanNode.Scan scan, Cut cut) {
        recordScan(
                scan,
                new TableRead(
                        cut, false, false, -getAppendedRowCount(scan.table().id())));
    }

    /** Call it after {@code command} is added to {@code writes}. */
    void recordWrite(WriteTransaction writes, WriteCommand command) {
        long targetId = command.table().id();
        appendedRowCounts.putIfAbsent(targetId, 0L);
        OptionalLong storedRowCount = writes.findRetriedRowCount();
        for (PlanNode.Scan scan : command.listUsedColumns()) {
            if (storedRowCount.isEmpty()) {
                recordQuery(scan, writes.getLastReadCut());
            } else {
                long rowCountOffset = scan.table().id() == targetId ? storedRowCount.getAsLong() : 0;
                recordScan(scan, new TableRead(writes.getLastReadCut(), true, false, rowCountOffset));
            }
        }
        if (storedRowCount.isPresent()) {
            command.listSourceTables().forEach(source -> retriedSourceIds.add(source.id()));
        }
    }

    /** Records that a write has stored the rows of {@code sources} at another attempt's {@code firstCut}, whichever cut it has read. */
    void recordRetriedSources(List<TableDefinition> sources, Cut firstCut) {
        for (TableDefinition source : sources) {
            recordScan(new PlanNode.Scan(source, List.of()), new TableRead(firstCut, true, false, 0));
            retriedSourceIds.add(source.id());
        }
    }

    /** Call it after {@code writes} is committed. */
    void recordCommit(WriteTransaction writes) {
        appendedRowCounts.replaceAll((tableId, rowCount) -> rowCount + writes.getAppendedRowCount(tableId));
        unprotectedTableIds.addAll(retriedSourceIds);
        findReads(writes::hasSkippedReader).forEach((tableId, read) -> markUncopied(tableId, read.cut(), true));
    }

    /** Records the tables of {@code catalog} that have taken the name of a table that was read. */
    void recordReplacedTables(Catalog catalog) {
        tableIdsByName.forEach((name, readTableId) -> catalog.findTable(name).ifPresent(entry -> {
            TableDefinition table = entry.definition();
            if (table.id() != readTableId && readsByTableId.get(readTableId) instanceof TableRead read) {
                markUncopied(table.id(), read.cut(), read.isRetried());
                table.columns().forEach(column -> usedColumnIds.put(table.id(), column.id()));
            }
        }));
    }

    /** Records the session's own DDL, which has changed {@code previous} to {@code next}. A read follows its table's new name. */
    void recordSchemaChange(Catalog previous, Catalog next) {
        recordReplacedTables(previous);
        tableIdsByName.keySet().removeIf(name -> !findTableId(previous, name).equals(findTableId(next, name)));
        for (long tableId : readsByTableId.keySet()) {
            next.findTable(tableId)
                    .ifPresent(entry ->
                            tableIdsByName.putIfAbsent(entry.definition().name(), tableId));
        }
    }

    Map<String, Long> copyNames() {
        return Map.copyOf(tableIdsByName);
    }

    /** Returns to a result of {@link #copyNames}, after the DDL since then is rolled back. */
    void restoreNames(Map<String, Long> names) {
        tableIdsByName.clear();
        tableIdsByName.putAll(names);
    }

    /** Returns the reads of the tables whose ID {@code isSelected} accepts. */
    Map<Long, TableRead> findReads(LongPredicate isSelected) {
        Map<Long, TableRead> reads = new TreeMap<>(readsByTableId);
        reads.keySet().removeIf(tableId -> !isSelected.test(tableId));
        return reads;
    }

    Set<Integer> getUsedColumnIds(long tableId) {
        return usedColumnIds.get(tableId);
    }

    long getAppendedRowCount(long tableId) {
        return appendedRowCounts.getOrDefault(tableId, 0L);
    }

    boolean hasWrites() {
        return !appendedRowCounts.isEmpty();
    }

    boolean hasAppendedRows() {
        return appendedRowCounts.values().stream().anyMatch(rowCount -> rowCount > 0);
    }

    boolean isUnprotected(long tableId) {
        return unprotectedTableIds.contains(tableId);
    }

    /** Removes all that is recorded for the tables whose ID {@code isSelected} accepts. */
    void removeTables(LongPredicate isSelected) {
        readsByTableId.keySet().removeIf(isSelected::test);
        tableIdsByName.values().removeIf(isSelected::test);
        usedColumnIds.keySet().removeIf(isSelected::test);
        appendedRowCounts.keySet().removeIf(isSelected::test);
        retriedSourceIds.removeIf(isSelected::test);
        unprotectedTableIds.removeIf(isSelected::test);
    }

    private void recordScan(PlanNode.Scan scan, TableRead read) {
        TableDefinition table = scan.table();
        readsByTableId.merge(
                table.id(), read, (first, second) -> isEarlier(second.cut(), first.cut()) ? second : first);
        tableIdsByName.putIfAbsent(table.name(), table.id());
        if (read.isRetried()) {
            // The first attempt's table precedes one that this attempt has read under the same name.
            tableIdsByName.put(table.name(), table.id());
        }
        scan.columns().stream()
                .filter(column -> column >= 0)
                .forEach(column -> usedColumnIds.put(
                        table.id(), table.columns().get(column).id()));
    }

    private void markUncopied(long tableId, Cut cut, boolean isRetried) {
        readsByTableId.put(tableId, new TableRead(cut, isRetried, true, 0));
        if (isRetried) {
            unprotectedTableIds.add(tableId);
        }
    }

    private static Optional<Long> findTableId(Catalog catalog, String name) {
        return catalog.findTable(name).map(entry -> entry.definition().id());
    }

    static boolean isEarlier(Cut first, Cut second) {
        return first.catalogVersion() < second.catalogVersion()
                || Streams.zip(first.positions().stream(), second.positions().stream(), Long::compare)
                        .anyMatch(order -> order < 0);
    }
}
