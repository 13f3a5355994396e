package com.sonmar.functions.expression;

/**
 * Everything beside its input that an expression's value may depend on.
 *
 * @param nowMicros the cut's timestamp, which is {@code now()}
 * @param timeZone the session's time zone, as {@code SHOW TimeZone} prints it
 * @param cutToken the value of {@code sonmar.current_cut()}
 */
public record EvaluationContext(long nowMicros, String timeZone, String cutToken) {
    private static final long NO_TIMESTAMP = Long.MIN_VALUE;

    /** Returns a context for expressions that do not depend on the cut. It refuses a relative time such as 'today'. */
    public static EvaluationContext withoutCut(String timeZone) {
        return new EvaluationContext(NO_TIMESTAMP, timeZone, "");
    }

    /** Returns the token without the cluster's suffix, so that {@code random()} also repeats at a cut that was saved without one. */
    public String getRandomSeed() {
        int index = cutToken.indexOf('.');
        return index < 0 ? cutToken : cutToken.substring(0, index);
    }

    public EvaluationContext withTimeZone(String newTimeZone) {
        return new EvaluationContext(nowMicros, newTimeZone, cutToken);
    }

    public boolean hasCut() {
        return nowMicros != NO_TIMESTAMP;
    }
}
