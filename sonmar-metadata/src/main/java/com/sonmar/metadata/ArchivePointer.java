package com.sonmar.metadata;

/** The head of a table's archive: an Iceberg metadata file, its current snapshot and that snapshot's offsets file. */
public record ArchivePointer(String metadataLocation, long snapshotId, String offsetsLocation) {}
