package com.sonmar.gateway.session;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.SavedCut;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.gateway.schema.PendingSchemaChanges;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.union.Cut;
import java.util.List;
import java.util.function.Function;

/** Saves and drops cuts, and returns only when every gateway's next cut shows the change. No rollback undoes it. */
record SavedCuts(GatewaySession session) {
    private static final int MAX_NAME_LENGTH = 63;

    void saveCut(String name, String tokenOrName) {
        if (name.isEmpty() || name.length() > MAX_NAME_LENGTH || Cut.hasTokenPrefix(name)) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "invalid name \"%.64s\" for a saved cut: expected 1 to %d characters that do not begin like a token",
                    name, MAX_NAME_LENGTH);
        }
        try (PinnedCut pinned = session.getServices().cutResolver().resolveReference(tokenOrName)) {
            pinned.checkExactCatalog();
            Cut cut = pinned.getCut();
            commitEdit(catalog -> {
                if (catalog.findSavedCut(name).isPresent()) {
                    throw SqlState.DUPLICATE_OBJECT.toException("saved cut \"%s\" already exists", name);
                }
                return CatalogEdit.forObject(new SavedCut(
                        catalog.getVersion() + 1, name, cut.catalogVersion(), cut.positions(), cut.timestampMicros()));
            });
        }
    }

    void dropCut(String name) {
        commitEdit(catalog -> CatalogEdit.forRemoval(catalog.findSavedCut(name)
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.toException("saved cut \"%s\" does not exist", name))
                .id()));
    }

    private void commitEdit(Function<Catalog, CatalogEdit> createEdit) {
        session.getCuts().releaseSharedCut();
        SessionServices services = session.getServices();
        PendingSchemaChanges.publishChange(
                services.cutResolver(), services.catalogStore().editCatalog(createEdit.andThen(List::of)));
    }
}
