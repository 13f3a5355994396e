package com.sonmar.kafka;

import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.coordinator.QueryRunner;
import com.sonmar.ingest.LogWriteService;
import com.sonmar.kafka.client.ClientSecrets;
import com.sonmar.log.LogClient;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.RegisterStore;

/** What the tasks on one gateway share. */
public record TaskServices(
        CatalogStore catalogs,
        RegisterStore registers,
        LogClient log,
        CutResolver cuts,
        QueryRunner queries,
        LogWriteService writer,
        ClientSecrets secrets) {
    /** Returns a version with all DDL that was acknowledged before the call. */
    Catalog readFreshCatalog() {
        try (PinnedCut cut = cuts.resolveFreshCut()) {
            return cut.getCatalog();
        }
    }
}
