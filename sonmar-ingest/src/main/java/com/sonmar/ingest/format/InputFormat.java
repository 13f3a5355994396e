package com.sonmar.ingest.format;

import com.sonmar.functions.format.CopyOptions;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An external format of rows. */
public sealed interface InputFormat {
    /** One JSON object for each row. */
    record JsonLines() implements InputFormat {}

    /** CSV as spreadsheets save it: a header row names the columns and determines the separator. */
    record Csv() implements InputFormat {}

    /** An Arrow IPC stream. */
    record ArrowStream() implements InputFormat {}

    /** The data of {@code COPY FROM}; {@code columns} has the table column index of each field. */
    record Copy(List<Integer> columns, CopyOptions options) implements InputFormat {}

    /** Returns the format of an HTTP {@code Content-Type} header, or nothing if the type is not supported. */
    static Optional<InputFormat> forContentType(@Nullable String contentType) {
        String mediaType = contentType == null ? "" : contentType.split(";", 2)[0];
        return switch (mediaType.strip().toLowerCase(Locale.ROOT)) {
            // curl sends the form type unless it is given another.
            case "",
                    "application/x-ndjson",
                    "application/ndjson",
                    "application/jsonl",
                    "application/jsonlines",
                    "application/x-jsonlines",
                    "application/json",
                    "text/plain",
                    "application/x-www-form-urlencoded" -> Optional.of(new JsonLines());
            case "text/csv", "application/csv" -> Optional.of(new Csv());
            case "application/vnd.apache.arrow.stream" -> Optional.of(new ArrowStream());
            default -> Optional.empty();
        };
    }
}
