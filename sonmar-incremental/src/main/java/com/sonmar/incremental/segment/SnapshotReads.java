package com.sonmar.incremental.segment;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.incremental.request.TableCut;
import java.util.function.Function;

/** A store pins no snapshot, and a read that waits for a long tail can outlast the retention of the one that it started with. */
final class SnapshotReads {
    private SnapshotReads() {}

    /** Applies {@code read} to the cut of {@code source}, and again to a newer one whenever that snapshot has expired meanwhile. */
    static <T> T runRead(StoreSource source, Function<TableCut, T> read) {
        while (true) {
            TableCut attempted = source.getCut();
            try {
                return read.apply(attempted);
            } catch (SonmarException e) {
                boolean isExpired =
                        e.getState() == SqlState.UNDEFINED_FILE || e.getState() == SqlState.SNAPSHOT_TOO_OLD;
                if (!isExpired || attempted.entry().equals(source.getCut().entry())) {
                    throw e;
                }
            }
        }
    }
}
