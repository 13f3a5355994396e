package com.sonmar.kafka;

import com.sonmar.common.schema.CatalogObject.KafkaSource;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.metadata.Catalog;
import java.util.ArrayList;
import java.util.List;

/** What determines the rows of a batch besides its records. Every attempt of a batch uses the same layout. */
record BatchLayout(TableDefinition table, TableDefinition errorTable, boolean ignoresUnknownFields) {
    private static final int FIXED_VALUE_BYTES = 9;

    static BatchLayout create(Catalog catalog, KafkaSource source) {
        return new BatchLayout(
                catalog.getTable(source.tableId()).definition(),
                catalog.getTable(source.errorTableId()).definition(),
                new SourceOptions(source.options()).ignoresUnknownFields());
    }

    /**
     * Returns this layout with the columns of {@code earlier} as its bucket key, since each record of a batch must keep its shard. A key
     * column whose name now denotes another column gets no field.
     */
    BatchLayout withBucketKeyOf(TableDefinition earlier) {
        List<Column> replacedColumns = earlier.listReplacedColumns(table);
        List<Column> columns = new ArrayList<>(table.columns());
        for (int index = 0; index < table.bucketKey().size(); index++) {
            Column key = earlier.columns().get(earlier.bucketKey().get(index));
            columns.set(
                    table.bucketKey().get(index),
                    replacedColumns.contains(key) ? key.withName(key.name() + " (replaced)") : key);
        }
        return new BatchLayout(table.withColumns(columns), errorTable, ignoresUnknownFields);
    }

    /** Returns the size of a decoded row whose values are all NULL. */
    int getFixedRowBytes() {
        return FIXED_VALUE_BYTES * (table.columns().size() + 1);
    }
}
