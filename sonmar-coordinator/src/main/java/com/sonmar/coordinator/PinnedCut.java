package com.sonmar.coordinator;

import com.sonmar.common.error.SqlState;
import com.sonmar.execution.JoinSideCache.TableVersion;
import com.sonmar.metadata.Catalog;
import com.sonmar.union.Cut;
import java.util.Optional;

/** A cut whose files and log stay readable until it is closed. */
public interface PinnedCut extends AutoCloseable {
    Cut getCut();

    /** Returns the catalog version that the cut names or, during a metadata outage, an older one with the same rows. */
    Catalog getCatalog();

    /** Throws SQLSTATE 58000 unless {@link #getCatalog} is the version that the cut names. */
    default void checkExactCatalog() {
        if (getCatalog().getVersion() < getCut().catalogVersion()) {
            throw SqlState.SYSTEM_ERROR.toException(
                    "cannot read catalog version %d because the metadata service is unavailable",
                    getCut().catalogVersion());
        }
    }

    /** Returns the version of a table's rows, which only a fresh cut knows. */
    default Optional<TableVersion> findTableVersion(long tableId) {
        return Optional.empty();
    }

    /** Releases the pin. It is idempotent. */
    @Override
    void close();
}
