package com.sonmar.common.memory;

import java.util.List;

/** The limits of {@link HeapLimit.Kind#BUFFER} that a process has. The accounts and the caches share the rest of its heap. */
public enum HeapRole {
    /** A metadata or object-store node, a command, or the nodes that share a test's JVM. */
    OTHER,
    GATEWAY(HeapLimit.CACHE_MINIMUMS, HeapLimit.WIDE_VALUES, HeapLimit.JOIN_SIDES),
    WORKER(
            HeapLimit.CACHE_MINIMUMS,
            HeapLimit.STEPS,
            HeapLimit.WIDE_VALUES,
            HeapLimit.CACHE_MISS_KEYS,
            HeapLimit.RETAINED_LOG_ENTRIES,
            HeapLimit.TAIL_READS,
            HeapLimit.OPEN_TAIL_CHUNKS,
            HeapLimit.SAVED_VIEWS,
            HeapLimit.SPILL_CHECKSUMS,
            HeapLimit.SPILLED_PAGES),
    SCANNER(
            HeapLimit.CACHE_MINIMUMS,
            HeapLimit.STEPS,
            HeapLimit.WIDE_VALUES,
            HeapLimit.CACHE_MISS_KEYS,
            HeapLimit.SPILL_CHECKSUMS,
            HeapLimit.SPILLED_PAGES),
    TIERING(
            HeapLimit.CACHE_MINIMUMS,
            HeapLimit.WRITER_BUFFERS,
            HeapLimit.WRITER_UPLOADS,
            HeapLimit.SUMMARY_CELLS,
            HeapLimit.OFFLOADED_SEGMENTS,
            HeapLimit.SPILL_CHECKSUMS,
            HeapLimit.SPILLED_PAGES),
    LOG(
            HeapLimit.LOG_QUEUE,
            HeapLimit.LOG_CACHE,
            HeapLimit.LOG_ADMISSION,
            HeapLimit.IDEMPOTENCY_KEYS,
            HeapLimit.CONFLICT_HASHES);

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    final List<HeapLimit> buffers;

    HeapRole(HeapLimit... buffers) {
        this.buffers = List.of(buffers);
    }

    double getBufferFraction() {
        return buffers.stream().mapToDouble(buffer -> buffer.peakFraction).sum();
    }
}
