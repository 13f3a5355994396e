package com.sonmar.incremental.request;

/** Where segments are stored. Each medium has its own budget. */
public enum Medium {
    MEMORY,
    /** Mapped temporary files, which the operating system caches. */
    DISK
}
