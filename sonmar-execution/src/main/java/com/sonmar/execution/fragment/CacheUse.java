package com.sonmar.execution.fragment;
/** Whether a cache answered a fragment, and how, or why not. */
public record CacheUse(boolean isUsed, String explanation) {
    public static final CacheUse NOT_APPLICABLE = new CacheUse(false, "the stage exchanges rows between workers");

    public String format() {
        return (isUsed ? "used (" : "not used (") + explanation + ")";
    }
}
