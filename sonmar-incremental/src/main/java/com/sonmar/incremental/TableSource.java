package com.sonmar.incremental;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.execution.fragment.Fragment;
import java.util.List;
import java.util.function.Consumer;

/** Reads a table from both tiers, through one archive snapshot, at any committed positions that are not before its coverage. */
public interface TableSource {
    TableDefinition getDefinition();

    /** Returns a value that changes whenever the table's rows change other than through the log. */
    String getContentId();

    List<Long> getCoveredPositions();

    /** Returns the same content through the newest known snapshot, because workers soon free the tails of older ones. */
    TableSource renewSnapshot();

    /** Returns the number of rows in the snapshot. */
    long getArchivedRowCount();

    /** Runs a fragment across the cluster. */
    List<Batch> runFragment(Fragment fragment, List<Long> positions);

    /** Passes every column of the rows of one shard of a keyed table to {@code consumer}, one batch at a time. */
    void readShard(int shard, List<Long> positions, Consumer<Batch> consumer);

    /** Runs a step that does not block, at a lower priority than queries from the cache, and waits for it. */
    void runBackgroundStep(Runnable step);

    /** Returns false if another replica should answer while many slices are being scanned. */
    boolean mayWait();

    /** Returns the number of queries that the query's gateway is running. */
    int getRunningQueryCount();
}
