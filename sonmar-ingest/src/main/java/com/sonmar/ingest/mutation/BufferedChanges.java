package com.sonmar.ingest.mutation;

import com.google.common.collect.Iterables;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.DeletedKeys;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.ingest.append.CommitRequests;
import com.sonmar.ingest.append.Part;
import com.sonmar.ingest.append.PartBuilder;
import com.sonmar.ingest.append.WriteMemoryPool;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.TableKeys;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.metadata.Catalog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The buffered writes to one table, during their commit. The rows of its conditional writes are valid while their keys are
 * unchanged since the earliest of their cuts. After a conflict, small parts lose the rows of the replayed keys. Large ones stay
 * staged, and further parts override those rows.
 */
public final class BufferedChanges implements TableChanges {
    /** With more keys, the log tells which of them have changed. */
    public static final int MAX_REREAD_KEY_COUNT = 1024;

    private static final long MAX_REBUILT_BYTES = 1 << 20;

    private final EvaluationServices services;
    private final BufferedRows rows;
    private final PendingTables pendingTables;
    private final ReplayLimits limits;
    private final WriteMemoryPool.Reservation memory;
    /** The original parts that were computed from stored rows. */
    private final List<Part> dependentParts = new ArrayList<>();

    private List<Part> parts;
    private Set<ReadVersion> readVersions = new HashSet<>();
    private @Nullable KeyReplay replay;

    /** {@code memory} is for the replays, and lasts until the commit ends. */
    public BufferedChanges(
            EvaluationServices services,
            BufferedRows rows,
            PendingTables pendingTables,
            ReplayLimits limits,
            WriteMemoryPool.Reservation memory) {
        this.services = services;
        this.rows = rows;
        this.pendingTables = pendingTables;
        this.limits = limits;
        this.memory = memory;
        boolean isEmptied = pendingTables.emptiedIds().contains(getTableId());
        parts = rows.listParts();
        for (BufferedWrite write : rows.getWrites().values()) {
            if (write instanceof ConditionalWrite conditional
                    && !isEmptied
                    && !write.getParts().isEmpty()) {
                dependentParts.addAll(write.getParts());
                readVersions.add(conditional.readVersion());
            }
        }
    }

    public String getTableName() {
        return rows.getTable().name();
    }

    public long getTableId() {
        return rows.getTable().id();
    }

    /**
     * Returns these changes, and those of the table's {@link DeletedKeys} if it has a version column.
     *
     * @param boundary if not null, that of a TRUNCATE that keeps the table's {@link LaterWrites}
     */
    public List<TableChanges> listTableChanges(LaterWrites.@Nullable Boundary boundary) {
        if (boundary != null && !parts.isEmpty()) {
            return List.of(this, new LaterWrites(services, rows, boundary, memory));
        }
        return rows.getTable().isVersioned()
                ? List.of(this, new DeletedKeyChanges(services, this, rows, memory))
                : List.of(this);
    }

    public boolean isConditional() {
        return !dependentParts.isEmpty();
    }

    /** Returns, by write index, how the replays have changed the row counts. */
    public Map<Integer, Long> getRowCountChanges() {
        return replay == null ? Map.of() : replay.getRowCountChanges();
    }

    @Override
    public List<Part> getParts() {
        return parts;
    }

    @Override
    public @Nullable CommitCondition createCondition() {
        return dependentParts.isEmpty()
                ? null
                : new CommitCondition(CommitRequests.collectKeys(getTableId(), dependentParts), getReadPositions());
    }

    @Override
    public Optional<TableKeys> findReadMarker() {
        return findReadingWrite().map(_ -> LaterWrites.createReadMarker(getTableId()));
    }

    /** A statement that has changed no row counts too, since the rows that it read decided that. */
    private Optional<ConditionalWrite> findReadingWrite() {
        return rows.getConditionalWrites().values().stream()
                .filter(write -> write.statement().dependsOnStoredRows()
                        && !pendingTables.emptiedIds().contains(getTableId()))
                .findFirst();
    }

    /** Returns whether a part that was planned for {@code table} has a row that is not NULL at the index {@code column}. */
    private boolean hasValue(TableDefinition table, int column) {
        return parts.stream()
                .filter(part -> part.table().equals(table))
                .map(part -> part.getChanges().rows().getColumn(column))
                .anyMatch(values -> !IntStream.range(0, values.size()).allMatch(values::isNull));
    }

    @Override
    public void checkDefinition(Catalog catalog) {
        if (!pendingTables.contains(getTableId())) {
            rows.listErasingWrites()
                    .forEach(write -> DefinitionCheck.checkNames(catalog, write.getTable(), _ -> false));
            TableDefinition checked = null;
            for (Part part : Iterables.concat(parts, dependentParts)) {
                if (!part.table().equals(checked)) {
                    TableDefinition table = part.table();
                    // In a row that was computed from a stored one, a NULL may replace a value.
                    DefinitionCheck.checkNames(
                            catalog, table, column -> !dependentParts.isEmpty() || hasValue(table, column));
                    checked = table;
                }
            }
        }
        if (!dependentParts.isEmpty()) {
            DefinitionCheck.checkNotTruncated(catalog, dependentParts.getFirst().table());
        } else if (!parts.isEmpty() && !pendingTables.contains(getTableId())) {
            findReadingWrite().ifPresent(write -> DefinitionCheck.checkNotTruncated(catalog, write.getTable()));
        }
    }

