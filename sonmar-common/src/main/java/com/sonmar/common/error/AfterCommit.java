package com.sonmar.common.error;

/** What runs between a commit and its acknowledgement. A client takes any error but SQLSTATE 40003 for "nothing was written". */
public final class AfterCommit {
    private AfterCommit() {}

    /** Returns the error to report for {@code failure}, which has followed the commit. */
    public static SonmarException toError(Throwable failure) {
        return new SonmarException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "the transaction has committed, but its statement did not finish: "
                        + SonmarException.from(failure).getMessage(),
                failure);
    }
}
