// All text enters the page as text nodes, through these functions. Nothing assigns markup.
import {formatValue, isNumericType} from './api.js';

const MAX_TABLE_ROW_COUNT = 1000;

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter(child => child !== null));
  return element;
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

export function createButton(label, onclick) {
  return createElement('button', {type: 'button', onclick}, label);
}

export function createErrorMessage(error) {
  return createElement('p', {className: 'error', role: 'alert'}, error.message);
}

export function createTable({columns, types, rows}) {
  const classes = types.map(type => isNumericType(type) ? 'number' : '');
  const createRow = row => createElement('tr', {}, ...row.map((value, index) =>
      createElement('td', {className: classes[index] + (value === null ? ' null' : '')}, formatValue(value, types[index]))));
  const headers = columns.map((name, index) => createElement('th', {className: classes[index], title: types[index]}, name));
  const note = rows.length === 0 ? 'No rows'
      : rows.length > MAX_TABLE_ROW_COUNT ? `Showing the first ${MAX_TABLE_ROW_COUNT} of ${rows.length} rows` : null;
  return createElement('div', {},
      createElement('div', {className: 'scroll'},
          createElement('table', {},
              createElement('thead', {}, createElement('tr', {}, ...headers)),
              createElement('tbody', {}, ...rows.slice(0, MAX_TABLE_ROW_COUNT).map(createRow)))),
      note && createElement('p', {className: 'muted'}, note));
}

/** Replaces a card's content and keeps its table's scroll position. */
export function replaceContent(card, ...children) {
  const {scrollTop = 0, scrollLeft = 0} = card.querySelector('.scroll') ?? {};
  card.replaceChildren(...children);
  card.querySelector('.scroll')?.scrollTo(scrollLeft, scrollTop);
}