    @Override
    public boolean needsReplay(Catalog catalog) {
        return !readVersions.stream()
                .allMatch(version -> version.hasSameArchive(catalog, rows.getTable(), services.archive()));
    }

    @Override
    public void replayChanges(PinnedCut freshCut) {
        if (dependentParts.isEmpty()) {
            return;
        }
        if (replay == null) {
            replay = new KeyReplay(rows, pendingTables, limits, memory);
        }
        ReplayRound round = new ReplayRound(replay, freshCut);
        boolean isLarge = Part.countKeys(dependentParts) > MAX_REREAD_KEY_COUNT;
        if (!isLarge || needsReplay(freshCut.getCatalog()) || !round.tryAddLoggedKeys()) {
            round.addAllKeys(isLarge);
        }
        parts = round.finishParts();
        readVersions = Set.of(ReadVersion.of(freshCut, rows.getTable()));
    }

    /** Cuts are totally ordered, so the one with the lowest sum is the earliest. */
    private List<Long> getReadPositions() {
        return readVersions.stream()
                .map(ReadVersion::positions)
                .min(Comparator.comparingLong(positions ->
                        positions.stream().mapToLong(Long::longValue).sum()))
                .orElseThrow();
    }

    /** One replay at one fresh cut, in batches of keys. */
    private final class ReplayRound {
        private final KeyReplay keyReplay;
        private final PinnedCut freshCut;
        private final TableDefinition table;
        private final boolean rebuildsParts = Part.areUnencoded(parts, MAX_REBUILT_BYTES);
        private final Map<RowKey, PendingKey> batchKeys = new LinkedHashMap<>();
        private final Set<RowKey> removedKeys = new HashSet<>();
        private final PartBuilder overridingParts;
        private final SizePartitioner<KeyChange> overridingRows;
        private boolean expectsFewChanges;

        ReplayRound(KeyReplay keyReplay, PinnedCut freshCut) {
            this.keyReplay = keyReplay;
            this.freshCut = freshCut;
            table = keyReplay.getTable();
            overridingParts = services.createPartBuilder(table, memory);
            overridingRows = new SizePartitioner<>(
                    SizePartitioner.MAX_BATCH_BYTES,
                    change -> change.toReference().getSizeInBytes(),
                    changes -> overridingParts.add(KeyChange.gatherChanges(table, changes)));
        }

        /** Returns false if the log no longer has all entries since the last read. */
        boolean tryAddLoggedKeys() {
            try {
                new LoggedKeyReader(services.log(), table)
                        .readKeys(getReadPositions(), freshCut.getCut().positions(), this::addKeys);
                return true;
            } catch (SonmarException e) {
                if (e.getState() != SqlState.SNAPSHOT_TOO_OLD) {
                    throw e;
                }
                return false;
            }
        }

        void addAllKeys(boolean isLarge) {
            expectsFewChanges = isLarge;
            for (Part part : dependentParts) {
                addKeys(
                        part instanceof Part.Encoded
                                ? LoggedKeyReader.decodeKeys(table, part.getPayload())
                                : part.getChanges(table).rows().selectColumns(table.primaryKey()));
            }
        }

        List<Part> finishParts() {
            replayBatch();
            overridingRows.flushElements();
            List<Part> newParts = new ArrayList<>();
            parts.stream().map(this::omitRemovedKeys).filter(Objects::nonNull).forEach(newParts::add);
            newParts.addAll(overridingParts.finish());
            return newParts;
        }

        private void addKeys(Batch keyColumns) {
            keyReplay.collectDependentKeys(keyColumns, batchKeys);
            if (batchKeys.size() >= StoredRowReader.MAX_KEYS_PER_READ) {
                replayBatch();
            }
        }

        private void replayBatch() {
            for (List<PendingKey> keys : Iterables.partition(batchKeys.values(), StoredRowReader.MAX_KEYS_PER_READ)) {
                keyReplay.replayKeys(freshCut, keys, expectsFewChanges, this::overrideKey);
            }
            batchKeys.clear();
        }

        private void overrideKey(PendingKey key) {
            if (rebuildsParts) {
                removedKeys.add(key.getKey());
            }
            if (!rebuildsParts || !key.getWriteIndexes().isEmpty()) {
                overridingRows.addElement(key.getNetChange(table));
            }
        }

        /** Returns null if no row remains. */
        private @Nullable Part omitRemovedKeys(Part part) {
            if (removedKeys.isEmpty()) {
                return part;
            }
            RowChanges changes = part.getChanges(table);
            int[] keptRows = IntStream.range(0, changes.getRowCount())
                    .filter(row -> !removedKeys.contains(RowKey.of(table, changes.rows(), row)))
                    .toArray();
            return keptRows.length == 0
                    ? null
                    : Part.Unencoded.create(table, part.shard(), changes.select(keptRows, keptRows.length));
        }
    }
}
