package com.sonmar.union;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.common.error.SqlState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks that the receipts of a scan cover each of its splits exactly once, and nothing else. Thread-safe. */
public final class TilingCheck {
    private final Set<SplitReceipt> missingReceipts = new HashSet<>();

    public TilingCheck(List<Split> splits) {
        for (Split split : splits) {
            checkState(missingReceipts.add(split.getExpectedReceipt()), "split %s is planned twice", split);
        }
    }

    public synchronized void addReceipts(List<SplitReceipt> receipts) {
        for (SplitReceipt receipt : receipts) {
            if (!missingReceipts.remove(receipt)) {
                throw SqlState.INTERNAL_ERROR.toException(
                        "a worker read %s, which is outside the cut or was read already", receipt);
            }
        }
    }

    public synchronized void checkComplete() {
        if (!missingReceipts.isEmpty()) {
            throw SqlState.INTERNAL_ERROR.toException(
                    "%d splits of the cut were not read, among them %s",
                    missingReceipts.size(), missingReceipts.iterator().next());
        }
    }
}
