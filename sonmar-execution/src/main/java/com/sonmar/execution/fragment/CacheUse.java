package com.sonmar.execution.fragment;
/** Whether a cache answered a fragment, and how, or why not. */
public record CacheUse(Kind kind, String explanation) {
    public static final CacheUse NOT_APPLICABLE = new CacheUse(Kind.SCAN, "the stage exchanges rows between workers");

    public enum Kind {
        REFRESH,
        NEW_VIEW,
        SUMMARY,
        SCAN
    }

    public boolean isUsed() {
        return kind != Kind.SCAN;
    }

    public String format() {
        return (isUsed() ? "used (" : "not used (") + explanation + ")";
    }
}
