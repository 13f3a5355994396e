package com.sonmar.ingest;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.entry.RowChanges;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a transaction's writes to one table, without an idempotency key, a retry must not apply again.
 *
 * <p>Writes are appended in order, so a stored part of a write with a key proves that all earlier writes are complete. If they ran
 * again they would follow that part, which is never stored twice. So the table's first key <em>covers</em> the UPDATE and DELETE
 * statements before it, and then also those after it. A retry skips the covered ones that are complete. Any other write that
 * would change the rows of a later, stored write is refused.
 *
 * <p>A key on the table's first write covers the statements after it only if they could otherwise {@linkplain CutDependencies read
 * another cut} than that write, and only once they are known to be complete.
 */
final class KeyCoverage {
    /** Limits the size of a record in the log. */
    private static final int MAX_ROW_COUNTS = 10_000;

    private static final String PRECEDING_PREFIX = "preceding:";

    private final NavigableMap<Integer, Entry> entriesByWriteIndex = new TreeMap<>();

    /** By write index, the final row count of each appended write that has a digest. */
    private final NavigableMap<Integer, Long> appendedRowCounts = new TreeMap<>();

    /** The other tables from which a skipped write has computed a change. */
    private final Set<Long> skippedSourceIds = new HashSet<>();

    /** Whether a write has had a key, also one that was rolled back. */
    private boolean hasUsedKey;

    /** @param digest null unless the write is an UPDATE or DELETE without a key */
    private record Entry(
            BufferedWrite write,
            @Nullable HashCode digest,
            boolean isDelete,
            CutInputs inputs,
            List<TableDefinition> otherSources) {}

    void recordWrite(
            int writeIndex, BufferedWrite write, WriteCommand command, CutInputs inputs, WriteOptions options) {
        HashCode digest = (write instanceof ConditionalWrite || write instanceof SkippedWrite)
                        && options.statement() instanceof WriteOptions.Statement statement
                ? statement.digest()
                : null;
        entriesByWriteIndex.put(
                writeIndex,
                new Entry(
                        write,
                        digest,
                        command instanceof WriteCommand.Delete,
                        inputs,
                        command.listSourceTables().stream()
                                .filter(source -> source.id() != command.table().id())
                                .toList()));
        hasUsedKey |= write instanceof RegisteredWrite;
    }

    void rollBackTo(int writeIndex) {
        entriesByWriteIndex.tailMap(writeIndex).clear();
    }

    /** Lets a key cover writes although its preview was rolled back. */
    void forgetRolledBackKeys() {
        hasUsedKey = !listKeyedWrites().isEmpty();
    }

    /** Returns the digest of the writes that a key on the next write covers, or null if it covers none. */
    @Nullable
    String digestPrecedingWrites() {
        return hasUsedKey ? null : digestWrites(entriesByWriteIndex.values());
    }

    /** Returns the indexes of the writes that an earlier attempt has applied. Throws 0A000 if the others cannot be applied safely. */
    Set<Integer> selectSkippedWrites(WriteMemoryPool.Reservation memory) {
        Set<Integer> skippedIndexes = new HashSet<>();
        Map.Entry<Integer, RegisteredWrite> covering = findCoveringWrite();
        if (covering != null
                && (covering.getValue().skipsPrecedingWrites()
                        || !covering.getValue().coversPrecedingWrites())) {
            if (isCommitted(covering)) {
                skippedIndexes.addAll(entriesByWriteIndex.keySet());
                skippedIndexes.removeAll(listKeyedWrites().keySet());
            } else if (covering.getValue().coversPrecedingWrites()) {
                skippedIndexes.addAll(
                        entriesByWriteIndex.headMap(covering.getKey()).keySet());
                checkFollowingWrites(covering);
            }
        }
        checkStoredRowsUnchanged(skippedIndexes, memory);
        skippedIndexes.forEach(index -> listOtherSources(index).forEach(source -> skippedSourceIds.add(source.id())));
        return skippedIndexes;
    }

    boolean hasSkippedReader(long tableId) {
        return skippedSourceIds.contains(tableId);
    }

