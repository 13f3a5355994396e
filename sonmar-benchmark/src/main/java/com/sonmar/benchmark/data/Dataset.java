package com.sonmar.benchmark.data;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Every row of a run: the history that is imported, and the live changes that follow it. */
public final class Dataset {
    /** The live streams start this long before the run, so that catching up fills the dashboards' windows. */
    public static final long WINDOW_MICROS = 10 * Micros.MINUTE;

    private static final double KEYED_SHARE = 0.1;
    private static final int PEAK_HOUR_COUNT = 2;
    private static final long DENSE_DAY_MICROS = 26 * Micros.HOUR;

    private final long seed;
    private final Size size;
    private final long historyEndMicros;
    private final long startMicros;
    private final List<Holiday> holidays;
    private final List<RowChunk> eventHistory = new ArrayList<>();
    private final List<RowChunk> orderHistory = new ArrayList<>();
    private long eventHistoryCount;
    private long recentOrderCount;

    /**
     * @param rowsPerPeakHour the events in each of the two peak hours of each holiday
     * @param backgroundRowCount the events that are spread over all other times since 2019
     * @param changesPerSecond the live rate of both tables together
     * @param keyedShare the fraction of that rate that changes orders
     */
    public record Size(
            long rowsPerPeakHour,
            long backgroundRowCount,
            long orderCount,
            double changesPerSecond,
            double keyedShare) {
        public static final Size FULL = new Size(5_000_000, 100_000_000, 30_000_000, 1_000_000);

        public Size(long rowsPerPeakHour, long backgroundRowCount, long orderCount, double changesPerSecond) {
            this(rowsPerPeakHour, backgroundRowCount, orderCount, changesPerSecond, KEYED_SHARE);
        }

        public double getKeyedChangesPerSecond() {
            return changesPerSecond * keyedShare;
        }

        /** Multiplies the history and the change rate of the orders alone. */
        public Size multiplyOrders(double factor) {
            double rateFactor = 1 + keyedShare * (factor - 1);
            return new Size(
                    rowsPerPeakHour,
                    backgroundRowCount,
                    (long) Math.ceil(orderCount * factor),
                    changesPerSecond * rateFactor,
                    keyedShare * factor / rateFactor);
        }

        public Size withChangeRate(double newChangesPerSecond) {
            return new Size(rowsPerPeakHour, backgroundRowCount, orderCount, newChangesPerSecond, keyedShare);
        }

        /** Gives the holidays' peak hours the live event rate. */
        public Size withDensePeakHours() {
            long rowCount = (long) (changesPerSecond * (1 - keyedShare) * Micros.toSeconds(Micros.HOUR));
            return new Size(rowCount, backgroundRowCount, orderCount, changesPerSecond, keyedShare);
        }

        public Size multiply(double scale) {
            return new Size(
                    (long) Math.ceil(rowsPerPeakHour * scale),
                    (long) Math.ceil(backgroundRowCount * scale),
                    (long) Math.ceil(orderCount * scale),
                    changesPerSecond * scale,
                    keyedShare);
        }
    }

    /** Creates the data of a run that begins at {@code nowMicros}. The peak starts at the local hour {@code peakHour}. */
    public Dataset(long seed, Size size, long nowMicros, int peakHour) {
        this(seed, size, nowMicros - WINDOW_MICROS, nowMicros - WINDOW_MICROS, peakHour);
    }

    /** Creates data whose live streams begin at {@code startMicros}, which is not before {@code historyEndMicros}. */
    public Dataset(long seed, Size size, long historyEndMicros, long startMicros, int peakHour) {
        this.seed = seed;
        this.size = size;
        this.historyEndMicros = historyEndMicros;
        this.startMicros = startMicros;
        holidays = Holiday.listBefore(historyEndMicros);
        long time = getHistoryStart();
        double backgroundRowsPerMicro = (double) size.backgroundRowCount / (historyEndMicros - time);
        for (Holiday holiday : holidays) {
            for (int hour : IntStream.range(peakHour, peakHour + PEAK_HOUR_COUNT)
                    .map(each -> each % 24)
                    .sorted()
                    .toArray()) {
                long peakStart = holiday.getHourStart(hour);
                addEventHistory(time, peakStart, (long) ((peakStart - time) * backgroundRowsPerMicro));
                time = peakStart + Micros.HOUR;
                addEventHistory(peakStart, time, size.rowsPerPeakHour);
            }
        }
        addEventHistory(time, historyEndMicros, (long) ((historyEndMicros - time) * backgroundRowsPerMicro));
        addOrderHistory(0, size.orderCount);
    }

    private Dataset(Dataset original, long startMicros) {
        seed = original.seed;
        size = original.size;
        historyEndMicros = original.historyEndMicros;
        this.startMicros = startMicros;
        holidays = original.holidays;
        eventHistory.addAll(original.eventHistory);
        orderHistory.addAll(original.orderHistory);
        eventHistoryCount = original.eventHistoryCount;
    }

