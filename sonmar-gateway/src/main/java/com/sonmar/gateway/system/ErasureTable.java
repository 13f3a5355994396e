package com.sonmar.gateway.system;

import com.sonmar.archive.Archive;
import com.sonmar.archive.erasure.ErasureLog;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import java.time.Instant;
import java.util.List;
import java.util.stream.Gatherers;

/** The system table {@code sonmar.erasures}. */
record ErasureTable(Archive archive, CatalogStore catalogStore) {
    private static final int MAX_CONCURRENT_READS = 16;

    private record Row(TableDefinition table, ErasureLog.Entry entry, List<String> savedCutNames) {}

    SystemTable<?> createTable() {
        return new SystemTable<>("sonmar.erasures", this::readRows)
                .addColumn("table_name", DataType.TEXT, row -> row.table.name())
                .addColumn("erasure_id", DataType.BIGINT, row -> row.entry.sequenceNumber())
                .addColumn("user_name", DataType.TEXT, row -> row.entry.userName())
                .addColumn("row_count", DataType.BIGINT, row -> row.entry.rowCount())
                .addColumn("committed_at", DataType.TIMESTAMPTZ, row -> Instant.ofEpochMilli(row.entry.commitMillis()))
                .addColumn(
                        "purged_at",
                        DataType.TIMESTAMPTZ,
                        row -> row.entry.purge() instanceof ErasureLog.Purge purge
                                ? Instant.ofEpochMilli(purge.timeMillis())
                                : null)
                .addColumn(
                        "removed_at",
                        DataType.TIMESTAMPTZ,
                        row -> row.entry.removalMillis() instanceof Long millis ? Instant.ofEpochMilli(millis) : null)
                .addColumn("saved_cuts", DataType.ofArray(DataType.TEXT), Row::savedCutNames);
    }

    private List<Row> readRows(SystemContext context) {
        Catalog catalog = context.getCut().getCatalog();
        return catalog.getTables().stream()
                .filter(table -> !table.definition().isKeyed())
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_READS,
                        table -> archive.loadErasures(table).entries().stream()
                                .map(entry -> new Row(
                                        table.definition(), entry, listSavedCuts(catalog, table.definition(), entry)))
                                .toList()))
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the saved cuts that keep the rows of {@code entry} from being removed. */
    private List<String> listSavedCuts(Catalog catalog, TableDefinition table, ErasureLog.Entry entry) {
        return catalog.getSavedCuts().stream()
                .filter(saved -> entry.removalMillis() == null
                        && catalogStore
                                .getVersion(saved.catalogVersion())
                                .findTable(table.id())
                                .filter(earlier -> earlier.definition().truncateVersion() == table.truncateVersion()
                                        && entry.isReferencedBy(earlier))
                                .isPresent())
                .map(CatalogObject.SavedCut::name)
                .toList();
    }
}
