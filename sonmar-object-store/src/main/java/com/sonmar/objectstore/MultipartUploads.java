package com.sonmar.objectstore;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalNotification;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.w3c.dom.Element;

/**
 * Multipart uploads. An incomplete upload ends with the process, or after an hour without a request. A completed one is
 * remembered as long, because a client that lost the reply completes it again.
 */
final class MultipartUploads {
    private static final Logger LOG = LoggerFactory.getLogger(MultipartUploads.class);
    private static final int MAX_PART_NUMBER = 10_000;
    private static final long MIN_PART_BYTES = 5L << 20;

    private final ObjectFiles files;
    private final Cache<String, Upload> uploads = CacheBuilder.newBuilder()
            .expireAfterAccess(Duration.ofHours(1))
            .removalListener((RemovalNotification<String, Upload> removal) ->
                    requireNonNull(removal.getValue()).deleteParts())
            .build();

    private record Part(Path file, String md5) {}

    private final class Upload {
        private final ObjectName name;
        private final Map<Integer, Part> parts = new HashMap<>();
        private boolean completed;

        Upload(ObjectName name) {
            this.name = name;
        }

        synchronized void addPart(int partNumber, Path temporaryFile, String md5) throws IOException {
            Part previous = parts.get(partNumber);
            Path file = previous == null ? files.createTemporaryPath() : previous.file();
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            parts.put(partNumber, new Part(file, md5));
        }

        synchronized void complete(List<String> partNumbers, List<String> entityTags, ObjectFiles.WriteMode mode)
                throws IOException {
            if (completed) {
                return;
            }
            Path assembled = files.createTemporaryPath();
            try {
                try (OutputStream output = new PacedFileOutput(assembled)) {
                    for (Path file : selectParts(partNumbers, entityTags)) {
                        Files.copy(file, output);
                    }
                }
                files.publish(name, assembled, mode);
            } finally {
                Files.deleteIfExists(assembled);
            }
            completed = true;
            deleteParts();
        }

        synchronized void deleteParts() {
            for (Part part : parts.values()) {
                try {
                    Files.deleteIfExists(part.file());
                } catch (IOException e) {
                    LOG.warn("Could not delete upload part {}", part.file(), e);
                }
            }
            parts.clear();
        }

        private List<Path> selectParts(List<String> partNumbers, List<String> entityTags) throws IOException {
            List<Path> selected = new ArrayList<>();
            int previousNumber = 0;
            for (int index = 0; index < partNumbers.size(); index++) {
                int number = parsePartNumber(partNumbers.get(index));
                if (number <= previousNumber) {
                    throw S3Error.INVALID_PART_ORDER.toException("part %d follows part %d", number, previousNumber);
                }
                Part part = parts.get(number);
                if (part == null || !part.md5().equals(entityTags.get(index).replace("\"", ""))) {
                    throw S3Error.INVALID_PART.toException(
                            "there is no part %d with ETag %s", number, entityTags.get(index));
                }
                if (index < partNumbers.size() - 1 && Files.size(part.file()) < MIN_PART_BYTES) {
                    throw S3Error.ENTITY_TOO_SMALL.toException(
                            "part %d has fewer than %d bytes", number, MIN_PART_BYTES);
                }
                selected.add(part.file());
                previousNumber = number;
            }
            return selected;
        }
    }

    MultipartUploads(ObjectFiles files) {
        this.files = files;
    }

    S3Response createUpload(S3Request request) {
        String uploadId = UUID.randomUUID().toString();
        uploads.put(uploadId, new Upload(request.getObjectName()));
        return S3Response.ofXml(
                200, describeObject("InitiateMultipartUploadResult", request).addElement("UploadId", uploadId));
    }

    void addPart(S3Request request, Path temporaryFile, String md5) throws IOException {
        getUpload(request).addPart(parsePartNumber(request.getParameter("partNumber")), temporaryFile, md5);
    }

    S3Response completeUpload(S3Request request, Element document, ObjectFiles.WriteMode mode) throws IOException {
        List<String> partNumbers = XmlDocument.findTexts(document, "PartNumber");
        List<String> entityTags = XmlDocument.findTexts(document, "ETag");
        if (partNumbers.isEmpty() || partNumbers.size() != entityTags.size()) {
            throw S3Error.MALFORMED_X_M_L.toException("expected at least one Part, each with a PartNumber and an ETag");
        }
        getUpload(request).complete(partNumbers, entityTags, mode);
        return S3Response.ofXml(200, describeObject("CompleteMultipartUploadResult", request));
    }

    S3Response abortUpload(S3Request request) {
        getUpload(request);
        uploads.invalidate(request.getParameter("uploadId"));
        return S3Response.ofHeaders(204, Map.of());
    }

    private Upload getUpload(S3Request request) {
        String uploadId = request.getParameter("uploadId");
        Upload upload = uploads.getIfPresent(uploadId);
        if (upload == null || !upload.name.equals(request.getObjectName())) {
            throw S3Error.NO_SUCH_UPLOAD.toException("key \"%s\" has no upload \"%s\"", request.key(), uploadId);
        }
        return upload;
    }

    private static int parsePartNumber(String text) {
        return S3Request.parseInteger("partNumber", text, 1, MAX_PART_NUMBER);
    }

    private static XmlDocument describeObject(String rootName, S3Request request) {
        return new XmlDocument(rootName).addElement("Bucket", request.bucket()).addElement("Key", request.key());
    }
}
