package com.sonmar.sql.statement;

/**
 * The validated options of COPY, with the format's defaults filled in. The characters are ASCII.
 *
 * @param header whether the first line holds column names
 */
public record CopyOptions(Format format, char delimiter, String nullText, boolean header, char quote, char escape) {
    public enum Format {
        TEXT,
        CSV
    }
}
