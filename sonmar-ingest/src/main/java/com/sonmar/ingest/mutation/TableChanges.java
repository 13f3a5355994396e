package com.sonmar.ingest.mutation;

import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.append.Part;
import com.sonmar.log.CommitCondition;
import com.sonmar.metadata.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one commit writes to one table. */
public interface TableChanges {
    /** Returns the parts in order. They change only in {@link #replayChanges}. */
    List<Part> getParts();

    /** Returns the condition under which the parts are valid, or null if they depend on no stored row. */
    @Nullable
    CommitCondition createCondition();

    /** Returns false if the parts would be the same for any stored rows, whatever their condition is. */
    default boolean dependsOnStoredRows() {
        return true;
    }

    /** Throws if another session's DDL up to {@code catalog} has invalidated the parts. */
    void checkDefinition(Catalog catalog);

    /** Returns whether rows may have changed up to {@code catalog} in a way that the condition does not detect. */
    boolean needsReplay(Catalog catalog);

    /** Brings the parts and the condition up to date with {@code freshCut}, or throws SQLSTATE 40001. */
    void replayChanges(PinnedCut freshCut);
}
