package com.sonmar.objectstore;

import com.google.common.base.CaseFormat;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The S3 error codes that the store returns, with their HTTP statuses. */
enum S3Error {
    BAD_DIGEST(400),
    ENTITY_TOO_SMALL(400),
    INCOMPLETE_BODY(400),
    INVALID_ARGUMENT(400),
    INVALID_BUCKET_NAME(400),
    INVALID_PART(400),
    INVALID_PART_ORDER(400),
    KEY_TOO_LONG_ERROR(400),
    MALFORMED_X_M_L(400),
    NO_SUCH_KEY(404),
    NO_SUCH_UPLOAD(404),
    PRECONDITION_FAILED(412),
    INVALID_RANGE(416),
    INTERNAL_ERROR(500),
    NOT_IMPLEMENTED(501),
    SLOW_DOWN(503);

    private final int status;

    S3Error(int status) {
        this.status = status;
    }

    /** A refused request. */
    static final class RequestException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        private final S3Error error;

        private RequestException(S3Error error, String message) {
            super(message);
            this.error = error;
        }

        S3Response toResponse() {
            XmlDocument document = new XmlDocument("Error")
                    .addElement("Code", CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, error.name()))
                    .addElement("Message", String.valueOf(getMessage()));
            return S3Response.ofXml(error.status, document);
        }
    }

    RequestException toException(String format, @Nullable Object... arguments) {
        return new RequestException(this, String.format(Locale.ROOT, format, arguments));
    }
}
