package com.sonmar.kafka;

import com.sonmar.common.schema.CatalogObject.KafkaSource;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.metadata.Catalog;

/** What determines the rows of a batch besides its records.  */
record BatchLayout(TableDefinition table, TableDefinition errorTable, boolean ignoresUnknownFields) {
    private static final int FIXED_VALUE_BYTES = 9;

    static BatchLayout create(Catalog catalog, KafkaSource source) {
        return new BatchLayout(
                catalog.getTable(source.tableId()).definition(),
                catalog.getTable(source.errorTableId()).definition(),
                new SourceOptions(source.options()).ignoresUnknownFields());
    }

    /** Returns the size of a decoded row whose values are all NULL. */
    int getFixedRowBytes() {
        return FIXED_VALUE_BYTES * (table.columns().size() + 1);
    }
}
