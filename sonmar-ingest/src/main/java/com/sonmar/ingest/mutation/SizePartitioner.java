package com.sonmar.ingest.mutation;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** Passes consecutive elements to a consumer, in lists of at most {@code maxBytes} or of one element. */
final class SizePartitioner<T> {
    /** The size of the rows that are copied or evaluated together. */
    static final long MAX_BATCH_BYTES = 4 << 20;

    private final long maxBytes;
    private final ToLongFunction<T> sizeFunction;
    private final Consumer<List<T>> consumer;
    private List<T> elements = new ArrayList<>();
    private long byteCount;

    SizePartitioner(long maxBytes, ToLongFunction<T> sizeFunction, Consumer<List<T>> consumer) {
        this.maxBytes = maxBytes;
        this.sizeFunction = sizeFunction;
        this.consumer = consumer;
    }

    /** Returns a partitioner that copies rows of {@code table} into batches. */
    static SizePartitioner<RowReference> createForRows(TableDefinition table, long maxBytes, Consumer<Batch> consumer) {
        return new SizePartitioner<>(
                maxBytes,
                RowReference::getSizeInBytes,
                rows -> consumer.accept(RowReference.gatherRows(table.getColumnTypes(), rows)));
    }

    static <T> void partitionElements(
            Iterable<T> elements, long maxBytes, ToLongFunction<T> sizeFunction, Consumer<List<T>> consumer) {
        SizePartitioner<T> partitioner = new SizePartitioner<>(maxBytes, sizeFunction, consumer);
        elements.forEach(partitioner::addElement);
        partitioner.flushElements();
    }

    void addElement(T element) {
        long elementBytes = sizeFunction.applyAsLong(element);
        if (byteCount + elementBytes > maxBytes) {
            flushElements();
        }
        elements.add(element);
        byteCount += elementBytes;
    }

    void flushElements() {
        if (!elements.isEmpty()) {
            consumer.accept(elements);
            elements = new ArrayList<>();
            byteCount = 0;
        }
    }
}
