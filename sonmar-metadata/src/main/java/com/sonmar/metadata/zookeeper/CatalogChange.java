package com.sonmar.metadata.zookeeper;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.MapMaker;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.schema.CatalogObject;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;
import java.util.Map;

/**
 * One stored catalog version.
 *
 * @param commitId lets the writer recognize its change after a lost reply
 */
record CatalogChange(long commitId, long contentVersion, CatalogEdit edit) {
    /** A reader may hold this many times the limit of the retained bytes as decoded definitions. */
    static final int DECODED_BYTES_PER_RETAINED_BYTE = 2;

    /** The heap of a ZooKeeper node besides its value. */
    private static final int ZNODE_BYTES = 400;

    /** By identity, for each change that was encoded or decoded. A component of the record would be stored. */
    private static final Map<CatalogChange, Integer> RETAINED_BYTES =
            new MapMaker().weakKeys().makeMap();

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

    static CatalogChange decode(byte[] data) {
        CatalogChange change = Znodes.decode(data, CatalogChange.class);
        change.recordRetainedBytes(data.length);
        return change;
    }

    byte[] encode() {
        byte[] data = Znodes.encodeCompressed(this);
        recordRetainedBytes(data.length);
        return data;
    }

    /** Returns what this version counts toward the {@link CatalogQuota}. */
    int getRetainedBytes() {
        Integer retainedBytes = RETAINED_BYTES.get(this);
        return retainedBytes != null ? retainedBytes : recordRetainedBytes(Znodes.encodeCompressed(this).length);
    }

    /** Versions share no text of a view or comment, however well it compresses. */
    boolean hasUnsharedObject() {
        return edit.object() != null && !(edit.object() instanceof CatalogObject.IdleTables);
    }

    private int recordRetainedBytes(int storedBytes) {
        int decodedBytes = hasUnsharedObject() ? MessageCodec.encode(this).length : 0;
        int retainedBytes = ZNODE_BYTES + Math.max(storedBytes, decodedBytes / DECODED_BYTES_PER_RETAINED_BYTE);
        RETAINED_BYTES.put(this, retainedBytes);
        return retainedBytes;
    }
}