    /** Returns the other tables from which the write at {@code writeIndex} has computed a change. */
    List<TableDefinition> listOtherSources(int writeIndex) {
        Entry entry = requireNonNull(entriesByWriteIndex.get(writeIndex));
        return entry.write().getParts().isEmpty() ? List.of() : entry.otherSources();
    }

    /** Returns whether a write without a key after {@code writeIndex}, which is not skipped, changes existing rows. */
    boolean changesRowsAfter(int writeIndex, Set<Integer> skippedIndexes) {
        return entriesByWriteIndex.tailMap(writeIndex).entrySet().stream()
                .anyMatch(entry -> !skippedIndexes.contains(entry.getKey())
                        && entry.getValue().write() instanceof ConditionalWrite write
                        && write.getRowCount() > 0);
    }

    /** Records that all writes are appended, if covered ones follow the key. No stored part proves those complete. */
    void recordCommit() {
        Map.Entry<Integer, RegisteredWrite> covering = findCoveringWrite();
        if (covering != null && digestFollowingWrites(covering.getKey()) instanceof String digest) {
            covering.getValue()
                    .recordCommit(
                            digest,
                            toRecordedCounts(
                                    appendedRowCounts.tailMap(covering.getKey()).values()));
        }
    }

    void recordRowCount(int writeIndex, long rowCount) {
        if (entriesByWriteIndex.get(writeIndex) instanceof Entry entry && entry.digest() != null) {
            appendedRowCounts.put(writeIndex, rowCount);
        }
    }

    /** Call it before {@code write} is appended. From its first part on, a retry skips the covered writes before it. */
    void recordPrecedingRowCounts(RegisteredWrite write) {
        if (write.coversPrecedingWrites()
                && !write.hasStoredPart()
                && !write.getParts().isEmpty()
                && findCoveringWrite() instanceof Map.Entry<Integer, RegisteredWrite> covering
                && covering.getValue().equals(write)
                && digestWrites(entriesByWriteIndex.headMap(covering.getKey()).values()) instanceof String digest) {
            write.recordCommit(
                    PRECEDING_PREFIX + digest,
                    toRecordedCounts(
                            appendedRowCounts.headMap(covering.getKey()).values()));
        }
    }

    /** Returns, by write index, the row counts that earlier attempts have recorded for the covered writes. */
    Map<Integer, Long> findRecordedRowCounts() {
        Map<Integer, Long> rowCounts = new HashMap<>();
        Map.Entry<Integer, RegisteredWrite> covering = findCoveringWrite();
        if (covering != null && covering.getValue().isRetry()) {
            readRowCounts(
                    covering.getValue(), PRECEDING_PREFIX, entriesByWriteIndex.headMap(covering.getKey()), rowCounts);
            readRowCounts(covering.getValue(), "", entriesByWriteIndex.tailMap(covering.getKey()), rowCounts);
        }
        return rowCounts;
    }

    private static void readRowCounts(
            RegisteredWrite covering, String digestPrefix, Map<Integer, Entry> entries, Map<Integer, Long> output) {
        Map<Integer, Entry> covered = Maps.filterValues(entries, entry -> !(entry.write() instanceof RegisteredWrite));
        List<Integer> writeIndexes = List.copyOf(covered.keySet());
        if (digestWrites(covered.values()) instanceof String digest) {
            covering.findCommit(digestPrefix + digest)
                    .filter(rowCounts -> rowCounts.length == writeIndexes.size())
                    .ifPresent(rowCounts -> IntStream.range(0, rowCounts.length)
                            .forEach(index -> output.put(writeIndexes.get(index), rowCounts[index])));
        }
    }

    private static long[] toRecordedCounts(Collection<Long> rowCounts) {
        return rowCounts.size() > MAX_ROW_COUNTS ? new long[0] : Longs.toArray(rowCounts);
    }

    private Map.@Nullable Entry<Integer, RegisteredWrite> findCoveringWrite() {
        Map.Entry<Integer, RegisteredWrite> first = listKeyedWrites().firstEntry();
        return first != null
                        && (first.getValue().coversPrecedingWrites() || sharesCutWithFollowingWrites(first.getKey()))
                ? first
                : null;
    }

