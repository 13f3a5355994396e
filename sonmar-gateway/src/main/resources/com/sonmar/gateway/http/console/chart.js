import {MAX_SHOWN_ROW_COUNT, formatValue, isNumericType} from './api.js';
import {createElement, createSvgElement} from './elements.js';

const HEIGHT = 210;
const MARGIN = {left: 52, right: 36, top: 10, bottom: 24};
const MAX_SERIES_COUNT = 6;
const MAX_BAR_GROUP_COUNT = 60;
const MAX_LABEL_LENGTH = 14;
const MIN_LABEL_WIDTH = 90;
/** On a longer axis, the labels are days apart, and need the year more than the time. */
const MAX_TIMED_SPAN_MILLIS = 30 * 24 * 3600 * 1000;
const DAY_MILLIS = 86_400_000;
const AXIS_FORMAT = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3});

/** Returns lines if the first column is a time and bars otherwise, or null if the result has no such shape. */
export function createChart(result, width) {
  const series = extractSeries(result);
  if (series === null) {
    return null;
  }
  const labels = [...new Set(result.rows.map(row => formatValue(row[0], result.types[0])))];
  const isTime = /^(timestamp|date)/.test(result.types[0]) && labels.length > 1 && !labels.some(label => isNaN(parseTime(label)));
  if (!isTime && labels.length > MAX_BAR_GROUP_COUNT) {
    return null;
  }
  const axis = createValueAxis(series.flatMap(({points}) => [...points.values()].filter(isPlottable).map(Number)), width);
  const marks = (isTime ? createLines : createBars)(series, labels, axis.toY, width - MARGIN.left - MARGIN.right);
  return createElement('div', {className: 'chart'},
      createSvgElement('svg', {viewBox: `0 0 ${width} ${HEIGHT}`, role: 'img', 'aria-label': 'Chart of the result'},
          ...axis.elements, ...marks),
      isPivoted(result.types) ? createElement('p', {className: 'muted'}, `${result.columns[2]} by ${result.columns[1]}`) : null,
      createElement('div', {className: 'legend'},
          ...series.map(({name}, index) => createElement('span', {className: `series-${index}`}, name))));
}

function isPlottable(value) {
  return Number.isFinite(Number(value));
}

function isPivoted(types) {
  return types.length > 2 && !isNumericType(types[1]);
}

/** A time without a zone is placed as if it were UTC, which has no gaps. */
function parseTime(label) {
  return Date.parse(label.replace(/(T[\d:.]+)$/, '$1Z'));
}

/**
 * Each numeric column is a series. If the second column is not numeric, each of its values is a series of the third. A point
 * holds its value's exact text. Returns null if the series would omit a column.
 */
function extractSeries({columns, types, rows}) {
  const isPivot = isPivoted(types);
  const valueIndexes = types.map((_, index) => index)
      .filter(index => index > 0 && isNumericType(types[index]) && (!isPivot || index === 2));
  if (rows.length > MAX_SHOWN_ROW_COUNT || valueIndexes.length < types.length - (isPivot ? 2 : 1)) {
    return null;
  }
  const pointsByName = new Map();
  for (const row of rows) {
    for (const index of valueIndexes) {
      const name = isPivot ? formatValue(row[1], types[1]) : columns[index];
      const points = pointsByName.get(name) ?? new Map();
      const label = formatValue(row[0], types[0]);
      const value = formatValue(row[index]);
      if (points.has(label)) {
        return null;
      }
      pointsByName.set(name, points.set(label, value));
    }
  }
  const series = [...pointsByName].map(([name, points]) => ({name, points})).filter(({points}) => [...points.values()].some(isPlottable));
  return series.length > 0 && series.length <= MAX_SERIES_COUNT ? series : null;
}

