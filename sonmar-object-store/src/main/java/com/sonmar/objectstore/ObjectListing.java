package com.sonmar.objectstore;

import com.google.common.primitives.Bytes;
import com.sonmar.common.type.ByteString;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ListObjectsV2 operation. A continuation token is the sort key at which the next page starts. */
final class ObjectListing {
    private static final int MAX_KEY_COUNT = 1000;
    private static final byte LOWEST_BYTE = 0;
    /** Higher than any byte of UTF-8. */
    private static final byte HIGHEST_BYTE = (byte) 0xFF;

    private ObjectListing() {}

    static S3Response listObjects(ObjectFiles files, S3Request request) {
        String prefix = request.getParameter("prefix");
        String delimiter = request.getParameter("delimiter");
        String maxKeys = request.parameters().getOrDefault("max-keys", Integer.toString(MAX_KEY_COUNT));
        int pageSize = Math.min(MAX_KEY_COUNT, S3Request.parseInteger("max-keys", maxKeys, 0, Integer.MAX_VALUE));
        XmlDocument result = new XmlDocument("ListBucketResult")
                .addElement("Name", request.bucket())
                .addElement("Prefix", encodeKey(request, prefix))
                .addElement("MaxKeys", pageSize);
        if (request.parameters().containsKey("encoding-type")) {
            result.addElement("EncodingType", "url");
        }
        ByteString cursor = findStart(request);
        int keyCount = 0;
        ObjectFiles.Summary next = findNext(files, request, cursor);
        for (; next != null && keyCount < pageSize; next = findNext(files, request, cursor)) {
            String key = next.name().key();
            int delimiterIndex = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
            if (delimiterIndex < 0) {
                result.startElement("Contents")
                        .addElement("Key", encodeKey(request, key))
                        .addElement("LastModified", next.lastModified().truncatedTo(ChronoUnit.MILLIS))
                        .addElement("Size", next.size());
                cursor = extendSortKey(request, key, LOWEST_BYTE);
            } else {
                String commonPrefix = key.substring(0, delimiterIndex + delimiter.length());
                result.startElement("CommonPrefixes").addElement("Prefix", encodeKey(request, commonPrefix));
                cursor = extendSortKey(request, commonPrefix, HIGHEST_BYTE);
            }
            result.endElement();
            keyCount++;
        }
        boolean truncated = next != null && pageSize > 0;
        result.addElement("KeyCount", keyCount).addElement("IsTruncated", truncated);
        if (truncated) {
            result.addElement("NextContinuationToken", HexFormat.of().formatHex(cursor.bytes()));
        }
        return S3Response.ofXml(200, result);
    }

    private static ByteString findStart(S3Request request) {
        String token = request.getParameter("continuation-token");
        if (!token.isEmpty()) {
            try {
                return new ByteString(HexFormat.of().parseHex(token));
            } catch (IllegalArgumentException e) {
                throw S3Error.INVALID_ARGUMENT.toException("invalid continuation-token \"%s\"", token);
            }
        }
        return Collections.max(List.of(
                new ObjectName(request.bucket(), request.getParameter("prefix")).toSortKey(),
                extendSortKey(request, request.getParameter("start-after"), LOWEST_BYTE)));
    }

    private static ObjectFiles.@Nullable Summary findNext(ObjectFiles files, S3Request request, ByteString cursor) {
        ObjectFiles.Summary next = files.findFirstFrom(cursor);
        return next != null
                        && next.name().bucket().equals(request.bucket())
                        && next.name().key().startsWith(request.getParameter("prefix"))
                ? next
                : null;
    }

    private static ByteString extendSortKey(S3Request request, String key, byte suffix) {
        return new ByteString(
                Bytes.concat(new ObjectName(request.bucket(), key).toSortKey().bytes(), new byte[] {suffix}));
    }

    private static String encodeKey(S3Request request, String key) {
        return request.parameters().containsKey("encoding-type") ? URLEncoder.encode(key, StandardCharsets.UTF_8) : key;
    }
}
