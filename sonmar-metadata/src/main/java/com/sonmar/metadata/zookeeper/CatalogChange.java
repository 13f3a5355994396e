package com.sonmar.metadata.zookeeper;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;

/**
 * One stored catalog version.
 *
 * @param commitId lets the writer recognize its change after a lost reply
 */
record CatalogChange(long commitId, long contentVersion, CatalogEdit edit) {
    /** Every node keeps all retained versions, so those of one table share its definition. */
    private static final Interner<TableDefinition> DEFINITIONS = Interners.newWeakInterner();

    CatalogChange {
        if (edit.entry() instanceof TableEntry entry) {
            edit = new CatalogEdit(
                    edit.id(), entry.withDefinition(DEFINITIONS.intern(entry.definition())), edit.object());
        }
    }
}
