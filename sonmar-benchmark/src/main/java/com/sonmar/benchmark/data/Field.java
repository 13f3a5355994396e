package com.sonmar.benchmark.data;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;

/** A column of the retail tables. Every value is a long: cents, microseconds, or an index into the labels. */
public enum Field {
    EVENT_ID(Type.BIGINT),
    EVENT_TIME(Type.TIMESTAMP),
    KIND("sale", "refund", "exchange", "void"),
    ORDER_ID(Type.BIGINT),
    CREATED_AT(Type.TIMESTAMP),
    STATUS("placed", "paid", "shipped", "delivered", "refunded"),
    CHANNEL("store", "web", "mobile", "marketplace", "phone"),
    REGION("northeast", "southeast", "midwest", "plains", "southwest", "mountain", "pacific", "northwest"),
    STORE_ID(Type.INTEGER),
    PRODUCT_ID(Type.INTEGER),
    CUSTOMER_ID(Type.BIGINT),
    AMOUNT(Type.MONEY),
    TOTAL(Type.MONEY),
    QUANTITY(Type.INTEGER),
    PAYMENT_METHOD("credit_card", "debit_card", "wallet", "cash", "gift_card"),
    DEVICE("terminal", "desktop", "android", "iphone", "kiosk"),
    CAMPAIGN("no_campaign", "loyalty_points", "weekly_flyer", "search_advert", "clearance_sale"),
    CURRENCY("USD", "CAD"),
    /** A column of {@code stores} only, so queries reach it through a join. */
    STORE_FORMAT("supercenter", "neighborhood", "outlet", "express"),
    /** A column of {@code stores} only. */
    DISTRICT(Type.INTEGER);

    public enum Type {
        BIGINT("bigint"),
        INTEGER("integer"),
        TIMESTAMP("timestamptz"),
        MONEY("numeric(12,2)"),
        TEXT("text");

        private final String sqlName;

        Type(String sqlName) {
            this.sqlName = sqlName;
        }

        public String getSqlName() {
            return sqlName;
        }
    }

    public static final int MONEY_PRECISION = 12;
    public static final int MONEY_SCALE = 2;

    private final Type type;
    private final List<String> labels;

    Field(Type type) {
        this.type = type;
        this.labels = List.of();
    }

    Field(String... labels) {
        this.type = Type.TEXT;
        this.labels = List.of(labels);
    }

    public Type getType() {
        return type;
    }

    public List<String> getLabels() {
        return labels;
    }

    public String getColumnName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean requiresStoreJoin() {
        return this == STORE_FORMAT || this == DISTRICT;
    }

    /** Returns {@code value} as a cell of an answer: a number, or else a string. */
    public Object toCell(long value) {
        return switch (type) {
            case BIGINT, INTEGER -> BigDecimal.valueOf(value);
            case MONEY -> BigDecimal.valueOf(value, MONEY_SCALE);
            case TIMESTAMP -> Micros.toInstant(value).toString();
            case TEXT -> labels.get((int) value);
        };
    }

    public String toLiteral(long value) {
        return switch (type) {
            case BIGINT, INTEGER, MONEY -> toCell(value).toString();
            case TIMESTAMP -> "timestamptz '" + toCell(value) + "'";
            case TEXT -> "'" + toCell(value) + "'";
        };
    }
}
