package com.sonmar.log;

/**
 * Makes a content version of the catalog visible. Commits with an older content version are refused after it.
 *
 * @param commitId the ID of the pending catalog change that the barrier commits, or {@link #NO_COMMIT_ID}
 * @param payload the catalog changes, for a restore; it is empty in a reply
 */
public record Barrier(long version, long commitId, byte[] payload) {
    public static final long NO_COMMIT_ID = 0;

    /** Returns a barrier that commits no pending change and has no payload. */
    public static Barrier createEmpty(long version) {
        return new Barrier(version, NO_COMMIT_ID, new byte[0]);
    }
}
