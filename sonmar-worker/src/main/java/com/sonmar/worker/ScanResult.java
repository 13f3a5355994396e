package com.sonmar.worker;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BatchStream;
import com.sonmar.union.SplitReceipt;
import java.util.ArrayList;
import java.util.List;

/** A fragment's output over some splits, and what was read for them. Closing the stream releases its memory. */
record ScanResult(BatchStream batches, List<SplitReceipt> receipts) {
    /** Divides large batches, so that each fits a reply. */
    static ScanResult of(BatchStream batches, List<SplitReceipt> receipts) {
        return new ScanResult(batches.flatMap(ScanResult::sliceBatch), receipts);
    }

    private static BatchStream sliceBatch(Batch batch) {
        List<Batch> slices = new ArrayList<>();
        int sliceCount = (int) (batch.getSizeInBytes() >>> 22) + 1;
        int rowsPerSlice = Math.ceilDiv(batch.rowCount(), sliceCount);
        for (int start = 0; start < batch.rowCount(); start += rowsPerSlice) {
            slices.add(batch.slice(start, Math.min(batch.rowCount(), start + rowsPerSlice)));
        }
        return BatchStream.of(slices);
    }
}
