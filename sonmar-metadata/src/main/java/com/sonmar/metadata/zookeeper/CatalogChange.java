package com.sonmar.metadata.zookeeper;

import com.sonmar.metadata.CatalogEdit;

/**
 * One stored catalog version.
 *
 * @param commitId lets the writer recognize its change after a lost reply
 */
record CatalogChange(long commitId, long contentVersion, CatalogEdit edit) {}
