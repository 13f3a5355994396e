package com.sonmar.metadata.zookeeper;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;

/**
 * One stored catalog version.
 *
 * @param commitId lets the writer recognize its change after a lost reply
 */
record CatalogChange(long commitId, long contentVersion, CatalogEdit edit) {
    /** Every node keeps all retained versions, so those of one table share its definition, or else its columns. */
    private static final Interner<TableDefinition> DEFINITIONS = Interners.newWeakInterner();

    private static final Interner<Column> COLUMNS = Interners.newWeakInterner();

    CatalogChange {
        if (edit.entry() instanceof TableEntry entry) {
            TableDefinition definition = entry.definition()
                    .withColumns(entry.definition().columns().stream()
                            .map(COLUMNS::intern)
                            .toList());
            edit = new CatalogEdit(edit.id(), entry.withDefinition(DEFINITIONS.intern(definition)), edit.object());
        }
    }
}
