package com.sonmar.ingest.transaction;

import com.sonmar.ingest.WriteTransaction;
import com.sonmar.log.CommitCondition;
import com.sonmar.log.LogRegister;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a commit has besides its rows and idempotency keys. {@link WriteTransaction} describes each. */
final class CommitTerms {
    final List<LogRegister> registers = new ArrayList<>();

    @Nullable
    Supplier<List<CommitCondition>> conditionSource;

    @Nullable
    Function<Catalog, List<CatalogEdit>> editSource;

    @Nullable
    Consumer<Catalog> catalogCheck;

    boolean isEmpty() {
        return !hasEffect() && conditionSource == null && catalogCheck == null;
    }

    /** Returns whether the commit has an effect even without rows. */
    boolean hasEffect() {
        return !registers.isEmpty() || editSource != null;
    }

    List<CommitCondition> createConditions() {
        return conditionSource == null ? List.of() : conditionSource.get();
    }

    void checkCatalog(Catalog catalog) {
        if (catalogCheck != null) {
            catalogCheck.accept(catalog);
        }
    }
}
