package com.sonmar.ingest.append;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.ingest.format.InputRows;
import com.sonmar.log.LogClient;
import com.sonmar.log.entry.BucketRouter;
import com.sonmar.log.entry.RowChanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Splits a stream of rows into chunks, and each chunk into one part per shard. The parts are a function of the rows
 * and {@code routingSeed}, not of batch boundaries, which identifies the writes of earlier releases.
 * Full chunks are routed and compressed on other threads while the caller reads on.
 */
public final class PartBuilder {
    /** A chunk exceeds this by at most one row, which keeps a part within {@link LogClient#MAX_PAYLOAD_BYTES}. */
    private static final long CHUNK_BYTES = 7 << 20;

    private static final long MAX_COALESCED_CHUNK_BYTES = 128 << 10;
    private static final int MAX_ENCODING_CHUNK_COUNT = 4;
    private static final long VECTOR_OVERHEAD_BYTES = 128;
    private static final int MERGED_ROW_COUNT = 32;

    private final TableDefinition table;
    private final int shardCount;
    private final Executor encoders;
    private final WriteMemoryPool.Reservation memory;
    private final Deque<EncodingChunk> encodingChunks = new ArrayDeque<>();
    private final List<Part> parts = new ArrayList<>();

    private List<InputRows> chunk = new ArrayList<>();
    private long chunkBytes;
    private long chunkReservedBytes;
    private long routingSeed;

    /** The number of batches of one written row at the end of {@code chunk}. */
    private int singleRowCount;

    private record EncodingChunk(CompletableFuture<List<Part>> parts, long reservedBytes) {}

    /** {@code routingSeed} selects the buckets if the table has no bucket key. */
    public PartBuilder(
            TableDefinition table,
            int shardCount,
            long routingSeed,
            Executor encoders,
            WriteMemoryPool.Reservation memory) {
        this.table = table;
        this.shardCount = shardCount;
        this.routingSeed = routingSeed;
        this.encoders = encoders;
        this.memory = memory;
    }

    public void add(InputRows rows) {
        checkArgument(!rows.hasUpdates(), "an update of table %s lacks its stored row", table.name());
        long[] sizes = RowValidator.getRowSizes(rows.rows());
        for (int start = 0, end = 0; start < sizes.length; start = end) {
            long sliceBytes = 0;
            while (end < sizes.length && chunkBytes + sliceBytes < CHUNK_BYTES) {
                sliceBytes += sizes[end++];
            }
            long reservedBytes = sliceBytes
                    + (singleRowCount > 0
                            ? 0
                            : VECTOR_OVERHEAD_BYTES * table.columns().size());
            memory.reserve(reservedBytes);
            chunkReservedBytes += reservedBytes;
            chunkBytes += sliceBytes;
            chunk.add(rows.slice(start, end));
            singleRowCount = end - start == 1 && rows.deletes() == null ? singleRowCount + 1 : 0;
            if (singleRowCount == MERGED_ROW_COUNT) {
                mergeSingleRows();
            }
            if (chunkBytes >= CHUNK_BYTES) {
                submitChunk(encoders);
            }
        }
    }

    /** Returns the parts of all rows; those of one shard are in row order. */
    public List<Part> finish() {
        if (!chunk.isEmpty()) {
            submitChunk(Runnable::run);
        }
        while (!encodingChunks.isEmpty()) {
            collectOldestChunk();
        }
        return parts;
    }

    /** Merges the rows of a batch of statements while they are in the processor's cache. */
    private void mergeSingleRows() {
        List<InputRows> singleRows = chunk.subList(chunk.size() - singleRowCount, chunk.size());
        Batch merged = Batch.concatenate(
                table.getColumnTypes(), singleRows.stream().map(InputRows::rows).toList());
        singleRows.clear();
        chunk.add(new InputRows(merged, null));
        singleRowCount = 0;
    }

    private void submitChunk(Executor executor) {
        singleRowCount = 0;
        List<InputRows> batches = chunk;
        int defaultBucket = Math.floorMod(routingSeed++, table.bucketCount());
        boolean coalesced = chunkBytes <= MAX_COALESCED_CHUNK_BYTES;

        Supplier<List<Part>> task = () -> splitByShard(routeRows(batches, defaultBucket)).stream()
                .<Part>map(part -> coalesced ? part : part.encode())
                .toList();
        encodingChunks.add(new EncodingChunk(CompletableFuture.supplyAsync(task, executor), chunkReservedBytes));
        chunk = new ArrayList<>();
        chunkBytes = 0;
        chunkReservedBytes = 0;
        while (encodingChunks.size() > MAX_ENCODING_CHUNK_COUNT) {
            collectOldestChunk();
        }
    }

    private void collectOldestChunk() {
        EncodingChunk oldest = encodingChunks.remove();
        List<Part> encoded = Futures.getResult(oldest.parts());
        parts.addAll(encoded);
        long encodedBytes = encoded.stream().mapToLong(Part::getSizeInBytes).sum();
        memory.release(Math.max(0, oldest.reservedBytes() - encodedBytes));
    }

    private RowChanges routeRows(List<InputRows> batches, int defaultBucket) {
        List<RowChanges> changes = new ArrayList<>(batches.size());
        for (InputRows batch : batches) {
            int[] buckets;
            if (table.bucketKey().isEmpty()) {
                buckets = new int[batch.rows().rowCount()];
                Arrays.fill(buckets, defaultBucket);
            } else {
                buckets = BucketRouter.getBuckets(table, batch.rows());
            }
            changes.add(new RowChanges(batch.rows(), buckets, batch.deletes()));
        }
        return RowChanges.concatenate(table.getColumnTypes(), changes);
    }

    private List<Part.Unencoded> splitByShard(RowChanges changes) {
        int[] shards = new int[changes.getRowCount()];
        int[] counts = new int[shardCount];
        for (int row = 0; row < shards.length; row++) {
            shards[row] = BucketRouter.getShard(changes.buckets()[row], shardCount);
            counts[shards[row]]++;
        }
        if (counts[shards[0]] == shards.length) {
            return List.of(Part.Unencoded.create(table, shards[0], changes));
        }
        int[][] rowsByShard = new int[shardCount][];
        Arrays.setAll(rowsByShard, shard -> new int[counts[shard]]);
        Arrays.fill(counts, 0);
        for (int row = 0; row < shards.length; row++) {
            rowsByShard[shards[row]][counts[shards[row]]++] = row;
        }
        return IntStream.range(0, shardCount)
                .filter(shard -> counts[shard] > 0)
                .mapToObj(
                        shard -> Part.Unencoded.create(table, shard, changes.select(rowsByShard[shard], counts[shard])))
                .toList();
    }
}
