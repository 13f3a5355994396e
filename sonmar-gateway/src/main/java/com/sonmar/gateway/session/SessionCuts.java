package com.sonmar.gateway.session;

import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.metadata.Catalog;
import com.sonmar.union.Cut;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the cut of each statement of one session, and owns the pins that outlive a statement.
 *
 * <p>A cut is fresh for every statement that the gateway had received before the cut's round began, unless the session
 * itself has changed data since. So the cut that describes a statement, or plans a write, is kept as the <em>shared
 * cut</em> until the next socket read or change. A query takes it over: Parse, Bind and Execute cost one round, and no
 * two queries read the same round.
 */
final class SessionCuts {
    private final CutResolver resolver;
    private @Nullable PinnedCut sharedCut;
    private @Nullable PinnedCut transactionCut;
    private boolean hasShownTransactionCut;
    private boolean isSharedCutBeforeWrite;

    /** A cut for one statement. Closing it releases the pin if the statement is its {@code owner}. */
    record Lease(PinnedCut pinnedCut, boolean owner) implements AutoCloseable {
        @Override
        public void close() {
            if (owner) {
                pinnedCut.close();
            }
        }
    }

    SessionCuts(CutResolver resolver) {
        this.resolver = resolver;
    }

    /** Returns a fresh cut, which stays pinned until {@link #releaseSharedCut}. */
    PinnedCut getSharedCut() {
        if (sharedCut == null) {
            sharedCut = resolver.resolveFreshCut();
        }
        return sharedCut;
    }

    /** Like {@link #getSharedCut}, for a statement that only reads. */
    PinnedCut getSharedQueryCut() {
        if (sharedCut == null) {
            sharedCut = resolver.resolveQueryCut();
        }
        return sharedCut;
    }

    /** Returns a fresh cut that the caller closes. */
    PinnedCut takeFreshCut() {
        releaseCutBeforeWrite();
        PinnedCut cut = getSharedQueryCut();
        sharedCut = null;
        isSharedCutBeforeWrite = false;
        return cut;
    }

    boolean hasTransactionCut() {
        return transactionCut != null;
    }

    /** Returns the cut that the transaction holds, which its first call takes. */
    PinnedCut getTransactionCut() {
        hasShownTransactionCut = true;
        return getTransactionCutForWrite();
    }

    /** Like {@link #getTransactionCut}, for a statement that shows the client no rows. */
    PinnedCut getTransactionCutForWrite() {
        if (transactionCut == null) {
            transactionCut = takeFreshCut();
        }
        return transactionCut;
    }

    /** Returns whether a query has read the transaction's cut, which a write at a later one would contradict. */
    boolean hasShownTransactionCut() {
        return hasShownTransactionCut;
    }

    String formatToken(PinnedCut cut) {
        return resolver.formatToken(cut.getCut());
    }

    /** Returns the shared cut for its first write, which saves a round. It would give the later writes of a batch needless conflicts. */
    @Nullable
    Cut findCutForWrite() {
        return sharedCut == null || isSharedCutBeforeWrite ? null : sharedCut.getCut();
    }

    /** Records a write that may have resolved its own cut. A later read must not precede that one, as the shared cut does. */
    void recordWriteAtOwnCut() {
        isSharedCutBeforeWrite = true;
    }

    void releaseCutBeforeWrite() {
        if (isSharedCutBeforeWrite) {
            releaseSharedCut();
        }
    }

    /** Returns whether the gateway knows of DDL that {@code catalog} lacks. It costs no round. */
    boolean isOutdated(Catalog catalog) {
        return resolver.getCatalog().getContentVersion() > catalog.getContentVersion();
    }

    /** Returns the cut that plans a buffered write. The writes of a batch share it until DDL is known to follow it. */
    PinnedCut getPlanningCut() {
        if (sharedCut != null && isOutdated(sharedCut.getCatalog())) {
            releaseCutBeforeWrite();
        }
        return getSharedCut();
    }

    void releaseSharedCut() {
        isSharedCutBeforeWrite = false;
        if (sharedCut != null) {
            sharedCut.close();
            sharedCut = null;
        }
    }

    void releaseAll() {
        releaseSharedCut();
        hasShownTransactionCut = false;
        if (transactionCut != null) {
            transactionCut.close();
            transactionCut = null;
        }
    }
}
