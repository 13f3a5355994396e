package com.sonmar.sql.syntax;

import com.sonmar.common.type.Value;
import java.util.List;

/**
 * A statement's text without the literal values that cannot change its plan.
 *
 * @param key equal for two statements only if their syntax trees differ in nothing but the values of {@code literals}
 * @param literals the distinct values, by slot
 * @param occurrences in the order of the text
 */
public record Shape(String key, List<Value> literals, List<Occurrence> occurrences) {
    /** The token of a literal, from {@code start} to {@code end}, exclusive. The text of a pinned one is part of the key. */
    public record Occurrence(int start, int end, int slot, boolean isPinned) {}
}
