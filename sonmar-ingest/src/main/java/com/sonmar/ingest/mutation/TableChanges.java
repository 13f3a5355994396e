package com.sonmar.ingest.mutation;

import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.append.Part;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.TableKeys;
import com.sonmar.metadata.Catalog;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one commit writes to one table. */
public interface TableChanges {
    /** Returns the parts in order. They change only in {@link #replayChanges}. */
    List<Part> getParts();

    /** Returns the condition under which the parts are valid, or null if they depend on no stored row. */
    @Nullable
    CommitCondition createCondition();

    /** Returns the {@linkplain LaterWrites#createReadMarker marker} that the commit writes if it depends on the table's stored rows. */
    default Optional<TableKeys> findReadMarker() {
        return Optional.ofNullable(createCondition())
                .map(condition -> LaterWrites.createReadMarker(condition.keys().tableId()));
    }

    /** Throws if another session's DDL up to {@code catalog} has invalidated the parts. */
    void checkDefinition(Catalog catalog);

    /** Returns whether rows may have changed up to {@code catalog} in a way that the condition does not detect. */
    boolean needsReplay(Catalog catalog);

    /** Brings the parts and the condition up to date with {@code freshCut}, or throws SQLSTATE 40001. */
    void replayChanges(PinnedCut freshCut);
}
