package com.sonmar.metadata;

import com.sonmar.common.schema.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table in one catalog version.
 *
 * @param startPositions a cut round's position per shard, taken before CREATE TABLE; the archive's coverage until the
 *     first commit
 * @param archive null until the first commit
 */
public record TableEntry(
        TableDefinition definition,
        List<Long> startPositions,
        @Nullable ArchivePointer archive,
        boolean tieringPaused) {
    public TableEntry withArchive(ArchivePointer newArchive) {
        return new TableEntry(definition, startPositions, newArchive, tieringPaused);
    }

    public TableEntry withDefinition(TableDefinition newDefinition) {
        return new TableEntry(newDefinition, startPositions, archive, tieringPaused);
    }

    public TableEntry withTieringPaused(boolean paused) {
        return new TableEntry(definition, startPositions, archive, paused);
    }
}
