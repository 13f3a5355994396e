package com.sonmar.incremental.request;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.execution.fragment.CacheUse;
import com.sonmar.execution.memory.PoolExhaustedException;

/** How the cache answered a request, or why it did not. */
public enum CacheOutcome {
    REFRESHED(true, "a view was refreshed"),
    FROM_SEGMENTS(true, "a new view was computed from rows in memory"),
    FROM_SUMMARY(true, "a new view was computed from a summary"),
    FROM_CUBE(true, "a new view was computed from a cube"),
    FROM_DISK(true, "a new view was computed from rows on a worker's disk"),
    SMALL_TABLE(true, "a copy of a small table"),
    SEEDED(true, "a new view was computed by a scan"),
    DISABLED(false, "sonmar.cache is off"),
    NOT_AGGREGATE(false, "the stage returns rows of a large table"),
    KEY_LOOKUP(false, "the stage looks up primary keys"),
    DEPENDS_ON_STATEMENT(false, "an expression reads a hidden column, or depends on the cut or the session"),
    UNKNOWN_PANEL(false, "the worker lacks the prepared panel"),
    FIRST_EXECUTION(false, "the first execution"),
    TOO_MANY_ROWS(false, "the rows do not fit in a worker's memory"),
    COLD(false, "the worker is loading the rows"),
    CHANGES_UNAVAILABLE(false, "the cut is older than the retained changes"),
    STATE_TOO_LARGE(false, "the groups do not fit in the cache"),
    MEMORY_IN_USE(false, "other views are using the worker's memory"),
    NOT_SUBTRACTABLE(false, "an aggregate cannot subtract the removed rows"),
    EVALUATION_ERROR(false, "an expression failed on a row"),
    FAILED(false, "the worker could not read the rows");

    private final boolean hasOutput;
    private final String explanation;

    CacheOutcome(boolean hasOutput, String explanation) {
        this.hasOutput = hasOutput;
        this.explanation = explanation;
    }

    /** Returns the miss that {@code failure} amounts to: a scan then gives the answer, or the query's own error. */
    public static CacheOutcome forFailure(SonmarException failure) {
        if (failure instanceof PoolExhaustedException) {
            return MEMORY_IN_USE;
        }
        SqlState state = failure.getState();
        if (state.isDataError()) {
            return EVALUATION_ERROR;
        }
        return state == SqlState.OUT_OF_MEMORY ? STATE_TOO_LARGE : FAILED;
    }

    public boolean hasOutput() {
        return hasOutput;
    }

    public CacheUse toCacheUse() {
        return new CacheUse(
                switch (this) {
                    case REFRESHED, SMALL_TABLE -> CacheUse.Kind.REFRESH;
                    case FROM_SEGMENTS, FROM_SUMMARY, FROM_CUBE, FROM_DISK -> CacheUse.Kind.NEW_VIEW;
                    default -> CacheUse.Kind.SCAN;
                },
                explanation);
    }
}
