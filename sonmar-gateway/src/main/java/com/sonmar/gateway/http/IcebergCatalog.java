package com.sonmar.gateway.http;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.sonmar.archive.Archive;
import com.sonmar.archive.ArchiveSettings;
import com.sonmar.archive.PublishedMetadata;
import com.sonmar.archive.erasure.ArchiveEraser;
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
import com.sonmar.ingest.IngestSettings;
import com.sonmar.log.LogReader;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.TableEntry;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The read operations of the Iceberg REST catalog protocol, under {@code /iceberg}. A table's snapshot is that of a fresh
 * cut, so its files stay for {@code cut.retention}. Readers bring their own object-store credentials.
 */
public final class IcebergCatalog {
    static final String PATH_PREFIX = "/iceberg/";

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
    private final SnapshotCutResolver snapshotResolver;
    private final Archive archive;
    private final String objectPrefix;
    private final Settings settings;

    public IcebergCatalog(SessionServices services, LogReader log, ArchiveEraser eraser, Settings settings) {
        this.services = services;
        snapshotResolver = new SnapshotCutResolver(
                services.cutResolver(), log, eraser, settings.get(IngestSettings.CONFLICT_TIMEOUT));
        archive = eraser.archive();
        objectPrefix = eraser.metadata().getClusterInfo().getObjectPrefix();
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
                        new RelationName(schema.name(), URLDecoder.decode(path.group(3), StandardCharsets.UTF_8)));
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

    private void putTable(ObjectNode body, User user, RelationName name) {
        try (PinnedCut cut = snapshotResolver.resolveCut(catalog -> {
            TableEntry table = getTable(catalog, name);
            services.getPermissions(user).checkPrivilege(table.definition(), Privilege.READ);
            return table;
        })) {
            putMetadata(body, getTable(cut.getCatalog(), name));
        }
    }

    private static TableEntry getTable(Catalog catalog, RelationName name) {
        String storedName = name.toStoredName();
        return catalog.findTable(storedName)
                .filter(_ -> catalog.splitName(storedName).equals(name))
                .orElseThrow(() -> toNotFound(SqlState.UNDEFINED_TABLE, "table", storedName));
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
