package com.sonmar.tiering.importer;

import com.sonmar.archive.ImportLedger;
import java.util.List;
import java.util.Set;

/**
 * What an import has to change in a table.
 *
 * @param files the files to load
 * @param replacedSources the ledger entries whose remaining rows are removed
 * @param reloadedSources those of {@code replacedSources} whose unchanged file is loaded again
 * @param expiredFiles files that were imported before and lack rows, none of which the table's retention admits
 */
record ImportPlan(
        List<SourceFile> files,
        Set<ImportLedger.Source> replacedSources,
        Set<ImportLedger.Source> reloadedSources,
        List<SourceFile> expiredFiles,
        ImportLedger.Copies copies) {
    boolean changesTable() {
        return !files.isEmpty() || !replacedSources.isEmpty();
    }
}
