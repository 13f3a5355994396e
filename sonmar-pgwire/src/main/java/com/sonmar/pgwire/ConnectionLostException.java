package com.sonmar.pgwire;

import java.io.IOException;

/** The client's socket has failed or its framing is invalid, so no error can be sent. */
final class ConnectionLostException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    ConnectionLostException(IOException cause) {
        super(cause);
    }
}
