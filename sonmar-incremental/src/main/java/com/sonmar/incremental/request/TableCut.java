package com.sonmar.incremental.request;

import com.sonmar.archive.Archive;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.metadata.TableEntry;
import java.util.List;
import java.util.stream.IntStream;

/** One table at a cut. It carries what the cache needs of the snapshot, so that a hit never waits for the object store. */
public record TableCut(TableEntry entry, long catalogVersion, String contentId, Positions positions) {
    public static TableCut create(Archive archive, TableEntry entry, long catalogVersion, Positions positions) {
        return new TableCut(
                entry,
                catalogVersion,
                archive.loadSnapshot(entry).findLedgerLocation().orElse(""),
                positions);
    }

    public TableDefinition getDefinition() {
        return entry.definition();
    }

    public TableKey createKey() {
        return TableKey.of(entry.definition(), contentId);
    }

    public TableCut withPositions(Positions newPositions) {
        return new TableCut(entry, catalogVersion, contentId, newPositions);
    }

    /** Returns the shards that hold a bucket of the table. */
    public List<Integer> listShards() {
        return IntStream.range(0, BucketRouter.getUsedShardCount(entry.definition(), positions.values().length))
                .boxed()
                .toList();
    }
}
