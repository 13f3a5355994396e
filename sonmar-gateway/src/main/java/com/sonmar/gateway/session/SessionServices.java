package com.sonmar.gateway.session;

import com.sonmar.archive.maintenance.MaintenanceClient;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.QueryRunner;
import com.sonmar.gateway.audit.AuditLog;
import com.sonmar.gateway.pgcatalog.PostgresCatalog;
import com.sonmar.gateway.schema.TableChangeDetector;
import com.sonmar.gateway.security.Authenticator;
import com.sonmar.gateway.security.Permissions;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.system.SystemTables;
import com.sonmar.ingest.WriteService;
import com.sonmar.kafka.SourceCatalog;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.sql.Planner;
import java.util.Map;

/**
 * What all sessions of a gateway share.
 *
 * @param clusterSettings read-only session settings that describe the cluster, by name
 */
public record SessionServices(
        Planner planner,
        QueryAdmission admission,
        LoadShedder loadShedder,
        QueryLog queryLog,
        RecentQueries recentQueries,
        AuditLog auditLog,
        TemporarySchemas temporarySchemas,
        CutResolver cutResolver,
        QueryRunner queryRunner,
        WriteService writeService,
        CatalogStore catalogStore,
        TableChangeDetector changeDetector,
        MaintenanceClient maintenanceClient,
        StatementMetrics metrics,
        SystemTables systemTables,
        PostgresCatalog postgresCatalog,
        ClusterSessions sessions,

        Authenticator authenticator,
        SourceCatalog sources,
        Map<String, String> clusterSettings) {
    /** The built-in user's own permissions do not depend on the catalog, so its statements need not ask the store for it. */
    public Permissions getPermissions(User user) {
        return new Permissions(user, user.equals(User.ADMIN) ? cutResolver.getCatalog() : catalogStore.getCached());
    }
}
