package com.sonmar.gateway.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.LogCoverage;
import com.sonmar.archive.PublishedMetadata;
import com.sonmar.archive.erasure.ErasureLog;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Schema;
import com.sonmar.common.schema.RelationName;
import com.sonmar.common.security.Privilege;
import com.sonmar.common.settings.Settings;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.gateway.schema.StagingNames;
import com.sonmar.gateway.security.User;
import com.sonmar.gateway.session.SessionServices;
import com.sonmar.log.LogReader;
import com.sonmar.log.TableLogReader;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The read operations of the Iceberg REST catalog protocol, under {@code /iceberg}. A table's snapshot is that of a fresh
 * cut, so its files stay for {@code cut.retention}. Readers bring their own object-store credentials.
 */
public final class IcebergCatalog {
    static final String PATH_PREFIX = "/iceberg/";
    private static final int MAX_ROUND_COUNT = 10;

    private static final Pattern NAMESPACE_PATH = Pattern.compile("v1/namespaces/([^/]+)(/tables(?:/([^/]+))?)?");
    private static final Pattern PARENT_PARAMETER = Pattern.compile("(?:^|&)parent=([^&]+)");
    private static final List<String> ENDPOINTS = List.of(
            "GET /v1/{prefix}/namespaces",
            "GET /v1/{prefix}/namespaces/{namespace}",
            "HEAD /v1/{prefix}/namespaces/{namespace}",
            "GET /v1/{prefix}/namespaces/{namespace}/tables",
            "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
            "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}");

    private final SessionServices services;
    private final LogReader log;
    private final Archive archive;
    private final String objectPrefix;
    private final Settings settings;

    /** By table ID, the last replacement of rows that this process has seen archived whole. */
    private final Map<Long, Replacement> archivedReplacements = new ConcurrentHashMap<>();

    /** An erasure whose transaction has also written rows to its table, as an UPDATE does. */
    private record Replacement(long truncateVersion, long sequenceNumber) {}

    public IcebergCatalog(
            SessionServices services, LogReader log, Archive archive, String objectPrefix, Settings settings) {
        this.services = services;
        this.log = log;
        this.archive = archive;
        this.objectPrefix = objectPrefix;
        this.settings = settings;
    }

    HttpReply serveRequest(User user, String method, URI uri) {
        if (!method.equals("GET") && !method.equals("HEAD")) {
            throw new HttpFailure(
                    HttpURLConnection.HTTP_FORBIDDEN,
                    SqlState.READ_ONLY_SQL_TRANSACTION,
                    "the catalog is read-only; write through SQL or /v1/tables/{table}/events");
        }
        ObjectNode body = readResource(
                user, uri.getRawPath().substring(PATH_PREFIX.length()), Objects.requireNonNullElse(uri.getQuery(), ""));
        return HttpReply.ofJson(
                method.equals("HEAD") ? HttpURLConnection.HTTP_NO_CONTENT : HttpURLConnection.HTTP_OK, body);
    }

    /** Returns the protocol's form of an error, whose type tells a client which exception to throw. */
    static HttpReply createErrorReply(SonmarException error) {
        int status = HttpFailure.getStatus(error);
        String type = switch (error.getState()) {
            case UNDEFINED_TABLE -> "NoSuchTableException";
            case INVALID_SCHEMA_NAME -> "NoSuchNamespaceException";
            default -> "RESTException";
        };
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        body.putObject("error")
                .put("message", error.getMessage())
                .put("type", type)
                .put("code", status);
        return HttpReply.ofJson(status, body);
    }

    private ObjectNode readResource(User user, String rawPath, String query) {
        ObjectNode body = JsonNodeFactory.instance.objectNode();
        Matcher path = NAMESPACE_PATH.matcher(rawPath);
        if (rawPath.equals("v1/config")) {
            putStorageDefaults(body.putObject("defaults"));
            body.putObject("overrides");
            ENDPOINTS.forEach(body.putArray("endpoints")::add);
        } else if (rawPath.equals("v1/namespaces")) {
            putNamespaces(body.putArray("namespaces"), query);
        } else if (!path.matches()) {
            throw toNotFound(SqlState.UNDEFINED_OBJECT, "catalog path", rawPath);
        } else {
            Catalog catalog = readFreshCatalog();
            Schema schema = getSchema(catalog, URLDecoder.decode(path.group(1), StandardCharsets.UTF_8));
            if (path.group(2) == null) {
                body.putArray("namespace").add(schema.name());
                body.putObject("properties");
            } else if (path.group(3) == null) {
                putIdentifiers(body.putArray("identifiers"), catalog, schema);
            } else {
                putTable(
                        body,
                        user,
                        new RelationName(schema.name(), URLDecoder.decode(path.group(3), StandardCharsets.UTF_8))
                                .toStoredName());
            }
        }
        return body;
    }

