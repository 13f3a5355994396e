package com.sonmar.ingest.mutation;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.append.CommitRequests;
import com.sonmar.ingest.append.Part;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.TableKeys;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.metadata.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes that other sessions have made to the keys of a reload since its TRUNCATE. They follow the reload, although they precede
 * its rows in the log, so its commit writes them again after those.
 */
public final class LaterWrites implements TableChanges {
    /** Moves a table's {@link #createReadMarker} to an ID that no table has. */
    private static final long READ_MARKER_FLAG = 1L << 61;

    private final EvaluationServices services;
    private final BufferedRows loadedRows;
    private final WriteMemoryPool.Reservation memory;
    private final TableKeys loadedKeys;
    private final long truncateVersion;
    private List<Long> readPositions;
    private List<Part> parts = List.of();
    private @Nullable KeyHashIndex loadedKeyIndex;

    /**
     * The point of a TRUNCATE in the log.
     *
     * @param positions a cut before the barrier of {@code contentVersion}; the entries between the two are truncated
     */
    public record Boundary(List<Long> positions, long contentVersion) {}

    LaterWrites(
            EvaluationServices services,
            BufferedRows loadedRows,
            Boundary boundary,
            WriteMemoryPool.Reservation memory) {
        this.services = services;
        this.loadedRows = loadedRows;
        this.memory = memory;
        readPositions = boundary.positions();
        truncateVersion = boundary.contentVersion();
        loadedKeys = CommitRequests.collectKeys(loadedRows.getTable().id(), loadedRows.listParts());
    }

    /** Returns what a commit writes if its changes of a table depend on that table's rows. It has no key, so such commits do not queue for it. */
    public static TableKeys createReadMarker(long tableId) {
        return new TableKeys(tableId | READ_MARKER_FLAG, new long[0]);
    }

    /** Returns the condition that no change of a table since {@code positions} has depended on its rows. Only then can all follow a TRUNCATE. */
    public static CommitCondition requireNoReadMarker(long tableId, List<Long> positions) {
        return new CommitCondition(TableKeys.ofAllRows(tableId | READ_MARKER_FLAG), positions);
    }

    @Override
    public List<Part> getParts() {
        return parts;
    }

    @Override
    public CommitCondition createCondition() {
        return new CommitCondition(loadedKeys, readPositions);
    }

    @Override
    public void checkDefinition(Catalog catalog) {
        // The reload's DDL fails if another session has altered the table.
    }

    @Override
    public boolean needsReplay(Catalog catalog) {
        return false;
    }

    /** A key that only shares its hash with a loaded one gets all of its changes again, which leaves it as it is. */
    @Override
    public void replayChanges(PinnedCut freshCut) {
        if (loadedKeyIndex == null) {
            loadedKeyIndex = new KeyHashIndex(loadedRows.getWrites(), memory);
        }
        KeyHashIndex index = loadedKeyIndex;
        TableDefinition table = loadedRows.getTable();
        List<Part> newParts = new ArrayList<>(parts);
        new LoggedKeyReader(services.log(), table)
                .readEntries(readPositions, freshCut.getCut().positions(), (shard, entry) -> {
                    if (entry.catalogVersion() < truncateVersion) {
                        return;
                    }
                    RowChanges changes = RowChanges.decode(table, entry.payload());
                    long[] hashes = BucketRouter.getKeyHashes(table, changes.rows());
                    int[] rows = IntStream.range(0, hashes.length)
                            .filter(row -> !index.findWriteIndexes(hashes[row]).isEmpty())
                            .toArray();
                    if (rows.length > 0) {
                        Part part = Part.Unencoded.create(table, shard, changes.select(rows, rows.length));
                        memory.reserve(part.getSizeInBytes());
                        newParts.add(part);
                    }
                });
        parts = newParts;
        readPositions = freshCut.getCut().positions();
    }
}
