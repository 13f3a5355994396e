package com.sonmar.gateway.schema;

import com.sonmar.coordinator.PinnedCut;
import com.sonmar.metadata.TableEntry;
import com.sonmar.union.Cut;
import org.jspecify.annotations.Nullable;

/**
 * The earliest read of a table by a transaction or message.
 *
 * @param isRetried whether an earlier attempt has made the read, which this one does not repeat
 * @param isUncopied whether even the table's rows at {@code cut} were not read, as when it has taken the name of the table that was
 * @param rowCountOffset the rows that an earlier attempt has appended after {@code cut}, minus those that this one has appended before it
 * @param state the table at {@code cut}, for a check after {@code cut} has expired
 */
public record TableRead(
        Cut cut,
        boolean isRetried,
        boolean isUncopied,
        long rowCountOffset,
        @Nullable State state) {
    /** @param logVersion see {@link com.sonmar.log.TableVersions} */
    record State(TableEntry entry, long logVersion) {}

    public TableRead(Cut cut, boolean isRetried, boolean isUncopied, long rowCountOffset) {
        this(cut, isRetried, isUncopied, rowCountOffset, null);
    }

    /** Returns the read that stands for a TRUNCATE or DROP TABLE at {@code cut}. */
    public static TableRead ofRemoval(PinnedCut cut, long tableId, long rowCountOffset) {
        State state = cut.findTableVersion(tableId)
                .map(version -> new State(cut.getCatalog().getTable(tableId), version.logVersion()))
                .orElse(null);
        return new TableRead(cut.getCut(), false, false, rowCountOffset, state);
    }
}
