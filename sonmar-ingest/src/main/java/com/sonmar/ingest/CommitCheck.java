package com.sonmar.ingest;

import com.sonmar.ingest.BufferedWrite.CountChange;
import com.sonmar.metadata.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Replays a transaction's conditional writes on the current rows before any is appended. A concurrent write that precedes the
 * commit then fails it whole, with SQLSTATE 40001, and not half way. The appends do not rely on this check.
 */
final class CommitCheck {
    private final CountChange countChange;
    private final Map<Long, Map<RowKey, Prediction>> predictionsByTableId = new HashMap<>();

    /** The row that a key will have after the write at {@code writeIndex}, in place of its buffered version. */
    private record Prediction(int writeIndex, @Nullable RowReference row) {}

    private CommitCheck(CountChange countChange) {
        this.countChange = countChange;
    }

    /** {@code writes} is a result of {@link ConditionalRun#mergeWrites}. */
    static void checkWrites(List<BufferedWrite> writes, CountChange countChange) {
        CommitCheck check = new CommitCheck(countChange);
        for (BufferedWrite write : writes) {
            if (write instanceof ConditionalRun run) {
                check.checkRun(run);
            } else if (write instanceof RegisteredWrite registered
                    && registered.findCheckedWrite(countChange) instanceof ConditionalWrite conditional) {
                check.checkRun(new ConditionalRun(List.of(conditional)));
            }
        }
    }

    static long countEntries(List<BufferedWrite> merged) {
        return merged.stream()
                .mapToLong(write -> write.getParts().stream()
                        .mapToInt(Part::shard)
                        .distinct()
                        .count())
                .sum();
    }

    private void checkRun(ConditionalRun run) {
        ConditionalWrite first = run.getWrites().getFirst();
        Map<RowKey, Prediction> predictions =
                predictionsByTableId.computeIfAbsent(first.getTable().id(), _ -> new HashMap<>());
        if (countChange == CountChange.FAIL && first.getRowCount() > ConditionalAppender.MAX_KEYS_PER_READ) {
            // Reading all the rows again would double the statement's cost.
            return;
        }
        WriteContext context = first.cut().getContext();
        try (CutEvaluator cut = CutEvaluator.createRowReader(context, first.getTable());
                WriteMemoryPool.Reservation memory = context.replayMemory().createReservation()) {
            Catalog catalog = cut.getPinnedCut().getCatalog();
            WriteContext.checkNotTruncated(catalog, first.getTable());
            // After ALTER TABLE the rows cannot be read as planned, but the append succeeds unless it has a conflict.
            if (!WriteContext.getCurrentDefinition(catalog, first.getTable()).hasSameLayout(first.getTable())
                    || (predictions.isEmpty()
                            && first.readVersion().isCurrentAt(cut.getPinnedCut(), first.getTable()))) {
                return;
            }
            List<PendingKey> keys = new ArrayList<>();
            long changeBytes = 0;
            for (Supplier<List<PendingKey>> batch : run.listKeyBatches(predictions.keySet())) {
                List<PendingKey> batchKeys = batch.get();
                keys.addAll(batchKeys);
                changeBytes += PendingKey.reserveChanges(batchKeys, memory);
                if (keys.size() >= ConditionalAppender.MAX_KEYS_PER_READ
                        || changeBytes >= ConditionalAppender.MAX_CHANGE_BYTES_PER_READ) {
                    checkKeys(run, cut, keys, predictions, memory);
                    memory.releaseAll();
                    keys.clear();
                    changeBytes = 0;
                }
            }
            checkKeys(run, cut, keys, predictions, memory);
        }
    }

    private void checkKeys(
            ConditionalRun run,
            CutEvaluator cut,
            List<PendingKey> keys,
            Map<RowKey, Prediction> predictions,
            WriteMemoryPool.Reservation memory) {
        ConditionalWrite first = run.getWrites().getFirst();
        BufferedRows buffered = first.buffered();
        RunReplay replay = new RunReplay(run.getWrites(), countChange);
        replay.replayKeys(
                cut,
                keys,
                keys.stream().filter(key -> !key.hasKnownInput()).toList(),
                (key, storedRow) -> {
                    BufferedRows.Version read = buffered.findVersionBefore(key, first.writeIndex());
                    if (read == null) {
                        return storedRow;
                    }
                    Prediction prediction = predictions.get(key);
                    return prediction != null && prediction.writeIndex() >= read.writeIndex()
                            ? prediction.row()
                            : read.change().findNewRow();
                },
                memory,
                key -> {
                    if (buffered.hasKey(key.getKey())) {
                        predictions.put(
                                key.getKey(),
                                new Prediction(run.getWrites().getLast().writeIndex(), key.findOutputRow()));
                    }
                });
    }
}
