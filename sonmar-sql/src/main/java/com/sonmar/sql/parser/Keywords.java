package com.sonmar.sql.parser;

import java.util.Set;

/** PostgreSQL 15's keyword categories. */
final class Keywords {
    static final Set<String> RESERVED = toSet("""
            all analyse analyze and any array as asc asymmetric both case cast check collate column constraint create
            current_catalog current_date current_role current_time current_timestamp current_user default deferrable
            desc distinct do else end except false fetch for foreign from grant group having in initially intersect
            into lateral leading limit localtime localtimestamp not null offset on only or order placing primary
            references returning select session_user some symmetric table then to trailing true union unique user
            using variadic when where window with""");

    /** Reserved, except as the name of a function or a type. */
    static final Set<String> FUNCTION_NAMES = toSet("""
            authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull join
            left like natural notnull outer overlaps right similar tablesample verbose""");

    /** Output column labels only after AS. */
    static final Set<String> LABELS_REQUIRING_AS = toSet("""
            array as char character create day except fetch filter for from grant group having hour intersect into
            isnull limit minute month notnull offset on order over overlaps precision returning second to union
            varying where window with within without year""");

    /** The functions that are called without parentheses. */
    static final Set<String> VALUE_FUNCTIONS = toSet("""
            current_catalog current_date current_role current_schema current_time current_timestamp current_user
            localtime localtimestamp session_user user""");

    private Keywords() {}

    /** Splits {@code words} at white space. */
    static Set<String> toSet(String words) {
        return Set.of(words.split("\\s+"));
    }
}
