package com.sonmar.benchmark.data;

import java.util.Arrays;

/** The retailer's stores, products and customers, and the distributions of its rows. */
public final class Retail {
    public static final int STORE_COUNT = 2000;
    public static final int PRODUCT_COUNT = 100_000;
    public static final int CUSTOMER_COUNT = 5_000_000;

    /** The exclusive upper bound of an amount or an order's total, in cents. */
    public static final int AMOUNT_BOUND = 50_100;

    private static final int MIN_AMOUNT = 100;
    private static final int DISTRICT_COUNT = 61;
    private static final int MAX_QUANTITY = 6;
    private static final Zipf STORES = new Zipf(STORE_COUNT);
    private static final Zipf PRODUCTS = new Zipf(PRODUCT_COUNT);
    private static final Zipf CUSTOMERS = new Zipf(CUSTOMER_COUNT);
    private static final byte[] KINDS = createLabelTable(85, 8, 5, 2);
    private static final byte[] CHANNELS = createLabelTable(42, 27, 21, 8, 2);
    private static final byte[] PAYMENT_METHODS = createLabelTable(45, 25, 17, 9, 4);
    private static final byte[] DEVICES = createLabelTable(38, 22, 18, 18, 4);
    private static final byte[] CAMPAIGNS = createLabelTable(70, 12, 8, 6, 4);
    private static final byte[] CURRENCIES = createLabelTable(96, 4);

    private Retail() {}

    /** Returns {@code REGION}, {@code STORE_FORMAT} or {@code DISTRICT} of a store. */
    public static long getStoreAttribute(Field field, long storeId) {
        return switch (field) {
            case REGION -> storeId % Field.REGION.getLabels().size();
            case STORE_FORMAT -> storeId / 7 % Field.STORE_FORMAT.getLabels().size();
            case DISTRICT -> storeId % DISTRICT_COUNT + 1;
            default -> throw new IllegalArgumentException(field + " is not an attribute of a store");
        };
    }

    public static void appendEvent(Rows rows, long seed, long eventId, long timeMicros) {
        long bits = RowRandom.getBits(seed, eventId);
        int row = appendSharedFields(rows, bits);
        rows.setValue(Field.EVENT_ID, row, eventId);
        rows.setValue(Field.EVENT_TIME, row, timeMicros);
        rows.setValue(Field.KIND, row, selectLabel(KINDS, bits, 5));
        rows.setValue(Field.PRODUCT_ID, row, PRODUCTS.getId(RowRandom.getBits(bits, 6)));
        rows.setValue(Field.AMOUNT, row, getAmount(RowRandom.getBits(bits, 7)));
        rows.setValue(Field.DEVICE, row, selectLabel(DEVICES, bits, 8));
        rows.setValue(Field.CAMPAIGN, row, selectLabel(CAMPAIGNS, bits, 9));
        rows.setValue(Field.CURRENCY, row, selectLabel(CURRENCIES, bits, 10));
    }

    /** Appends an order whose status and total differ between the values of {@code version}. */
    public static void appendOrder(Rows rows, long seed, long orderId, long version, long createdAtMicros) {
        long bits = RowRandom.getBits(~seed, orderId);
        long versionBits = RowRandom.getBits(~bits, version);
        int row = appendSharedFields(rows, bits);
        rows.setValue(Field.ORDER_ID, row, orderId);
        rows.setValue(Field.CREATED_AT, row, createdAtMicros);
        rows.setValue(
                Field.STATUS,
                row,
                RowRandom.getSkewed(versionBits, Field.STATUS.getLabels().size()));
        rows.setValue(Field.TOTAL, row, getAmount(RowRandom.getBits(versionBits, 0)));
    }

    private static int appendSharedFields(Rows rows, long bits) {
        int row = rows.addRow();
        long storeId = STORES.getId(RowRandom.getBits(bits, 0));
        rows.setValue(Field.STORE_ID, row, storeId);
        rows.setValue(Field.REGION, row, getStoreAttribute(Field.REGION, storeId));
        rows.setValue(Field.CUSTOMER_ID, row, CUSTOMERS.getId(RowRandom.getBits(bits, 1)));
        rows.setValue(Field.CHANNEL, row, selectLabel(CHANNELS, bits, 2));
        rows.setValue(Field.PAYMENT_METHOD, row, selectLabel(PAYMENT_METHODS, bits, 3));
        rows.setValue(Field.QUANTITY, row, 1 + RowRandom.getSkewed(RowRandom.getBits(bits, 4), MAX_QUANTITY));
        return row;
    }

    private static long getAmount(long bits) {
        return MIN_AMOUNT + RowRandom.getSkewed(bits, AMOUNT_BOUND - MIN_AMOUNT);
    }

    private static long selectLabel(byte[] labelTable, long bits, int draw) {
        return labelTable[(int) RowRandom.getUniform(RowRandom.getBits(bits, draw), labelTable.length)];
    }

    /** Returns each label's index, repeated as often as its weight. */
    private static byte[] createLabelTable(int... weights) {
        byte[] table = new byte[Arrays.stream(weights).sum()];
        int start = 0;
        for (int label = 0; label < weights.length; label++) {
            Arrays.fill(table, start, start + weights[label], (byte) label);
            start += weights[label];
        }
        return table;
    }
}
