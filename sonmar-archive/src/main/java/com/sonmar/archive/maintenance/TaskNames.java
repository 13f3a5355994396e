package com.sonmar.archive.maintenance;

/** The names of the leases under which a table's archive is written. */
public final class TaskNames {
    private TaskNames() {}

    public static String getTieringTask(long tableId) {
        return "tiering-" + tableId;
    }

    public static String getImportTask(long tableId) {
        return "import-" + tableId;
    }

    public static String getCommitTask(long tableId) {
        return "commit-" + tableId;
    }

    public static String getErasureTask(long tableId) {
        return "erasure-" + tableId;
    }
}
