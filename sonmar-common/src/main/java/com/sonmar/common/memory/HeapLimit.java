package com.sonmar.common.memory;

import com.sonmar.common.settings.Setting;
import com.sonmar.common.settings.Settings;

/** Every size that is a fraction of the heap, besides the accounts of {@link MemoryUse}. Its {@link Kind} says what bounds the sum. */
public enum HeapLimit {
    SQL_TOKENS(Kind.REQUEST, 1.0 / 2),
    PARSED_ARRAY(Kind.REQUEST, 1.0 / 2),
    PARSED_JSONB(Kind.REQUEST, 1.0 / 3),
    COMPUTED_ROW(Kind.REQUEST, 1.0 / 8),
    UNPOOLED_QUERY(Kind.REQUEST, 1.0 / 3),
    WRITE_REQUEST(Kind.REQUEST, 1.0 / 2),
    REPLAY_REQUEST(Kind.REQUEST, 1.0 / 3),
    KAFKA_RESPONSE(Kind.REQUEST, 1.0 / 4),
    PLANNED_FILES(Kind.REQUEST, 1.0 / 10),
    COMPARED_FILES(Kind.REQUEST, 1.0 / 20),
    SEGMENT_LARGE_VALUES(Kind.REQUEST, 1.0 / 16),
    /** The import command has a process of its own, and checks the keys while it writes nothing. */
    IMPORTED_KEYS(Kind.REQUEST, 1.0 / 2),
    METADATA_DATABASE(Kind.REQUEST, 1),

    CONVERTED_COLUMN(Kind.STEP, 1.0 / 256),
    UNRESERVED_ROW_GROUP(Kind.STEP, 1.0 / 256),
    UNREPORTED_WIDE_VALUES(Kind.STEP, 1.0 / 2048),
    BATCH(Kind.STEP, 1.0 / 512),
    LOG_READ(Kind.STEP, 1.0 / 1024),
    RESULT_PAGE(Kind.STEP, 1.0 / 128),
    CUBE_SLICE(Kind.STEP, 1.0 / 128),
    REUSED_BUFFER(Kind.STEP, 1.0 / 256),
    /** The repeated vectors that all compiled expressions together retain for their constants. */
    CONSTANT_VECTORS(Kind.STEP, 1.0 / 64),
    SEGMENT_WRITE(Kind.STEP, 1.0 / 64),

    WRITE_POOL(Kind.POOL, 1.0 / 5),
    REPLAY_POOL(Kind.POOL, 1.0 / 16),
    /** The sum of the tasks' batch sizes. */
    KAFKA_BATCHES(Kind.POOL, 1.0 / 32),

    MANIFEST_INDEXES(Kind.CACHE, 0.15),
    SNAPSHOTS(Kind.CACHE, 0.05),
    LOG_COVERAGES(Kind.CACHE, 0.02),
    ERASURE_LOGS(Kind.CACHE, 0.005),
    ICEBERG_FILES(Kind.CACHE, 0.02),
    SUMMARY_INDEXES(Kind.CACHE, 0.01),
    SUMMARY_PAGES(Kind.CACHE, 0.02),
    PARQUET_FOOTERS(Kind.CACHE, 0.03),
    DELETION_VECTORS(Kind.CACHE, 0.03),
    TIERED_CHUNKS(Kind.CACHE, 0.05),
    ERASED_CHUNKS(Kind.CACHE, 0.01),
    OFFLOAD_INDEXES(Kind.CACHE, 0.02),
    OFFLOAD_LISTINGS(Kind.CACHE, 0.02),
    SUPERSEDED_ROWS(Kind.CACHE, 0.02),
    SEGMENT_INDEXES(Kind.CACHE, 1.0 / 14),
    PREPARED_SCANS(Kind.CACHE, 1.0 / 24),
    VIEW_MIRRORS(Kind.CACHE, 0.25),
    PANEL_IDS(Kind.CACHE, 0.02),

    /** What all caches together keep however much the accounts hold. */
    CACHE_MINIMUMS(Kind.BUFFER, 1.0 / 24),
    /** An allowance for the limits of {@link Kind#STEP}, whose threads {@link #scaleCount} bounds. */
    STEPS(Kind.BUFFER, 1.0 / 16),
    WIDE_VALUES(Kind.BUFFER, 1.0 / 16),
    JOIN_SIDES(Kind.BUFFER, 0.03),
    CACHE_MISS_KEYS(Kind.BUFFER, 1.0 / 128),
    RETAINED_LOG_ENTRIES(Kind.BUFFER, 1.0 / 32),
    TAIL_READS(Kind.BUFFER, 1.0 / 10),
    OPEN_TAIL_CHUNKS(Kind.BUFFER, 1.0 / 24),
    SAVED_VIEWS(Kind.BUFFER, 1.0 / 128),
    SPILL_CHECKSUMS(Kind.BUFFER, 1.0 / 32),
    SPILLED_PAGES(Kind.BUFFER, 1.0 / 128),
    /** A writer holds its buffer twice while it sorts. */
    WRITER_BUFFERS(Kind.BUFFER, 1.0 / 5, 2),
    WRITER_UPLOADS(Kind.BUFFER, 1.0 / 40),
    /** A flush also holds two coarser grains, and the states from which it computes the second. */
    SUMMARY_CELLS(Kind.BUFFER, 1.0 / 32, 4),
    OFFLOADED_SEGMENTS(Kind.BUFFER, 1.0 / 16),
    LOG_QUEUE(Kind.BUFFER, 1.0 / 8),
    LOG_CACHE(Kind.BUFFER, 1.0 / 8),
    LOG_ADMISSION(Kind.BUFFER, 1.0 / 16),
    IDEMPOTENCY_KEYS(Kind.BUFFER, 1.0 / 2),
    CONFLICT_HASHES(Kind.BUFFER, 1.0 / 8),

    DEFAULT_DIRECT_MEMORY(Kind.DIRECT, 1),
    UNSENT_REPLIES(Kind.DIRECT, 1.0 / 8);

    enum Kind {
        /** The largest input, value or plan of one request. */
        REQUEST,
        /** The largest of one step. Several threads may hold one each. */
        STEP,
        /** A pool whose bytes a {@link MemoryAccount} counts. */
        POOL,
        /** A cache that is registered with the {@link CacheShares}, and shrinks while the accounts grow. */
        CACHE,
        /** A total that no account counts. Each {@link HeapRole} that has it withholds it from the accounts and the caches. */
        BUFFER,
        /** Direct memory, whose default limit is the size of the heap. */
        DIRECT
    }

    final Kind kind;

    /** Includes the copies that the holder makes. */
    final double peakFraction;

    private final double heapFraction;

    HeapLimit(Kind kind, double heapFraction) {
        this(kind, heapFraction, 1);
    }

    HeapLimit(Kind kind, double heapFraction, int copyCount) {
        this.kind = kind;
        this.heapFraction = heapFraction;
        peakFraction = copyCount * heapFraction;
    }

    public long getBytes() {
        return MemoryTree.PROCESS.getShareBytes(heapFraction);
    }

    /** Returns the size of a pool or a cache whose fraction of the heap is a setting. */
    public static long getConfiguredBytes(Settings settings, Setting<Double> heapFraction) {
        return MemoryTree.PROCESS.getShareBytes(settings.get(heapFraction));
    }

    /** Returns how many threads, steps or rows a node has if each needs {@code heapBytesEach} of its whole heap. */
    public static int scaleCount(long heapBytesEach, int minCount, int maxCount) {
        return Math.clamp(MemoryTree.PROCESS.getShareBytes(1) / heapBytesEach, minCount, maxCount);
    }
}
