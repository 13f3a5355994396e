package com.sonmar.ingest;

import com.google.common.hash.HashCode;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.execution.plan.PlanNode;
import com.sonmar.ingest.mutation.LaterWrites;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.LogRegister;
import com.sonmar.log.TableKeys;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.union.Cut;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes that are evaluated and validated when they are added, and stored by one commit, together with the transaction's DDL. One
 * thread uses it at a time. After an error it can only be rolled back to a savepoint or closed, and after a commit only closed.
 */
public interface WriteTransaction extends AutoCloseable {
    /**
     * Evaluates a write, whose scans see the transaction's earlier writes and DDL, and returns its provisional row count. Once an
     * idempotency key of the transaction is known to have committed, that is the recorded count.
     */
    default long add(WriteCommand command, WriteOptions options) {
        return add(command, options, null);
    }

    /** @param transactionCut if not null, returns the cut that replaces a fresh one, and which stays pinned until {@link #close} */
    long add(WriteCommand command, WriteOptions options, @Nullable Supplier<PinnedCut> transactionCut);

    /** Returns the cut at which the last write, which must scan a table, read it. */
    Cut getLastReadCut();

    /**
     * Returns a plan for {@code cut}, whose catalog lacks the transaction's DDL, in which the scans of {@code plan} see that DDL and
     * the transaction's writes. Later writes do not change it. If a concurrent write changes a stored row from which the
     * buffered rows of a scanned table were computed, the commit fails with SQLSTATE 40001.
     */
    PlanNode overlayPlan(PlanNode plan, PinnedCut cut);

    /** Returns whether {@link #overlayPlan} may change a scan of the table. */
    boolean hasChanges(long tableId);

    /** Declares a table that the transaction's DDL creates. It is empty, and its ID is the one that it will have. */
    void createTable(TableDefinition table);

    /** Discards the writes to a table that the transaction's DDL truncates or drops, and treats it as empty from now on. */
    void clearTable(TableDefinition table);

    /** Declares that the transaction's DDL renames a table or changes its columns. {@code table} is the definition before that. */
    void alterTable(TableDefinition table);

    /** Makes a DDL statement with {@code digest} a part of what a retry must repeat. */
    void addSchemaStatement(HashCode digest);

    /**
     * Gives each attempt of the commit further conditions. {@code createConditions} is called after the parts are staged, and must
     * throw once a condition can no longer hold.
     */
    void setConditions(Supplier<List<CommitCondition>> createConditions);

    /**
     * Makes the commit fail with SQLSTATE 40001 if a concurrent write changes a row that UPDATE, DELETE or ON CONFLICT changes. That
     * includes later upserts of whole rows, which otherwise have no condition.
     */
    void forbidReplay();

    /** Stores {@code register} with the commit, which fails with SQLSTATE 40001 unless the register has the previous version. */
    void addRegister(LogRegister register);

    /** Makes the commit call {@code check} with each catalog whose content version it is sent with. An exception fails it. */
    void addCatalogCheck(Consumer<Catalog> check);

    /** Makes the commit fail other transactions' conditions on {@code keys}, as if it had written them. */
    void addWrittenKeys(TableKeys keys);

    /** Makes others' changes of a keyed table since {@code boundary}, which the caller has pinned, override the transaction's rows. */
    void keepLaterWrites(long tableId, LaterWrites.Boundary boundary);

    /**
     * Makes the commit apply catalog edits. {@code createEdits} derives at least one from the latest catalog, or throws; it may be
     * called again.
     */
    void setSchemaChange(Function<Catalog, List<CatalogEdit>> createEdits);

    /** Releases the pins of the statements' cuts, for a transaction that becomes idle. The commit takes them again. */
    void releaseCuts();

    /** Returns a marker for {@link #rollBackTo}. The marker of an empty transaction is 0. */
    int createSavepoint();

    /** Discards the writes and declarations after {@code savepoint}, also a failed write, and accepts writes again. */
    void rollBackTo(int savepoint);

    /**
     * Stores the transaction. A retry of one with an idempotency key stores nothing: it returns the recorded outcome, or fails with
     * SQLSTATE 22023 if its statements differ, or 55000 if the first attempt's rows are known to be gone.
     *
     * @param reportedWriteCount the number of first writes whose provisional row counts the client has received. If a concurrent
     *     write changes one of those, the error is SQLSTATE 40001.
     */
    CommitOutcome commit(int reportedWriteCount);

    /** Discards what is not committed and releases its memory. */
    @Override
    void close();
}
