package com.sonmar.incremental.request;

import com.google.common.math.LongMath;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ContentVersion;
import com.sonmar.common.codec.Interned;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.time.TimeRanges;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.metadata.TableEntry;
import java.util.List;
import java.util.stream.IntStream;

/** One table at a cut. It carries what the cache needs of the snapshot, so that a hit never waits for the object store. */
public record TableCut(
        @Interned TableEntry entry,
        long catalogVersion,
        @Interned ContentVersion content,
        Positions positions) {
    public static TableCut create(Archive archive, TableEntry entry, long catalogVersion, Positions positions) {
        return new TableCut(entry, catalogVersion, archive.loadSnapshot(entry).getContentVersion(), positions);
    }

    public TableDefinition getDefinition() {
        return entry.definition();
    }

    public TableKey createKey() {
        return TableKey.of(entry.definition(), content.id());
    }

    /** Returns the times at which the rows of this cut and of {@code other}, of the same table, may differ at equal positions. */
    public TimeRanges findChangedTimes(TableCut other) {
        return content.id() == other.content.id()
                ? TimeRanges.NONE
                : content.findChangesSince(other.content)
                        .or(() -> other.content.findChangesSince(content))
                        .map(changes -> changes.stream()
                                .map(change ->
                                        TimeRanges.of(change.minTime(), LongMath.saturatedAdd(change.maxTime(), 1)))
                                .reduce(TimeRanges.NONE, TimeRanges::unite))
                        .orElse(TimeRanges.ALL);
    }

    /** Returns whether only imports and removals of expired rows distinguish this cut's key from that of {@code later}. */
    public boolean isPredecessorOf(TableCut later) {
        return catalogVersion < later.catalogVersion
                && createKey().withoutContent().equals(later.createKey().withoutContent());
    }

    /** Like {@link #isPredecessorOf}, also across changes of the columns outside the {@link TableIdentity}. */
    public boolean precedesCut(TableCut later) {
        return catalogVersion < later.catalogVersion
                && TableIdentity.of(getDefinition()).equals(TableIdentity.of(later.getDefinition()));
    }

    public TableCut withPositions(Positions newPositions) {
        return new TableCut(entry, catalogVersion, content, newPositions);
    }

    /** Returns the shards that hold a bucket of the table. */
    public List<Integer> listShards() {
        return IntStream.range(0, BucketRouter.getUsedShardCount(entry.definition(), positions.values().length))
                .boxed()
                .toList();
    }
}
