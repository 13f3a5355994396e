package com.sonmar.ingest.mutation;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.EncodedBatch;
import com.sonmar.common.codec.ByteSink;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.DataEntry;
import com.sonmar.log.LogClient;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.ReadResult;
import com.sonmar.log.entry.EncodedChanges;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads the primary keys that commits between two cuts have written. */
record LoggedKeyReader(LogClient log, TableDefinition table) {
    private static final int MAX_READ_BYTES = 1 << 20;
    /** A replica may not have indexed the last commit of a cut yet. */
    private static final Duration MAX_WAIT = Duration.ofSeconds(1);

    /** Passes batches of the primary key's columns to {@code consumer}. Throws SQLSTATE 72000 if the log is trimmed. */
    void readKeys(List<Long> startPositions, List<Long> endPositions, Consumer<Batch> consumer) {
        readEntries(startPositions, endPositions, (_, entry) -> consumer.accept(decodeKeys(table, entry.payload())));
    }

    /** Like {@link #readKeys}, for each entry and its shard. Those of a shard keep their order. */
    void readEntries(List<Long> startPositions, List<Long> endPositions, BiConsumer<Integer, DataEntry> consumer) {
        Deque<ShardRead> reads = new ArrayDeque<>();
        for (int shard = 0; shard < endPositions.size(); shard++) {
            if (startPositions.get(shard) < endPositions.get(shard)) {
                reads.add(startRead(shard, startPositions.get(shard)));
            }
        }
        while (reads.poll() instanceof ShardRead read) {
            ReadResult result = Futures.getResult(read.result());
            long endPosition = endPositions.get(read.shard());
            if (result.nextPosition() < endPosition) {
                reads.add(startRead(read.shard(), result.nextPosition()));
            }
            for (DataEntry entry : result.entries()) {
                if (entry.position() < endPosition) {
                    consumer.accept(read.shard(), entry);
                }
            }
        }
    }

    /** Returns the primary key's columns of a part's rows. */
    static Batch decodeKeys(TableDefinition table, byte[] payload) {
        EncodedBatch rows =
                EncodedChanges.openPayload(table, ByteSink.wrap(payload)).rows();
        return rows.withColumns(
                        table.primaryKey().stream().map(rows.columns()::get).toList())
                .decodeRows();
    }

    private record ShardRead(int shard, CompletableFuture<ReadResult> result) {}

    private ShardRead startRead(int shard, long position) {
        return new ShardRead(shard, log.read(new ReadRequest(shard, position, table.id(), MAX_READ_BYTES, MAX_WAIT)));
    }
}
