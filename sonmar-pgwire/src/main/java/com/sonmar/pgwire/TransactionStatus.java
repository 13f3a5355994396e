package com.sonmar.pgwire;

/** The transaction state that ReadyForQuery reports. */
public enum TransactionStatus {
    IDLE('I'),
    IN_TRANSACTION('T'),
    FAILED('E');

    private final char indicator;

    TransactionStatus(char indicator) {
        this.indicator = indicator;
    }

    char getIndicator() {
        return indicator;
    }
}
