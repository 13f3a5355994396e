package com.sonmar.archive;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.metadata.TableEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/**
 * The Iceberg metadata that other engines get: a table's snapshot, with the table's current name and columns.
 *
 * @param location the file that holds {@code json}; null before the table's first commit
 */
public record PublishedMetadata(@Nullable String location, String json) {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    /**
     * Returns the metadata of {@code entry}. If the table was altered after its last commit, this writes another metadata
     * file, because some clients read the location, and others reload a table only when its location changes. The file's
     * content determines its name; a sweep deletes it, and the next call writes it again.
     */
    public static PublishedMetadata publishTable(Archive archive, TableEntry entry, String objectPrefix) {
        TableDefinition table = entry.definition();
        String tableLocation = ObjectLocations.getTableLocation(archive.getStore(), objectPrefix, table.id());
        TableMetadata committed = archive.loadSnapshot(entry).getMetadata();
        if (committed == null) {
            return new PublishedMetadata(
                    null, TableMetadataParser.toJson(IcebergSchemas.createMetadata(table, tableLocation)));
        }
        TableMetadata altered = IcebergSchemas.updateMetadata(committed, table);
        if (altered.currentSchemaId() == committed.currentSchemaId()
                && altered.properties().equals(committed.properties())) {
            return new PublishedMetadata(committed.metadataFileLocation(), TableMetadataParser.toJson(committed));
        }
        TableMetadata merged = mergeMetadata(committed, altered);
        String json = TableMetadataParser.toJson(merged);
        String location = "%s/altered/%s.metadata.json"
                .formatted(tableLocation, UUID.nameUUIDFromBytes(json.getBytes(StandardCharsets.UTF_8)));
        TableMetadataParser.overwrite(merged, archive.getFileIo().newOutputFile(location));
        return new PublishedMetadata(location, json);
    }

    /** Iceberg's builder would add the current time, and reject a snapshot that is ahead of this node's clock. */
    private static TableMetadata mergeMetadata(TableMetadata committed, TableMetadata altered) {
        ObjectNode json = toJsonTree(committed);
        json.setAll(toJsonTree(altered).retain("schemas", "current-schema-id", "properties"));
        json.withObject("/snapshots/0").put("schema-id", altered.currentSchemaId());
        return TableMetadataParser.fromJson(json.toString());
    }

    private static ObjectNode toJsonTree(TableMetadata metadata) {
        try {
            return (ObjectNode) MAPPER.readTree(TableMetadataParser.toJson(metadata));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