    /** Returns the same history with live streams that begin at {@code newStartMicros}. */
    public Dataset withStart(long newStartMicros) {
        return new Dataset(this, newStartMicros);
    }

    /**
     * Is like {@link #withStart}, and appends to each table's history the events and new orders of the ten minutes before
     * {@code newStartMicros}, at the live rate.
     */
    public Dataset withWindowBefore(long newStartMicros) {
        Dataset result = new Dataset(this, newStartMicros);
        result.addDenseEvents(newStartMicros - WINDOW_MICROS, newStartMicros);
        result.recentOrderCount = (long) (size.getKeyedChangesPerSecond() * Micros.toSeconds(WINDOW_MICROS) / 2);
        result.addOrderHistory(size.orderCount, size.orderCount + result.recentOrderCount);
        return result;
    }

    /** Returns this dataset with further events, at the live rate, from {@code start} to {@code end}. */
    public Dataset withDenseEvents(long start, long end) {
        Dataset result = new Dataset(this, startMicros);
        result.addDenseEvents(start, end);
        return result;
    }

    /** Returns this dataset with events at the live rate in the 26 hours that end {@code ageMicros} before the history does. */
    public Dataset withDenseDay(long ageMicros) {
        return withDenseEvents(historyEndMicros - ageMicros - DENSE_DAY_MICROS, historyEndMicros - ageMicros);
    }

    public long getSeed() {
        return seed;
    }

    public long getHistoryEnd() {
        return historyEndMicros;
    }

    /** Returns the exclusive upper bound of the order keys that exist once the ten-minute window is full. */
    public long getInitialOrderBound() {
        return getOrderStream().getKeyBound((long) (size.getKeyedChangesPerSecond() * Micros.toSeconds(WINDOW_MICROS)))
                - recentOrderCount;
    }

    /** Returns the time at which the live streams start. */
    public long getStartMicros() {
        return startMicros;
    }

    public long getHistoryStart() {
        return holidays.getFirst().getHourStart(0);
    }

    public long getHistoryRowCount() {
        return eventHistoryCount + size.orderCount + recentOrderCount;
    }

    public List<Holiday> getHolidays() {
        return holidays;
    }

    public EventStream getEventStream() {
        return new EventStream(seed, eventHistoryCount, startMicros, size.changesPerSecond * (1 - size.keyedShare));
    }

    public OrderStream getOrderStream() {
        return new OrderStream(
                seed,
                size.orderCount + recentOrderCount,
                recentOrderCount,
                historyEndMicros,
                startMicros,
                size.getKeyedChangesPerSecond());
    }

    public ChangeStream getStream(Table table) {
        return table == Table.EVENTS ? getEventStream() : getOrderStream();
    }

    /** Returns the table's history, in the order in which it was added. */
    public List<RowChunk> listHistory(Table table) {
        return List.copyOf(table == Table.EVENTS ? eventHistory : orderHistory);
    }

    private void addOrderHistory(long startKey, long endKey) {
        OrderStream orders = getOrderStream();
        for (long key = startKey; key < endKey; key += RowChunk.MAX_ROW_COUNT) {
            long firstKey = key;
            int rowCount = (int) Math.min(RowChunk.MAX_ROW_COUNT, endKey - key);
            orderHistory.add(new RowChunk(
                    rowCount, orders.getCreationTime(key), orders.getCreationTime(key + rowCount), () -> {
                        Rows rows = new Rows(Table.ORDERS, rowCount);
                        for (int row = 0; row < rowCount; row++) {
                            orders.appendVersion(rows, firstKey + row, OrderStream.IMPORTED_VERSION);
                        }
                        return rows;
                    }));
        }
    }

    private void addDenseEvents(long start, long end) {
        addEventHistory(start, end, (long) (getEventStream().rowsPerSecond() * Micros.toSeconds(end - start)));
    }

    private void addEventHistory(long start, long end, long totalRowCount) {
        double microsPerRow = (double) (end - start) / totalRowCount;
        for (long offset = 0; offset < totalRowCount; offset += RowChunk.MAX_ROW_COUNT) {
            int rowCount = (int) Math.min(RowChunk.MAX_ROW_COUNT, totalRowCount - offset);
            long firstId = eventHistoryCount;
            long minTime = start + (long) (offset * microsPerRow);
            eventHistory.add(new RowChunk(rowCount, minTime, minTime + (long) ((rowCount - 1) * microsPerRow), () -> {
                Rows rows = new Rows(Table.EVENTS, rowCount);
                for (int row = 0; row < rowCount; row++) {
                    Retail.appendEvent(rows, seed, firstId + row, minTime + (long) (row * microsPerRow));
                }
                return rows;
            }));
            eventHistoryCount += rowCount;
        }
    }
}
