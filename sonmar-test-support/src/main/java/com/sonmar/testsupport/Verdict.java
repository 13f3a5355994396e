package com.sonmar.testsupport;

import java.util.List;

/** How the result of a generated query compares with PostgreSQL's. */
public enum Verdict {
    EQUAL_ROWS,
    /** The rows differ only where PostgreSQL's own results vary with the order of its input. */
    EQUAL_WHERE_SPECIFIED,
    /** The rows differ for a reason that the test lists. */
    KNOWN_DIFFERENCE,
    /** Both systems raise an error. */
    REJECTED,
    /** Only PostgreSQL rejects the query, for a reason other than a value. */
    ACCEPTED_BY_SONMAR_ONLY,
    UNSUPPORTED,
    /** PostgreSQL rejects a value that only one system reaches. SQL does not specify which values are evaluated. */
    EVALUATION_ORDER,
    WRONG;

    public static Verdict compareResults(QueryResult actual, QueryResult expected) {
        if (actual.state().startsWith("XX")
                || actual.state().startsWith("08")
                || expected.state().startsWith("080")) {
            return WRONG;
        }
        if (!expected.isSuccess()) {
            return !actual.isSuccess() ? REJECTED : expected.isDataError() ? EVALUATION_ORDER : ACCEPTED_BY_SONMAR_ONLY;
        }
        if (actual.state().equals("0A000") || (actual.state().equals("53200") && hasLongValue(expected))) {
            return UNSUPPORTED;
        }
        return actual.findDifference(expected).isEmpty() ? EQUAL_ROWS : WRONG;
    }

    /** Returns whether a value exceeds the least limit that docs/sql.md states for computed values. */
    private static boolean hasLongValue(QueryResult result) {
        return result.rows().stream()
                .flatMap(List::stream)
                .anyMatch(value -> value != null && value.length() > 4 << 20);
    }
}