    private boolean sharesCutWithFollowingWrites(int writeIndex) {
        Map.Entry<Integer, Entry> first = entriesByWriteIndex.firstEntry();
        return first.getKey() == writeIndex
                && !first.getValue().inputs().isEmpty()
                && entriesByWriteIndex.tailMap(writeIndex, false).values().stream()
                        .anyMatch(entry -> entry.inputs().affectsRowSelection());
    }

    private NavigableMap<Integer, RegisteredWrite> listKeyedWrites() {
        NavigableMap<Integer, RegisteredWrite> writes = new TreeMap<>();
        if (hasUsedKey) {
            entriesByWriteIndex.forEach((writeIndex, entry) -> {
                if (entry.write() instanceof RegisteredWrite write) {
                    writes.put(writeIndex, write);
                }
            });
        }
        return writes;
    }

    private boolean isCommitted(Map.Entry<Integer, RegisteredWrite> covering) {
        return listKeyedWrites().values().stream().allMatch(RegisteredWrite::isComplete)
                && digestFollowingWrites(covering.getKey()) instanceof String digest
                && covering.getValue().findCommit(digest).isPresent();
    }

    /** Returns null unless writes without a key follow {@code coveringIndex}, and all of them have a digest. */
    private @Nullable String digestFollowingWrites(int coveringIndex) {
        return digestWrites(entriesByWriteIndex.tailMap(coveringIndex).values().stream()
                .filter(entry -> !(entry.write() instanceof RegisteredWrite))
                .toList());
    }

    /** An interrupted attempt may have applied an UPDATE that follows complete writes, to rows that this one does not load again. */
    private void checkFollowingWrites(Map.Entry<Integer, RegisteredWrite> covering) {
        for (Entry entry : entriesByWriteIndex.tailMap(covering.getKey()).values()) {
            if (entry.write() instanceof RegisteredWrite write && !write.isComplete()) {
                return;
            }
            if (entry.write() instanceof ConditionalWrite write && !entry.isDelete() && write.getRowCount() > 0) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "an earlier attempt with idempotency key \"%s\" has loaded table \"%s\", and may have applied the later update too; run the transaction with new keys",
                        covering.getValue().getClientKey(), write.getTable().name());
            }
        }
    }

    private void checkStoredRowsUnchanged(Set<Integer> skippedIndexes, WriteMemoryPool.Reservation memory) {
        List<BufferedWrite> unindexedWrites = new ArrayList<>();
        Set<RowKey> changedKeys = new HashSet<>();
        entriesByWriteIndex.forEach((writeIndex, entry) -> {
            if (!(entry.write() instanceof RegisteredWrite retry)) {
                if (!skippedIndexes.contains(writeIndex)) {
                    unindexedWrites.add(entry.write());
                }
            } else if (retry.hasStoredPart() && retry.getTable().isKeyed()) {
                unindexedWrites.stream()
                        .flatMap(write -> write.getParts().stream())
                        .forEach(part -> {
                            RowChanges changes = part.getChanges();
                            memory.reserve(RowKey.estimateBytes(retry.getTable(), changes.rows()));
                            KeyChange.forEachChange(retry.getTable(), changes, (key, _) -> changedKeys.add(key));
                        });
                unindexedWrites.clear();
                if (retry.writesAnyKey(changedKeys)) {
                    throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                            "an earlier attempt has stored the write with idempotency key \"%s\", whose rows in table \"%s\" a preceding write without a key would now replace or delete; run the transaction with new keys",
                            retry.getClientKey(), retry.getTable().name());
                }
            }
        });
    }

    /** Returns null if there are no {@code entries}, or one has no digest. */
    private static @Nullable String digestWrites(Collection<Entry> entries) {
        Hasher hasher = Hashing.sha256().newHasher();
        for (Entry entry : entries) {
            if (entry.digest() == null) {
                return null;
            }
            hasher.putBytes(entry.digest().asBytes());
        }
        return entries.isEmpty() ? null : hasher.hash().toString();
    }
}
