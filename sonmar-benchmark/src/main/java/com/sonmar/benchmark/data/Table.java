package com.sonmar.benchmark.data;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import com.sonmar.log.entry.BucketRouter;
import java.util.List;
import java.util.Locale;

/** A fact table. Its first field is its key and its second is its time column. */
public enum Table {
    EVENTS(
            Field.EVENT_ID,
            Field.EVENT_TIME,
            Field.KIND,
            Field.CHANNEL,
            Field.REGION,
            Field.STORE_ID,
            Field.PRODUCT_ID,
            Field.CUSTOMER_ID,
            Field.AMOUNT,
            Field.QUANTITY,
            Field.PAYMENT_METHOD,
            Field.DEVICE,
            Field.CAMPAIGN,
            Field.CURRENCY),
    ORDERS(
            Field.ORDER_ID,
            Field.CREATED_AT,
            Field.STATUS,
            Field.CHANNEL,
            Field.REGION,
            Field.STORE_ID,
            Field.CUSTOMER_ID,
            Field.TOTAL,
            Field.QUANTITY,
            Field.PAYMENT_METHOD);

    public static final int BUCKET_COUNT = 4096;

    private static final TableDefinition ROUTING = new TableDefinition(
            0,
            "routing",
            List.of(new Column(1, "key", DataType.BIGINT, false)),
            List.of(),
            BUCKET_COUNT,
            List.of(0),
            null);

    private final List<Field> fields;

    Table(Field... fields) {
        this.fields = List.of(fields);
    }

    /** Returns the bucket of each key, which the storage format defines. */
    public static int[] getBuckets(long[] keys) {
        return BucketRouter.getBucketsOfKeys(ROUTING, Batch.of(LongVector.of(keys)));
    }

    public String getSqlName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public List<Field> getFields() {
        return fields;
    }

    public Field getKeyField() {
        return fields.get(0);
    }

    public Field getTimeField() {
        return fields.get(1);
    }

    public Field getMoneyField() {
        return this == EVENTS ? Field.AMOUNT : Field.TOTAL;
    }
}
