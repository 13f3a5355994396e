package com.sonmar.tiering.importer;

/**
 * What an import did.
 *
 * @param skippedFileCount the files whose content had been imported before
 */
public record ImportResult(int fileCount, long rowCount, int skippedFileCount) {}
