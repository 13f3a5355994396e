package com.sonmar.incremental.cube;

import com.sonmar.common.batch.Batch;
import com.sonmar.execution.fragment.Fragment;
import com.sonmar.incremental.request.TableCut;
import java.util.List;

/** Runs a fragment over both tiers of a table on the scan pool. */
@FunctionalInterface
public interface HistoryScanner {
    List<Batch> runFragment(TableCut cut, Fragment fragment);
}
