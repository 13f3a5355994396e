package com.sonmar.incremental.cube;

/** A query's cut is older than what the cache holds or can compute, so the query runs without it. */
final class CacheMissException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    CacheMissException() {
        super(null, null, false, false);
    }
}
