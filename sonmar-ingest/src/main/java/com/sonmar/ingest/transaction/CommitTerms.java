package com.sonmar.ingest.transaction;

import com.sonmar.ingest.WriteTransaction;
import com.sonmar.ingest.mutation.LaterWrites;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.LogRegister;
import com.sonmar.log.TableKeys;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a commit has besides its rows and idempotency keys. {@link WriteTransaction} describes each. */
final class CommitTerms {
    final List<LogRegister> registers = new ArrayList<>();
    final List<TableKeys> writtenKeys = new ArrayList<>();
    final Map<Long, LaterWrites.Boundary> truncateBoundariesByTableId = new HashMap<>();
    final List<Consumer<Catalog>> catalogChecks = new ArrayList<>();

    @Nullable
    Supplier<List<CommitCondition>> conditionSource;

    @Nullable
    Function<Catalog, List<CatalogEdit>> editSource;

    /** Null unless the commit deletes archived rows. */
    @Nullable
    ErasureCommit erasure;

    boolean isEmpty() {
        return !hasEffect() && conditionSource == null && writtenKeys.isEmpty() && catalogChecks.isEmpty();
    }

    /** Returns whether the commit has an effect even without rows. */
    boolean hasEffect() {
        return !registers.isEmpty() || changesCatalog();
    }

    boolean changesCatalog() {
        return editSource != null || erasure != null;
    }

    List<CommitCondition> createConditions() {
        return conditionSource == null ? List.of() : conditionSource.get();
    }

    void checkCatalog(Catalog catalog) {
        catalogChecks.forEach(check -> check.accept(catalog));
    }
}
