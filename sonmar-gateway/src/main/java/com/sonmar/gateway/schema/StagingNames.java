package com.sonmar.gateway.schema;

import com.sonmar.common.schema.DeletedKeys;
import java.util.regex.Pattern;

/** The names of tables that uncommitted transactions of releases up to 0.3.0 have left. The next DDL drops them. */
public final class StagingNames {
    private static final Pattern NAME = Pattern.compile("_sonmar_staging_\\d{1,18}_\\p{XDigit}+");

    private StagingNames() {}

    public static boolean isStagingName(String name) {
        return NAME.matcher(name).matches();
    }

    /** Returns whether lists of tables and privileges omit {@code name}. */
    public static boolean isHiddenName(String name) {
        return isStagingName(name) || DeletedKeys.isTableName(name);
    }
}
