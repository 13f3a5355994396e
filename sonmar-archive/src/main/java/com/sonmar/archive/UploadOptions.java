package com.sonmar.archive;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import com.sonmar.common.codec.Checksums;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.utils.Md5Utils;

/** The checksum and the server-side encryption of uploads. A null value leaves the choice to the store. */
record UploadOptions(
        boolean usesMd5,
        @Nullable String encryption,
        @Nullable String kmsKeyId) {
    static UploadOptions readSettings(Settings settings) {
        String encryption = settings.get(ArchiveSettings.ENCRYPTION);
        String kmsKeyId = settings.get(ArchiveSettings.KMS_KEY_ID);
        if (!kmsKeyId.isEmpty() && !encryption.equals("aws:kms")) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "the setting %s needs %s=aws:kms",
                    ArchiveSettings.KMS_KEY_ID.key(), ArchiveSettings.ENCRYPTION.key());
        }
        return new UploadOptions(
                settings.get(ArchiveSettings.UPLOAD_CHECKSUM).equals("md5"),
                encryption.equals("default") ? null : encryption,
                Strings.emptyToNull(kmsKeyId));
    }

    PutObjectRequest createRequest(String bucket, String key, byte[] bytes) {
        PutObjectRequest.Builder request = PutObjectRequest.builder()
                .bucket(bucket)
                .key(key)
                .serverSideEncryption(encryption)
                .ssekmsKeyId(kmsKeyId);
        return (usesMd5
                        ? request.contentMD5(Md5Utils.md5AsBase64(bytes))
                        : request.checksumCRC32C(Base64.getEncoder()
                                .encodeToString(Ints.toByteArray(Checksums.computeCrc32c(bytes, 0, bytes.length)))))
                .build();
    }
}
