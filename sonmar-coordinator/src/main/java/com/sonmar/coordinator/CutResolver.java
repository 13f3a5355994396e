package com.sonmar.coordinator;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.SavedCut;
import com.sonmar.log.Barrier;
import com.sonmar.log.CatalogCommitter;
import com.sonmar.log.CommitResult;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.union.Cut;
import java.util.List;
import java.util.function.Function;

/** Issues and pins cuts. Thread-safe. */
public interface CutResolver {
    /** Returns a cut that includes every write and schema change acknowledged before the call. */
    PinnedCut resolveFreshCut();

    /** Like {@link #resolveFreshCut}, for a query. Under load it may wait a few milliseconds for other queries. */
    default PinnedCut resolveQueryCut() {
        return resolveFreshCut();
    }

    /** Pins an earlier cut. Throws SQLSTATE 72000 if it has expired and is not saved, and 22023 if this cluster cannot have issued it. */
    PinnedCut resolveCut(Cut cut);

    /** Like {@link #resolveCut}, for a write. Its cut lasts for {@code cut.retention} from the end of its last pin, whatever its timestamp. */
    default PinnedCut resolveRetainedCut(Cut cut) {
        return resolveCut(cut);
    }

    /** Returns the token that clients get for {@code cut}. */
    default String formatToken(Cut cut) {
        return cut.toToken();
    }

    /** Pins the cut of a token. */
    default PinnedCut resolveToken(String token) {
        return resolveCut(Cut.parseToken(token));
    }

    /** Pins the cut of a token, or the saved cut of that name. An unknown name or another cluster's token is SQLSTATE 22023. */
    default PinnedCut resolveReference(String tokenOrName) {
        if (Cut.hasTokenPrefix(tokenOrName)) {
            return resolveToken(tokenOrName);
        }
        try (PinnedCut fresh = resolveFreshCut()) {
            SavedCut saved = fresh.getCatalog()
                    .findSavedCut(tokenOrName)
                    .orElseThrow(() -> SqlState.INVALID_PARAMETER_VALUE.toException(
                            "\"%.64s\" is neither a cut token nor the name of a saved cut", tokenOrName));
            return resolveCut(Cut.of(saved));
        }
    }

    /** Pins the latest known cut at or before a time. Throws SQLSTATE 72000 if there is none shortly before it, and 22023 for a future time. */
    default PinnedCut resolveTime(long timestampMicros) {
        throw new UnsupportedOperationException("this resolver keeps no history of cuts");
    }

    /** Returns the catalog version that fresh cuts currently use. It may be stale. */
    Catalog getCatalog();

    /** Makes a catalog version's content visible on every gateway, by completing its barrier, and adopts it here. */
    void publish(long catalogVersion);

    /** Commits catalog edits together with a commit record, as {@link CatalogCommitter#commitChange} does, and adopts them here. */
    CommitResult commitSchemaChange(
            Function<Catalog, List<CatalogEdit>> createEdits, Function<Barrier, CommitResult> commitRecord);
}
