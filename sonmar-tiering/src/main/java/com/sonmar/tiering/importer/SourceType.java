package com.sonmar.tiering.importer;

import static java.util.Objects.requireNonNull;

import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.DoubleVector;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Locale;
import java.util.UUID;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.Type;

/**
 * What the values of a Parquet column mean.
 *
 * @param scale the digits after the decimal point of a decimal, or of the seconds of a time or timestamp
 */
record SourceType(Kind kind, int scale) {
    private static final int MILLIS_SCALE = 3;
    private static final int MICROS_SCALE = 6;
    private static final int NANOS_SCALE = 9;
    private static final int UUID_BYTES = 16;

    enum Kind {
        /** Every value is null. */
        NULL,
        BOOLEAN,
        /** A signed integer has scale 0. */
        DECIMAL,
        UNSIGNED_INT32,
        UNSIGNED_INT64,
        FLOAT,
        DOUBLE,
        STRING,
        BINARY,
        UUID,
        DATE,
        TIMESTAMP,
        INT96_TIMESTAMP,
        TIME,
        /** Any other known meaning of bytes, such as an interval or a geometry. */
        UNSUPPORTED
    }

    private SourceType(Kind kind) {
        this(kind, 0);
    }

    /** As the format requires, an annotation is ignored if it is unknown or does not apply to the physical type. */
    static SourceType fromSchema(SchemaElement column) {
        Type physicalType = requireNonNull(column.getType());
        Kind unsignedKind = physicalType == Type.INT32 ? Kind.UNSIGNED_INT32 : Kind.UNSIGNED_INT64;
        if (column.getLogicalType() instanceof LogicalType logicalType
                && logicalType.isSet()
                && fromLogicalType(logicalType, unsignedKind) instanceof SourceType type
                && type.appliesTo(column)) {
            return type;
        }
        if (column.getConverted_type() instanceof ConvertedType convertedType
                && fromConvertedType(convertedType, column.getScale(), unsignedKind) instanceof SourceType type
                && type.appliesTo(column)) {
            return type;
        }
        return new SourceType(
                switch (physicalType) {
                    case BOOLEAN -> Kind.BOOLEAN;
                    case INT32, INT64 -> Kind.DECIMAL;
                    case INT96 -> Kind.INT96_TIMESTAMP;
                    case FLOAT -> Kind.FLOAT;
                    case DOUBLE -> Kind.DOUBLE;
                    case BYTE_ARRAY -> Kind.BINARY;
                    case FIXED_LEN_BYTE_ARRAY -> column.getType_length() == UUID_BYTES ? Kind.UUID : Kind.BINARY;
                });
    }

    private boolean appliesTo(SchemaElement column) {
        boolean isInteger = column.getType() == Type.INT32 || column.getType() == Type.INT64;
        boolean isBinary = column.getType() == Type.BYTE_ARRAY || column.getType() == Type.FIXED_LEN_BYTE_ARRAY;
        return switch (kind) {
            case UNSIGNED_INT32, UNSIGNED_INT64, DATE, TIME, TIMESTAMP -> isInteger;
            case DECIMAL -> isInteger || isBinary;
            case STRING, UNSUPPORTED -> isBinary;
            case UUID -> isBinary && column.getType_length() == UUID_BYTES;
            default -> true;
        };
    }

    private static SourceType fromConvertedType(ConvertedType type, int scale, Kind unsignedKind) {
        return switch (type) {
            case UTF8, ENUM, JSON -> new SourceType(Kind.STRING);
            case DECIMAL -> new SourceType(Kind.DECIMAL, scale);
            case INT_8, INT_16, INT_32, INT_64 -> new SourceType(Kind.DECIMAL);
            case UINT_8, UINT_16, UINT_32, UINT_64 -> new SourceType(unsignedKind);
            case DATE -> new SourceType(Kind.DATE);
            case TIME_MILLIS -> new SourceType(Kind.TIME, MILLIS_SCALE);
            case TIME_MICROS -> new SourceType(Kind.TIME, MICROS_SCALE);
            case TIMESTAMP_MILLIS -> new SourceType(Kind.TIMESTAMP, MILLIS_SCALE);
            case TIMESTAMP_MICROS -> new SourceType(Kind.TIMESTAMP, MICROS_SCALE);
            default -> new SourceType(Kind.UNSUPPORTED);
        };
    }

    private static SourceType fromLogicalType(LogicalType type, Kind unsignedKind) {
        return switch (type.getSetField()) {
            case STRING, ENUM, JSON -> new SourceType(Kind.STRING);
            case DECIMAL -> new SourceType(Kind.DECIMAL, type.getDECIMAL().getScale());
            case INTEGER -> new SourceType(type.getINTEGER().isIsSigned() ? Kind.DECIMAL : unsignedKind);
            case DATE -> new SourceType(Kind.DATE);
            case TIME ->
                new SourceType(Kind.TIME, getScale(requireNonNull(type.getTIME().getUnit())));
            case TIMESTAMP ->
                new SourceType(
                        Kind.TIMESTAMP,
                        getScale(requireNonNull(type.getTIMESTAMP().getUnit())));
            case UUID -> new SourceType(Kind.UUID);
            case UNKNOWN -> new SourceType(Kind.NULL);
            default -> new SourceType(Kind.UNSUPPORTED);
        };
    }

    private static int getScale(TimeUnit unit) {
        return unit.isSetMILLIS() ? MILLIS_SCALE : unit.isSetMICROS() ? MICROS_SCALE : NANOS_SCALE;
    }

    boolean isNumber() {
        return switch (kind) {
            case DECIMAL, UNSIGNED_INT32, UNSIGNED_INT64, FLOAT, DOUBLE -> true;
            default -> false;
        };
    }

    /**
     * Returns a number's value. A floating-point number gives the shortest decimal that converts back to it, unless it is so
     * large that this is another integer.
     */
    BigDecimal readNumber(Vector vector, int row) {
        return switch (vector) {
            case LongVector longs
            when kind == Kind.UNSIGNED_INT32 -> BigDecimal.valueOf(Integer.toUnsignedLong((int) longs.values()[row]));
            case LongVector longs
            when kind == Kind.UNSIGNED_INT64 -> new BigDecimal(Long.toUnsignedString(longs.values()[row]));
            case LongVector longs -> BigDecimal.valueOf(longs.values()[row], scale);
            case DoubleVector doubles
            when Math.abs(doubles.values()[row]) > (kind == Kind.FLOAT ? 0x1p24 : 0x1p53) ->
                new BigDecimal(doubles.values()[row]);
            case DoubleVector doubles
            when kind == Kind.FLOAT -> new BigDecimal(Float.toString((float) doubles.values()[row]));
            case DoubleVector doubles -> BigDecimal.valueOf(doubles.values()[row]);
            default -> {
                BinaryVector digits = (BinaryVector) vector;
                yield new BigDecimal(
                        new BigInteger(digits.data(), digits.getStart(row), digits.getEnd(row) - digits.getStart(row)),
                        scale);
            }
        };
    }

    /** Returns a value's text, for an error message. */
    String formatValue(Vector vector, int row) {
        if (kind == Kind.TIMESTAMP || kind == Kind.TIME) {
            return readNumber(vector, row).toPlainString() + " seconds since "
                    + (kind == Kind.TIME ? "midnight" : "1970");
        }
        return isNumber() && !(vector instanceof DoubleVector)
                ? readNumber(vector, row).toPlainString()
                : String.valueOf(vector.getObject(row));
    }

    @Override
    public String toString() {
        return kind == Kind.DECIMAL && scale == 0
                ? "integer"
                : kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
