package com.sonmar.testsupport;

import java.util.List;

/** How the result of a generated query compares with PostgreSQL's. */
enum Verdict {
    EQUAL_ROWS,
    /** Both systems raise an error. */
    REJECTED,
    /** Only PostgreSQL rejects the query, for a reason other than a value. */
    ACCEPTED_BY_SONMAR_ONLY,
    UNSUPPORTED,
    /** A value causes an error in one system only. SQL does not specify which expressions are evaluated on which rows. */
    EVALUATION_ORDER,
    WRONG;

    static Verdict compareResults(QueryResult actual, QueryResult expected) {
        if (actual.state().startsWith("XX") || actual.state().startsWith("08")) {
            return WRONG;
        }
        if (!expected.isSuccess()) {
            return !actual.isSuccess() ? REJECTED : expected.isDataError() ? EVALUATION_ORDER : ACCEPTED_BY_SONMAR_ONLY;
        }
        if (actual.state().equals("0A000") || (actual.state().equals("53200") && hasLongValue(expected))) {
            return UNSUPPORTED;
        }
        if (actual.isDataError()) {
            return EVALUATION_ORDER;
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
