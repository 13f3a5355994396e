package com.sonmar.gateway.system;

import com.sonmar.archive.Archive;
import com.sonmar.archive.summary.Summary;
import com.sonmar.archive.summary.SummaryIndex;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.DeclaredSummary;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;

/** The system table {@code sonmar.summaries}. */
record SummaryTable(Archive archive) {
    private static final int MAX_CONCURRENT_READS = 16;

    /**
     * @param times the covered times before the cut
     * @param mayReadTable whether the user may see the measures, which can have the constants of any reader's query
     */
    private record Row(
            TableDefinition table,
            Summary summary,
            TimeRanges times,
            List<String> viewNames,
            boolean isBackfilling,
            boolean mayReadTable) {}

    SystemTable<?> createTable() {
        DataType names = DataType.ofArray(DataType.TEXT);
        return new SystemTable<>("sonmar.summaries", this::readRows)
                .addColumn("table_name", DataType.TEXT, row -> row.table.name())
                .addColumn("view_names", names, Row::viewNames)
                .addColumn("dimensions", names, row -> row.summary.definition().formatDimensions(row.table))
                .addColumn(
                        "measures",
                        names,
                        row -> row.mayReadTable ? row.summary.definition().formatMeasures(row.table) : null)
                .addColumn(
                        "finest_bucket",
                        DataType.INTERVAL,
                        row -> Duration.of(row.summary.grains().getFirst().bucketMicros(), ChronoUnit.MICROS))
                .addColumn(
                        "covered_from",
                        DataType.TIMESTAMPTZ,
                        row -> row.times.isEmpty()
                                ? null
                                : Instant.EPOCH.plus(row.times.findMinTime(), ChronoUnit.MICROS))
                .addColumn("covered_hours", DataType.BIGINT, row -> row.times.getLength() / SummaryTimes.HOUR)
                .addColumn("backfilling", DataType.BOOLEAN, Row::isBackfilling)
                .addColumn(
                        "cell_count",
                        DataType.BIGINT,
                        row -> row.summary.computeTotals().cellCount())
                .addColumn(
                        "file_count",
                        DataType.BIGINT,
                        row -> row.summary.computeTotals().fileCount())
                .addColumn(
                        "size_bytes",
                        DataType.BIGINT,
                        row -> row.summary.computeTotals().sizeInBytes());
    }

    private List<Row> readRows(SystemContext context) {
        Catalog catalog = context.getCut().getCatalog();
        Permissions permissions = context.getPermissions();
        TimeRanges past =
                TimeRanges.of(TimeRanges.MIN_TIME, context.getCut().getCut().timestampMicros());
        return catalog.getTables().stream()
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_READS,
                        table -> listRows(catalog, table, past, permissions.canReadAll(table.definition()))))
                .flatMap(List::stream)
                .toList();
    }

    /** A materialized view has a row before tiering has created its summary. */
    private List<Row> listRows(Catalog catalog, TableEntry table, TimeRanges past, boolean mayReadTable) {
        SummaryIndex index = archive.loadSummaries(table);
        Map<Summary, List<String>> viewNames = new LinkedHashMap<>();
        index.summaries().forEach(summary -> viewNames.put(summary, new ArrayList<>()));
        Set<Summary> backfilling = new HashSet<>();
        for (CatalogObject.View view : catalog.getViews()) {
            if (view.summary() instanceof DeclaredSummary declaration
                    && declaration.tableId() == table.definition().id()) {
                Summary summary = SummaryTimes.findDeclaredSummary(index, declaration);
                viewNames.computeIfAbsent(summary, _ -> new ArrayList<>()).add(view.name());
                if (table.archive() != null
                        && !SummaryTimes.findMissingTimes(index, summary, declaration)
                                .isEmpty()) {
                    backfilling.add(summary);
                }
            }
        }
        return viewNames.entrySet().stream()
                .filter(entry -> entry.getKey().definition().matchesTable(table.definition()))
                .map(entry -> new Row(
                        table.definition(),
                        entry.getKey(),
                        SummaryTimes.findValidTimes(index, entry.getKey()).intersect(past),
                        entry.getValue(),
                        backfilling.contains(entry.getKey()),
                        mayReadTable))
                .toList();
    }
}
