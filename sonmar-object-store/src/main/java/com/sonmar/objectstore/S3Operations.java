package com.sonmar.objectstore;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.w3c.dom.Element;

/** The supported S3 operations. Every valid bucket name exists, and request signatures are not checked. */
final class S3Operations {
    private static final Pattern BYTE_RANGE = Pattern.compile("bytes=(?:(\\d{1,18})-(\\d{0,18})|-(\\d{1,18}))");
    private static final DateTimeFormatter HTTP_DATE = DateTimeFormatter.ofPattern(
                    "EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
            .withZone(ZoneOffset.UTC);
    private static final List<String> UNSUPPORTED_HEADERS =
            List.of("x-amz-copy-source", "If-Match", "If-Unmodified-Since");
    private static final int MAX_DELETED_KEY_COUNT = 1000;
    private static final int MAX_XML_BYTES = 8 << 20;

    private final ObjectFiles files;
    private final MultipartUploads uploads;

    S3Operations(Path dataDirectory) throws IOException {
        files = new ObjectFiles(dataDirectory);
        uploads = new MultipartUploads(files);
    }

    S3Response execute(S3Request request) throws IOException {
        for (String header : UNSUPPORTED_HEADERS) {
            if (request.headers().containsKey(header)) {
                throw S3Error.NOT_IMPLEMENTED.toException("header %s is not supported", header);
            }
        }
        ObjectName name = request.getObjectName();
        if (name.key().isEmpty()
                && request.method().equals("GET")
                && request.getParameter("list-type").equals("2")) {
            return ObjectListing.listObjects(files, request);
        }
        String operation = request.method()
                + (name.key().isEmpty() ? " bucket " : " object ")
                + new TreeSet<>(request.parameters().keySet());
        return switch (operation) {
            case "PUT bucket []", "HEAD bucket []" -> S3Response.ofHeaders(200, Map.of());
            case "POST bucket [delete]" -> deleteObjects(request);
            case "GET object []", "HEAD object []" -> getObject(name, request.getHeader("Range"));
            case "PUT object []", "PUT object [partNumber, uploadId]" -> putPayload(request);
            case "DELETE object []" -> {
                files.deleteObject(name);
                yield S3Response.ofHeaders(204, Map.of());
            }
            case "POST object [uploads]" -> uploads.createUpload(request);
            case "POST object [uploadId]" -> uploads.completeUpload(request, readXml(request), getWriteMode(request));
            case "DELETE object [uploadId]" -> uploads.abortUpload(request);
            default -> throw S3Error.NOT_IMPLEMENTED.toException("operation %s is not supported", operation);
        };
    }

    private S3Response putPayload(S3Request request) throws IOException {
        Path temporaryFile = files.createTemporaryPath();
        try {
            boolean isWholeObject = request.parameters().isEmpty();
            String md5;
            // A part is copied and deleted, mostly before it reaches the disk.
            try (OutputStream output =
                    isWholeObject ? new PacedFileOutput(temporaryFile) : Files.newOutputStream(temporaryFile)) {
                md5 = RequestBody.copyPayload(request, output);
            }
            if (isWholeObject) {
                files.publish(request.getObjectName(), temporaryFile, getWriteMode(request));
            } else {
                uploads.addPart(request, temporaryFile, md5);
            }
            return S3Response.ofHeaders(200, Map.of("ETag", '"' + md5 + '"'));
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private S3Response getObject(ObjectName name, String rangeHeader) throws IOException {
        Map<String, String> headers = new HashMap<>();
        headers.put("Content-Type", "application/octet-stream");
        headers.put("Last-Modified", HTTP_DATE.format(files.getSummary(name).lastModified()));
        FileChannel channel = files.openObject(name);
        try {
            long size = channel.size();
            Matcher range = BYTE_RANGE.matcher(rangeHeader);
            if (!range.matches()) {
                return new S3Response(200, headers, Channels.newInputStream(channel), size);
            }
            boolean isSuffix = range.group(3) != null;
            long start = isSuffix ? Math.max(0, size - Long.parseLong(range.group(3))) : Long.parseLong(range.group(1));
            long end = isSuffix || range.group(2).isEmpty() ? size : Math.min(size, Long.parseLong(range.group(2)) + 1);
            if (start >= end) {
                throw S3Error.INVALID_RANGE.toException("range %s is outside an object of %d bytes", rangeHeader, size);
            }
            headers.put("Content-Range", "bytes " + start + "-" + (end - 1) + "/" + size);
            return new S3Response(206, headers, Channels.newInputStream(channel.position(start)), end - start);
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    private S3Response deleteObjects(S3Request request) throws IOException {
        Element document = readXml(request);
        List<String> keys = XmlDocument.findTexts(document, "Key");
        if (keys.isEmpty() || keys.size() > MAX_DELETED_KEY_COUNT) {
            throw S3Error.MALFORMED_X_M_L.toException(
                    "the request has %d keys; expected 1 to %d", keys.size(), MAX_DELETED_KEY_COUNT);
        }
        boolean quiet = XmlDocument.findTexts(document, "Quiet").contains("true");
        XmlDocument result = new XmlDocument("DeleteResult");
        for (String key : keys) {
            files.deleteObject(new ObjectName(request.bucket(), key));
            if (!quiet) {
                result.startElement("Deleted").addElement("Key", key).endElement();
            }
        }
        return S3Response.ofXml(200, result);
    }

    private static ObjectFiles.WriteMode getWriteMode(S3Request request) {
        return request.getHeader("If-None-Match").equals("*")
                ? ObjectFiles.WriteMode.CREATE_ONLY
                : ObjectFiles.WriteMode.REPLACE;
    }

    private static Element readXml(S3Request request) throws IOException {
        S3Request.parseInteger("Content-Length", request.getHeader("Content-Length"), 1, MAX_XML_BYTES);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        RequestBody.copyPayload(request, bytes);
        return XmlDocument.parse(bytes.toByteArray());
    }
}
