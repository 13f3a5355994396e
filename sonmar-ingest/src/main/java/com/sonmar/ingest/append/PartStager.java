package com.sonmar.ingest.append;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.log.LogClient;
import com.sonmar.log.LogPart;
import com.sonmar.log.StagedPart;
import com.sonmar.log.entry.RowChanges;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Stages parts in their shards, with a bounded number of bytes in flight. Small parts of one table and shard share an entry. */
public final class PartStager {
    private static final long MAX_MERGED_BYTES = 2 << 20;
    /** The size of one call's parts. Two calls are in flight, and other writes wait behind them in connections and disk queues. */
    private static final long MAX_CALL_BYTES = 1 << 20;

    private final LogClient log;
    private final Consumer<StagedPart> listener;
    private final Map<Target, MergedParts> mergedByTarget = new LinkedHashMap<>();
    private final List<CompletableFuture<StagedPart>> results = new ArrayList<>();
    private List<LogPart> unsentParts = new ArrayList<>();
    private long unsentBytes;
    private List<CompletableFuture<StagedPart>> previousCall = List.of();

    private record Target(long tableId, int shard) {}

    private static final class MergedParts {
        final List<Part> parts = new ArrayList<>();
        long byteCount;
    }

    private PartStager(LogClient log, Consumer<StagedPart> listener) {
        this.log = log;
        this.listener = listener;
    }

    /** Returns the staged entries of {@code parts}. Those of one table and shard keep their order. */
    public static List<StagedPart> stageParts(LogClient log, List<Part> parts) {
        return stageParts(log, parts, _ -> {});
    }

    /** Like {@link #stageParts(LogClient, List)}, and passes each entry to {@code listener}, on any thread, once it is staged. */
    public static List<StagedPart> stageParts(LogClient log, List<Part> parts, Consumer<StagedPart> listener) {
        PartStager stager = new PartStager(log, listener);
        parts.forEach(stager::addPart);
        stager.mergedByTarget.values().forEach(stager::flushMergedParts);
        stager.sendParts();
        return stager.results.stream().map(Futures::getResult).toList();
    }

    private void addPart(Part part) {
        MergedParts merged =
                mergedByTarget.computeIfAbsent(new Target(part.table().id(), part.shard()), _ -> new MergedParts());
        if (!merged.parts.isEmpty()
                && (part instanceof Part.Encoded
                        || merged.byteCount >= MAX_MERGED_BYTES
                        || !merged.parts.getFirst().table().equals(part.table()))) {
            flushMergedParts(merged);
        }
        if (part instanceof Part.Encoded) {
            addEntry(part, part.getRowCount(), part.getPayload());
        } else {
            merged.parts.add(part);
            merged.byteCount += part.getSizeInBytes();
        }
    }

    private void flushMergedParts(MergedParts merged) {
        if (merged.parts.isEmpty()) {
            return;
        }
        Part first = merged.parts.getFirst();
        RowChanges changes = RowChanges.concatenate(
                first.table().getColumnTypes(),
                merged.parts.stream().map(Part::getChanges).toList());
        addEntry(first, changes.getRowCount(), changes.encode(first.table()));
        merged.parts.clear();
        merged.byteCount = 0;
    }

    private void addEntry(Part first, int rowCount, byte[] payload) {
        unsentParts.add(new LogPart(first.shard(), first.table().id(), rowCount, payload));
        unsentBytes += payload.length;
        if (unsentBytes >= MAX_CALL_BYTES) {
            sendParts();
        }
    }

    private void sendParts() {
        if (unsentParts.isEmpty()) {
            return;
        }
        Futures.checkInterrupted();
        List<CompletableFuture<StagedPart>> call = log.stageParts(unsentParts);
        call.forEach(result -> result.thenAccept(listener));
        results.addAll(call);
        unsentParts = new ArrayList<>();
        unsentBytes = 0;
        previousCall.forEach(Futures::getResult);
        previousCall = call;
    }
}
