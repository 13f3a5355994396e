package com.sonmar.common.memory;

/** The sizes of single values and of fixed buffers, which no {@link MemoryAccount} counts, as fractions of the heap. */
public enum HeapLimit {
    // The largest input, value or plan of one request.
    SQL_TOKENS(1.0 / 2),
    PARSED_ARRAY(1.0 / 2),
    PARSED_JSONB(1.0 / 3),
    COMPUTED_ROW(1.0 / 8),
    UNPOOLED_QUERY(1.0 / 3),
    WRITE_REQUEST(1.0 / 2),
    REPLAY_REQUEST(1.0 / 3),
    KAFKA_RESPONSE(1.0 / 4),
    PLANNED_FILES(1.0 / 10),
    COMPARED_FILES(1.0 / 20),

    // The largest of one step. Several threads may hold one each.
    CONVERTED_COLUMN(1.0 / 256),
    UNRESERVED_ROW_GROUP(1.0 / 256),
    UNREPORTED_WIDE_VALUES(1.0 / 2048),
    LOG_READ(1.0 / 1024),
    RESULT_PAGE(1.0 / 128),
    CUBE_SLICE(1.0 / 128),
    REUSED_BUFFER(1.0 / 256),
    SEGMENT_WRITE(1.0 / 64),
    SEGMENT_LARGE_VALUES(1.0 / 16),

    // Totals of a gateway or worker.
    WIDE_VALUES(1.0 / 16),
    WRITE_POOL(1.0 / 5),
    REPLAY_POOL(1.0 / 16),
    /** The sum of the tasks' batch sizes. Each task buffers about 4 batches before it decodes one. */
    KAFKA_BATCHES(1.0 / 32),
    CACHE_MISS_KEYS(1.0 / 128),
    RETAINED_LOG_ENTRIES(1.0 / 32),
    SUPERSEDED_ROWS(1.0 / 50),
    SEGMENT_INDEXES(1.0 / 14),
    PREPARED_SCANS(1.0 / 24),
    TAIL_READS(1.0 / 4),
    OPEN_TAIL_CHUNKS(1.0 / 24),
    SAVED_VIEWS(1.0 / 128),
    SPILL_CHECKSUMS(1.0 / 32),
    SPILLED_PAGES(1.0 / 128),

    // Totals of a tiering node.
    /** A writer holds its buffer twice while it sorts. */
    WRITER_BUFFERS(1.0 / 4),
    OFFLOADED_SEGMENTS(1.0 / 5),
    IMPORTED_KEYS(1.0 / 2),

    // Totals of a log or metadata node.
    LOG_QUEUE(1.0 / 8),
    LOG_CACHE(1.0 / 8),
    LOG_ADMISSION(1.0 / 16),
    IDEMPOTENCY_KEYS(1.0 / 2),
    CONFLICT_HASHES(1.0 / 8),
    METADATA_DATABASE(1),

    // Direct memory, whose default limit is the size of the heap.
    DEFAULT_DIRECT_MEMORY(1),
    UNSENT_REPLIES(1.0 / 8);

    private final double heapFraction;

    HeapLimit(double heapFraction) {
        this.heapFraction = heapFraction;
    }

    public long getBytes() {
        return MemoryTree.PROCESS.getShareBytes(heapFraction);
    }

    /** Returns how many threads, steps or rows a node has if each needs {@code heapBytesEach} of its whole heap. */
    public static int scaleCount(long heapBytesEach, int minCount, int maxCount) {
        return Math.clamp(MemoryTree.PROCESS.getShareBytes(1) / heapBytesEach, minCount, maxCount);
    }
}
