package com.sonmar.worker;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.execution.batch.Batches;
import com.sonmar.execution.exchange.Shuffle;
import com.sonmar.execution.exchange.ShuffleBuffer;
import com.sonmar.execution.fragment.ReadCounts;
import com.sonmar.execution.memory.MemoryBudget;
import com.sonmar.incremental.request.CacheResult;
import com.sonmar.union.SplitReceipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A fragment's output over some splits, and what was read for them. Closing the stream releases its memory. */
record ScanResult(
        BatchStream batches,
        List<SplitReceipt> receipts,
        @Nullable Partitions partitions,
        CacheResult.@Nullable Summary cached,
        ReadCounts readCounts) {
    /** An output that stays on the worker, in place of the batches. */
    record Partitions(ShuffleBuffer buffer, Shuffle.Summary summary) {}

    ScanResult(BatchStream batches, List<SplitReceipt> receipts) {
        this(batches, receipts, null, null, ReadCounts.NONE);
    }

    ScanResult withReadCounts(ReadCounts counts) {
        return new ScanResult(batches, receipts, partitions, cached, counts);
    }

    /** Takes over {@code memory}, in which the batches are reserved. */
    static ScanResult of(CacheResult result, MemoryBudget memory) {
        return new ScanResult(
                BatchStream.of(result.batches()).flatMap(ScanResult::sliceBatch).onClose(memory::close),
                List.of(),
                null,
                result.summary(),
                ReadCounts.NONE);
    }

    /** Divides large batches, so that each fits a reply. */
    static ScanResult of(BatchStream batches, List<SplitReceipt> receipts) {
        return new ScanResult(batches.flatMap(ScanResult::sliceBatch), receipts);
    }

    private static BatchStream sliceBatch(Batch batch) {
        int sliceCount = (int) (batch.getSizeInBytes() >>> 22) + 1;
        return Batches.splitByRowCount(batch, Math.ceilDiv(batch.rowCount(), sliceCount));
    }
}
