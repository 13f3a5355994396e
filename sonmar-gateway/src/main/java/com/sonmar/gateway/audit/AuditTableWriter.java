package com.sonmar.gateway.audit;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.gateway.session.GatewaySession;
import com.sonmar.gateway.session.SessionServices;
import com.sonmar.ingest.WriteCommand;
import com.sonmar.ingest.WriteOptions;
import com.sonmar.ingest.WriteTransaction;
import com.sonmar.ingest.format.InputFormat;
import com.sonmar.metadata.Catalog;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends the events of a gateway's {@link AuditLog} to the audit table, each exactly once while the gateway runs. */
public final class AuditTableWriter implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditTableWriter.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private final SessionServices services;
    private final AuditTable table;
    private final Thread thread;

    public AuditTableWriter(SessionServices services) {
        this.services = services;
        table = services.auditLog().getTable();
        thread = Thread.ofVirtual().name("audit-table-writer").unstarted(this::writeBatches);
        thread.start();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void writeBatches() {
        try {
            while (true) {
                byte[] batch = services.auditLog().takeBatch().getBytes(StandardCharsets.UTF_8);
                WriteOptions options = new WriteOptions("UTC", "audit-" + UUID.randomUUID());
                while (!tryWriteBatch(batch, options)) {
                    Thread.sleep(RETRY_DELAY);
                }
            }
        } catch (InterruptedException e) {
            LOGGER.debug("The gateway is stopping", e);
        }
    }

    private boolean tryWriteBatch(byte[] batch, WriteOptions options) {
        try (WriteTransaction transaction = services.writeService().beginTransaction()) {
            InputFormat format =
                    InputFormat.forContentType("application/x-ndjson").orElseThrow();
            transaction.add(
                    new WriteCommand.Load(getOrCreateTable(), format, new ByteArrayInputStream(batch)), options);
            transaction.commit(0);
            services.auditLog().setFailing(false);
            return true;
        } catch (RuntimeException e) {
            LOGGER.warn("Cannot append to the audit table {}: {}", table.name(), e.toString());
            services.auditLog().setFailing(true);
            return false;
        }
    }

    private TableDefinition getOrCreateTable() {
        Catalog catalog = readFreshCatalog();
        if (table.findDefinition(catalog).isEmpty()
                && table.findProblem(catalog).isEmpty()) {
            table.listCreateStatements().forEach(sql -> GatewaySession.executeAsAdmin(services, sql));
            catalog = readFreshCatalog();
        }
        if (table.findProblem(catalog).orElse(null) instanceof String problem) {
            throw SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE.toException("%s", problem);
        }
        return table.findDefinition(catalog).orElseThrow();
    }

    private Catalog readFreshCatalog() {
        try (PinnedCut cut = services.cutResolver().resolveFreshCut()) {
            return cut.getCatalog();
        }
    }
}
