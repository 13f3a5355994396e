package com.sonmar.archive;

import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/**
 * Holds a table's metadata in memory, so that Iceberg builds a snapshot on exactly one parent and never rebases or
 * retries it. The real commit is the catalog's compare-and-set.
 */
final class StagedTableOperations implements TableOperations {
    private final FileIO fileIo;
    private final ObjectLocations locations;
    private TableMetadata metadata;

    StagedTableOperations(TableMetadata parent, FileIO fileIo, ObjectLocations locations) {
        this.metadata = parent;
        this.fileIo = fileIo;
        this.locations = locations;
    }

    @Override
    public TableMetadata current() {
        return metadata;
    }

    @Override
    public TableMetadata refresh() {
        return metadata;
    }

    @Override
    public void commit(TableMetadata base, TableMetadata updated) {
        metadata = updated;
    }

    @Override
    public FileIO io() {
        return fileIo;
    }

    @Override
    public String metadataFileLocation(String fileName) {
        return locations.getLocation(fileName);
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(metadata.location(), metadata.properties());
    }
}
