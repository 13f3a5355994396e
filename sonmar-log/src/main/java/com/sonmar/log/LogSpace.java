package com.sonmar.log;

/** How full the log nodes' disks are. */
public enum LogSpace {
    SUFFICIENT,
    /** The log of some node takes over three quarters of the space that it may use, so it needs a trim. */
    LOW,
    /** The commit shard has only the space that a trim needs. */
    EXHAUSTED
}
