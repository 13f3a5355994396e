package com.sonmar.union;

import com.sonmar.common.batch.EncodedBatch;
import java.util.ArrayList;
import java.util.List;

/** Rows that a table gains, and rows that it loses. */
public record SignedRows(List<EncodedBatch> added, List<EncodedBatch> removed) {
    public static SignedRows createEmpty() {
        return new SignedRows(new ArrayList<>(), new ArrayList<>());
    }

    public List<EncodedBatch> getRows(boolean isRemoval) {
        return isRemoval ? removed : added;
    }

    public void addAll(SignedRows other) {
        added.addAll(other.added);
        removed.addAll(other.removed);
    }

    public long countRows() {
        return EncodedBatch.countRows(added) + EncodedBatch.countRows(removed);
    }
}