    private Catalog readFreshCatalog() {
        try (PinnedCut cut = services.cutResolver().resolveFreshCut()) {
            return cut.getCatalog();
        }
    }

    private static Schema getSchema(Catalog catalog, String name) {
        return catalog.findSchema(name)
                .filter(schema -> !schema.isTemporary())
                .orElseThrow(() -> toNotFound(SqlState.INVALID_SCHEMA_NAME, "namespace", name));
    }

    private void putNamespaces(ArrayNode namespaces, String query) {
        Matcher parent = PARENT_PARAMETER.matcher(query);
        if (parent.find()) {
            getSchema(readFreshCatalog(), parent.group(1));
        } else {
            readFreshCatalog().getSchemas().stream()
                    .filter(schema -> !schema.isTemporary())
                    .forEach(schema -> namespaces.addArray().add(schema.name()));
        }
    }

    private void putStorageDefaults(ObjectNode defaults) {
        List<URI> endpoints = settings.get(ArchiveSettings.ENDPOINTS);
        if (endpoints.size() > 1) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "setting %s divides the archive among %d endpoints, and an Iceberg reader can use only one",
                    ArchiveSettings.ENDPOINTS.key(), endpoints.size());
        }
        String region = settings.get(ArchiveSettings.REGION);
        defaults.put("s3.endpoint", endpoints.getFirst().toString())
                .put("s3.path-style-access", "true")
                .put("s3.region", region)
                .put("client.region", region);
    }

    private static void putIdentifiers(ArrayNode identifiers, Catalog catalog, Schema schema) {
        catalog.listRelationNames(schema).stream()
                .filter(name -> catalog.findTable(name).isPresent() && !StagingNames.isHiddenName(name))
                .forEach(name -> identifiers
                        .addObject()
                        .put("name", catalog.splitName(name).name())
                        .putArray("namespace")
                        .add(schema.name()));
    }

    private void putTable(ObjectNode body, User user, String name) {
        for (int roundCount = 0; roundCount < MAX_ROUND_COUNT; roundCount++) {
            try (PinnedCut cut = services.cutResolver().resolveFreshCut()) {
                TableEntry table = cut.getCatalog()
                        .findTable(name)
                        .orElseThrow(() -> toNotFound(SqlState.UNDEFINED_TABLE, "table", name));
                services.getPermissions(user).checkPrivilege(table.definition(), Privilege.READ);
                Optional<Replacement> replacement = findLastReplacement(table)
                        .filter(last -> !last.equals(
                                archivedReplacements.get(table.definition().id())));
                if (!needsRound(table, replacement.isPresent(), cut.getCut().positions())) {
                    replacement.ifPresent(
                            last -> archivedReplacements.put(table.definition().id(), last));
                    putMetadata(body, table);
                    return;
                }
                services.maintenanceClient()
                        .tier(table.definition().id(), cut.getCut().positions());
                replacement.ifPresent(
                        last -> archivedReplacements.put(table.definition().id(), last));
            }
            services.cutResolver().publish(services.catalogStore().readLatest().getVersion());
        }
        throw SqlState.SERIALIZATION_FAILURE.toException(
                "table \"%s\" was reloaded or updated after each of %d tiering rounds", name, MAX_ROUND_COUNT);
    }

    private Optional<Replacement> findLastReplacement(TableEntry table) {
        return archive.loadErasures(table).entries().reversed().stream()
                .filter(ErasureLog.Entry::hasLoggedRows)
                .findFirst()
                .map(entry -> new Replacement(table.definition().truncateVersion(), entry.sequenceNumber()));
    }

    /**
     * Returns whether the log may have rows of a transaction that the snapshot shows in part. The first rows may belong to the one that has
     * created, truncated or renamed the table, which was then never empty.
     */
    private boolean needsRound(TableEntry table, boolean hasNewReplacement, List<Long> positions) {
        LogCoverage coverage = archive.loadCoverage(table);
        return (hasNewReplacement || !coverage.hasRows())
                && TableLogReader.hasRowChanges(log, table.definition(), coverage.positions(), positions);
    }

    private void putMetadata(ObjectNode body, TableEntry table) {
        PublishedMetadata metadata = PublishedMetadata.publishTable(archive, table, objectPrefix);
        if (metadata.location() != null) {
            body.put("metadata-location", metadata.location());
        }
        body.putRawValue("metadata", new RawValue(metadata.json()));
        body.putObject("config");
    }

    private static HttpFailure toNotFound(SqlState state, String kind, String name) {
        return new HttpFailure(HttpURLConnection.HTTP_NOT_FOUND, state, kind + " \"" + name + "\" does not exist");
    }
}
