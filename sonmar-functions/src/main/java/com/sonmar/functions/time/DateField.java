package com.sonmar.functions.time;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.type.TypeKind;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A field of EXTRACT, a unit of date_trunc or a unit in interval input, with PostgreSQL's spellings. */
public enum DateField {
    MICROSECOND("us usec usecs usecond useconds microsecon microseconds"),
    MILLISECOND("ms msec msecs msecond mseconds millisecon milliseconds"),
    SECOND("s sec secs seconds"),
    MINUTE("m min mins minutes"),
    HOUR("h hr hrs hours"),
    DAY("d days"),
    WEEK("w weeks"),
    MONTH("mon mons months"),
    QUARTER("qtr"),
    YEAR("y yr yrs years"),
    DECADE("dec decs decades"),
    CENTURY("c cent centuries"),
    MILLENNIUM("mil mils millennia"),
    DOW,
    ISODOW,
    DOY,
    ISOYEAR,
    EPOCH,
    JULIAN("j jd"),
    TIMEZONE,
    TIMEZONE_HOUR("timezone_h"),
    TIMEZONE_MINUTE("timezone_m");

    private static final Map<String, DateField> FIELDS_BY_SPELLING = new HashMap<>();

    static {
        for (DateField field : values()) {
            for (String spelling : (field + " " + field.aliases).split(" ")) {
                FIELDS_BY_SPELLING.put(spelling, field);
            }
        }
    }

    private final String aliases;

    DateField() {
        this("");
    }

    DateField(String aliases) {
        this.aliases = aliases;
    }

    public static @Nullable DateField find(String spelling) {
        return FIELDS_BY_SPELLING.get(spelling.toLowerCase(Locale.ROOT));
    }

    public static DateField parse(String spelling) {
        DateField field = find(spelling);
        if (field == null) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException("unit \"%s\" not recognized", spelling);
        }
        return field;
    }

    /** Returns the name of the function of one argument that extracts this field. */
    public String getExtractFunction() {
        return "extract " + this;
    }

    public SonmarException createUnsupportedError(TypeKind kind) {
        return SqlState.FEATURE_NOT_SUPPORTED.toException(
                "unit \"%s\" not supported for type %s", this, kind.getSqlName());
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
