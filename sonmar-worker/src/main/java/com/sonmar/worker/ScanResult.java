package com.sonmar.worker;

import com.sonmar.common.batch.Batch;
import com.sonmar.union.SplitReceipt;
import java.util.ArrayList;
import java.util.List;

/** A fragment's output over some splits, and what was read for them. */
record ScanResult(List<Batch> batches, List<SplitReceipt> receipts) {
    /** Divides large batches, so that each fits a reply. */
    static ScanResult of(List<Batch> batches, List<SplitReceipt> receipts) {
        List<Batch> slices = new ArrayList<>();
        for (Batch batch : batches) {
            int sliceCount = (int) (batch.getSizeInBytes() >>> 22) + 1;
            int rowsPerSlice = Math.ceilDiv(batch.rowCount(), sliceCount);
            for (int start = 0; start < batch.rowCount(); start += rowsPerSlice) {
                slices.add(batch.slice(start, Math.min(batch.rowCount(), start + rowsPerSlice)));
            }
        }
        return new ScanResult(slices, receipts);
    }
}
