package com.sonmar.functions.expression;

/**
 * Everything beside its input that an expression's value may depend on.
 *
 * @param nowMicros the cut's timestamp, which is {@code now()}
 * @param timeZone the session's time zone, as {@code SHOW TimeZone} prints it
 * @param cutToken the value of {@code sonmar.current_cut()}, and the seed of {@code random()}
 */
public record EvaluationContext(long nowMicros, String timeZone, String cutToken) {}
