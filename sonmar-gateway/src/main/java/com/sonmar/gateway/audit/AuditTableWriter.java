package com.sonmar.gateway.audit;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.functions.scalar.Identifiers;
import com.sonmar.gateway.security.Roles;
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
    private static final String COLUMNS = """
            (event_time timestamptz NOT NULL, event text, user_name text, role_name text, gateway text, pid integer, outcome text, detail text)
            WITH (time_column = 'event_time', buckets = 1)""";

    private final SessionServices services;
    private final String tableName;
    private final Thread thread;

    public AuditTableWriter(SessionServices services, String tableName) {
        this.services = services;
        this.tableName = tableName;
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
            return true;
        } catch (RuntimeException e) {
            LOGGER.warn("Cannot append to the audit table {}: {}", tableName, e.toString());
            return false;
        }
    }

    private TableDefinition getOrCreateTable() {
        if (readFreshCatalog().findTable(tableName).isEmpty()) {
            GatewaySession.executeAsAdmin(
                    services, "CREATE TABLE IF NOT EXISTS " + Identifiers.quoteIdentifier(tableName) + COLUMNS);
        }
        Catalog catalog = readFreshCatalog();
        TableDefinition table = catalog.getTable(tableName).definition();
        if (new Roles(catalog)
                .findRole(catalog.getAccess(table.id()).ownerId())
                .filter(Account::superuser)
                .isEmpty()) {
            throw SqlState.INSUFFICIENT_PRIVILEGE.toException("its owner is no superuser");
        }
        return table;
    }

    private Catalog readFreshCatalog() {
        try (PinnedCut cut = services.cutResolver().resolveFreshCut()) {
            return cut.getCatalog();
        }
    }
}
