package com.sonmar.metadata;

import com.google.common.collect.Streams;
import com.sonmar.common.schema.CatalogObject.IdleGroup;
import com.sonmar.common.schema.DeletedKeys;
import com.sonmar.common.schema.TableDefinition;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table in one catalog version.
 *
 * @param startPositions a lower bound of the archive's coverage of each shard: a cut round from before CREATE TABLE or TRUNCATE, or
 *     the positions up to which the table was last found idle
 * @param archive null until the first commit
 */
public record TableEntry(
        TableDefinition definition,
        List<Long> startPositions,
        @Nullable ArchivePointer archive,
        boolean tieringPaused) {
    public TableEntry {
        definition = DeletedKeys.upgradeDefinition(definition);
    }

    public TableEntry withArchive(ArchivePointer newArchive) {
        return new TableEntry(definition, startPositions, newArchive, tieringPaused);
    }

    public TableEntry withDefinition(TableDefinition newDefinition) {
        return new TableEntry(newDefinition, startPositions, archive, tieringPaused);
    }

    /** Returns the ID of the snapshot, or 0 before the first commit. */
    public long getSnapshotId() {
        return archive == null ? 0 : archive.snapshotId();
    }

    /** Returns the group that has this table with its current snapshot. */
    public Optional<IdleGroup> findIdleGroup(List<IdleGroup> groups) {
        return groups.stream()
                .filter(group -> Objects.equals(group.snapshotIds().get(definition.id()), getSnapshotId()))
                .findFirst();
    }

    /** Returns, for each shard, the maximum of {@code positions} and {@link #startPositions}. */
    public List<Long> clampPositions(List<Long> positions) {
        return IntStream.range(0, positions.size()).allMatch(shard -> positions.get(shard) >= startPositions.get(shard))
                ? positions
                : Streams.zip(positions.stream(), startPositions.stream(), Long::max)
                        .toList();
    }

    /** Returns this entry with the positions of its group among {@code groups}, if it has one. */
    public TableEntry withIdlePositions(List<IdleGroup> groups) {
        return findIdleGroup(groups)
                .filter(group -> !group.positions().equals(startPositions))
                .map(group -> new TableEntry(definition, clampPositions(group.positions()), archive, tieringPaused))
                .orElse(this);
    }

    public TableEntry withTieringPaused(boolean paused) {
        return new TableEntry(definition, startPositions, archive, paused);
    }
}