function createValueAxis(values, width) {
  const [minimum, maximum] = [Math.min(0, ...values), Math.max(0, ...values)];
  const minStep = (maximum - minimum || 1) / 4;
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  const step = [1, 2, 5, 10].map(factor => factor * magnitude).find(candidate => candidate >= minStep);
  const firstTick = Math.floor(minimum / step);
  const stepCount = Math.max(1, Math.ceil(maximum / step) - firstTick);
  const toY = value => HEIGHT - MARGIN.bottom - (Number(value) / step - firstTick) / stepCount * (HEIGHT - MARGIN.top - MARGIN.bottom);
  const elements = Array.from({length: stepCount + 1}, (_, index) => (firstTick + index) * step).flatMap(value => [
    createSvgElement('line', {x1: MARGIN.left, x2: width - MARGIN.right, y1: toY(value), y2: toY(value)}),
    createSvgElement('text', {x: MARGIN.left - 6, y: toY(value) + 4, 'text-anchor': 'end'}, AXIS_FORMAT.format(value)),
  ]);
  return {toY, elements};
}

function createBars(series, labels, toY, plotWidth) {
  const groupWidth = plotWidth / labels.length;
  const barWidth = Math.min(56, 0.8 * groupWidth / series.length);
  const toX = label => MARGIN.left + (labels.indexOf(label) + 0.5) * groupWidth;
  const bars = series.flatMap(({name, points}, index) => [...points].filter(([, value]) => isPlottable(value)).map(([label, value]) =>
      createSvgElement('rect', {
        class: `series-${index}`,
        x: toX(label) + (index - series.length / 2) * barWidth,
        y: Math.min(toY(value), toY(0)),
        width: barWidth * 0.94,
        height: Math.abs(toY(value) - toY(0)),
      }, createSvgElement('title', {}, `${label}, ${name}: ${value}`))));
  return [...bars, ...createAxisLabels(labels, toX, label => shortenText(label, labels))];
}

/** Keeps the start of a long label, or else the part from where it differs from the most similar of `labels`. */
function shortenText(label, labels) {
  if (label.length <= MAX_LABEL_LENGTH) {
    return label;
  }
  let prefixLength = 0;
  while (prefixLength < label.length && labels.some(other => other !== label && other.startsWith(label.slice(0, prefixLength + 1)))) {
    prefixLength++;
  }
  const text = prefixLength < MAX_LABEL_LENGTH - 1 ? label : `…${label.slice(Math.min(prefixLength, label.length - MAX_LABEL_LENGTH + 1))}`;
  return text.length > MAX_LABEL_LENGTH ? `${text.slice(0, MAX_LABEL_LENGTH - 1)}…` : text;
}

function createLines(series, labels, toY, plotWidth) {
  const sortedLabels = labels.toSorted((first, second) => parseTime(first) - parseTime(second));
  const startMillis = parseTime(sortedLabels[0]);
  const spanMillis = parseTime(sortedLabels.at(-1)) - startMillis || 1;
  const toX = label => MARGIN.left + (parseTime(label) - startMillis) / spanMillis * plotWidth;
  const lines = series.map(({name, points}, index) => {
    // A NULL ends a line.
    const segments = [[]];
    for (const label of sortedLabels.filter(label => points.has(label))) {
      if (isPlottable(points.get(label))) {
        segments.at(-1).push([toX(label), toY(points.get(label)), label]);
      } else {
        segments.push([]);
      }
    }
    return createSvgElement('g', {class: `series-${index}`},
        ...segments.map(segment => createSvgElement('polyline', {points: segment.map(([x, y]) => `${x},${y}`).join(' ')})),
        ...segments.flat().map(([cx, cy, label]) => createSvgElement('circle', {cx, cy, r: 2},
            createSvgElement('title', {}, `${label}, ${name}: ${points.get(label)}`))));
  });
  const hasOnePointADay = new Set(labels.map(label => label.slice(0, 10))).size === labels.length;
  const shortenLabel = label => hasOnePointADay || spanMillis > MAX_TIMED_SPAN_MILLIS ? label.slice(0, 10)
      : spanMillis < DAY_MILLIS ? label.slice(11, 19) : label.slice(5, 16).replace('T', ' ');
  return [...lines, ...createAxisLabels(sortedLabels, toX, shortenLabel)];
}

/** Skips the labels that would overlap. */
function createAxisLabels(labels, toX, shortenLabel) {
  const elements = [];
  let lastX = -Infinity;
  for (const label of labels) {
    if (toX(label) - lastX >= MIN_LABEL_WIDTH) {
      lastX = toX(label);
      elements.push(createSvgElement('text', {x: lastX, y: HEIGHT - 6, 'text-anchor': 'middle'}, shortenLabel(label)));
    }
  }
  return elements;
}
