package com.sonmar.metadata;

/**
 * Catalog edits that wait for the log's decision. They become catalog versions if the barrier of {@link #getVersion} has {@code
 * commitId}, and are dropped if it has another ID.
 *
 * @param commitId never 0
 * @param baseContentVersion the content version that the edits were derived from
 */
public record PendingChange(long commitId, long baseContentVersion, CommitCopy copy) {
    public long getVersion() {
        return copy.getVersion();
    }
}
