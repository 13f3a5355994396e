// Marks the cards whose refresh is overdue, whatever has delayed it.
import {createElement} from './elements.js';

const MAX_CURRENT_MILLIS = 6000;
const CHECK_INTERVAL_MILLIS = 500;

/** Returns the label of content that was requested at `startMillis`. It is empty while that content is current. */
export function createAgeLabel(startMillis) {
  const label = createElement('p', {className: 'age', startMillis});
  updateLabel(label);
  return label;
}

function updateLabel(label) {
  const ageMillis = Date.now() - label.startMillis;
  label.textContent = ageMillis > MAX_CURRENT_MILLIS ? `Not current: as of ${Math.floor(ageMillis / 1000)} s ago` : '';
}

setInterval(() => document.querySelectorAll('.age').forEach(updateLabel), CHECK_INTERVAL_MILLIS);
