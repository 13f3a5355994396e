package com.sonmar.objectstore;

import com.google.common.net.PercentEscaper;
import com.sonmar.common.type.ByteString;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A bucket and a key. The file's path has the key's segments, escaped so that none is empty, {@code .} or {@code ..},
 * which keeps every file inside the data directory.
 */
record ObjectName(String bucket, String key) {
    private static final Pattern BUCKET_NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");
    private static final PercentEscaper ESCAPER = new PercentEscaper("-_.=", false);
    private static final String EMPTY_SEGMENT = "%";
    private static final int MAX_KEY_BYTES = 1024;
    private static final int MAX_FILE_NAME_BYTES = 255;

    ObjectName {
        if (!BUCKET_NAME.matcher(bucket).matches()) {
            throw S3Error.INVALID_BUCKET_NAME.toException("invalid bucket name \"%s\"", bucket);
        }
        if (key.getBytes(StandardCharsets.UTF_8).length > MAX_KEY_BYTES) {
            throw S3Error.KEY_TOO_LONG_ERROR.toException("the key is longer than %d bytes", MAX_KEY_BYTES);
        }
    }

    static ObjectName fromRelativePath(Path path) {
        List<String> segments = new ArrayList<>();
        for (Path name : path.subpath(1, path.getNameCount())) {
            String escaped = name.toString();
            segments.add(escaped.equals(EMPTY_SEGMENT) ? "" : URLDecoder.decode(escaped, StandardCharsets.UTF_8));
        }
        return new ObjectName(path.getName(0).toString(), String.join("/", segments));
    }

    Path resolveIn(Path root) {
        Path path = root.resolve(bucket);
        for (String segment : key.split("/", -1)) {
            String escaped = switch (segment) {
                case "" -> EMPTY_SEGMENT;
                case ".", ".." -> segment.replace(".", "%2E");
                default -> ESCAPER.escape(segment);
            };
            if (escaped.length() > MAX_FILE_NAME_BYTES) {
                throw S3Error.KEY_TOO_LONG_ERROR.toException(
                        "key segment \"%s\" is longer than %d bytes when escaped", segment, MAX_FILE_NAME_BYTES);
            }
            path = path.resolve(escaped);
        }
        return path;
    }

    /** Returns bytes that sort as S3 lists keys. */
    ByteString toSortKey() {
        return ByteString.ofUtf8(bucket + "/" + key);
    }
}
