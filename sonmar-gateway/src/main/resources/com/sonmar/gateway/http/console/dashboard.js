import {createAgeLabel} from './age.js';
import {runQuery} from './api.js';
import {createChart} from './chart.js';
import {DEMO_PANELS, DEMO_TABLES} from './demo-panels.js';
import {createButton, createElement, createErrorMessage, createTable, replaceContent} from './elements.js';

const STORAGE_KEY = 'sonmar.panels';
const CUT_TIMEOUT_MILLIS = 30_000;
/** A panel that takes longer is shown by itself when it ends, so that it delays no other. */
const MAX_WAIT_MILLIS = 2000;
const container = document.getElementById('dashboard-panels');
const status = document.getElementById('dashboard-status');
const cardsBySql = new Map();
let isDemo = false;

export function addPanel(sql) {
  writePanelQueries([...new Set([...readPanelQueries(), sql])]);
  location.hash = 'dashboard';
}

/** Runs the panels that have no running query at one cut, so that they agree with each other. `signal` cancels their queries. */
export async function refreshDashboard(signal) {
  const startMillis = Date.now();
  updateCards();
  let tables;
  try {
    tables = await runQuery('SELECT table_name FROM sonmar.tables', '', AbortSignal.any([signal, AbortSignal.timeout(CUT_TIMEOUT_MILLIS)]));
  } catch (error) {
    status.replaceChildren(signal.aborted ? '' : createErrorMessage(error));
    return;
  }
  isDemo = DEMO_TABLES.every(expectedName => tables.rows.some(([name]) => name === expectedName));
  updateCards();
  const runs = [...cardsBySql.values()].filter(card => !card.isRunning).map(card => ({card, outcome: runPanel(card, tables.cut, signal)}));
  const isTimely = await Promise.race([
    Promise.all(runs.map(({outcome}) => outcome)).then(() => true),
    new Promise(resolve => setTimeout(resolve, MAX_WAIT_MILLIS, false)),
  ]);
  const isComplete = isTimely && runs.length === cardsBySql.size;
  const hasHint = isComplete && (await Promise.all(runs.map(({outcome}) => outcome))).some(({result}) => result && result.cut !== tables.cut);
  for (const {card, outcome} of runs) {
    const isLate = card.isRunning;
    outcome.then(({result, error}) => signal.aborted || showOutcome(card, result, error, {cut: tables.cut, startMillis, isLate}));
  }
  const subject = !isComplete ? 'Panels that answer within 2 s are' : `Refreshed in ${Date.now() - startMillis} ms${hasHint ? '. Panels without a hint are' : ''}`;
  status.replaceChildren(...(cardsBySql.size === 0
      ? ['No panels. Run a query and choose "Add to dashboard".']
      : [`${subject} at one cut: `, createElement('code', {}, tables.cut), createAgeLabel(startMillis)]));
}

/** A card keeps its toolbar for as long as its panel exists, so that a refresh loses no click. */
function updateCards() {
  const panels = [...(isDemo ? DEMO_PANELS : []), ...readPanelQueries().map(sql => ({title: sql, sql, isRemovable: true}))];
  for (const [sql, card] of cardsBySql) {
    if (!panels.some(panel => panel.sql === sql)) {
      card.removal.abort();
      card.element.remove();
      cardsBySql.delete(sql);
    }
  }
  panels.forEach((panel, index) => {
    if (!cardsBySql.has(panel.sql)) {
      cardsBySql.set(panel.sql, createCard(panel));
      container.insertBefore(cardsBySql.get(panel.sql).element, container.children[index] ?? null);
    }
  });
}

function createCard({title, sql, isRemovable}) {
  const removePanel = () => {
    writePanelQueries(readPanelQueries().filter(other => other !== sql));
    updateCards();
  };
  const body = createElement('div', {className: 'body'}, createElement('p', {className: 'muted'}, 'Running…'));
  const toolbar = createElement('div', {className: 'toolbar'},
      createElement('h2', {title: sql}, title), isRemovable ? createButton('Remove', removePanel) : null);
  return {sql, body, element: createElement('div', {className: 'card'}, toolbar, body), removal: new AbortController(), isRunning: false};
}

async function runPanel(card, cut, signal) {
  card.isRunning = true;
  try {
    return {result: await runQuery(card.sql, cut, AbortSignal.any([signal, card.removal.signal]))};
  } catch (error) {
    return {error};
  } finally {
    card.isRunning = false;
  }
}

function showOutcome({body}, result, error, {cut, startMillis, isLate}) {
  const cutLabel = result && result.cut !== cut ? 'At the cut of its hint: ' : result && isLate ? 'Slower than the others, at an earlier cut: ' : null;
  replaceContent(body,
      createAgeLabel(startMillis),
      cutLabel ? createElement('p', {className: 'muted'}, cutLabel, createElement('code', {}, result.cut)) : '',
      error ? createErrorMessage(error) : createChart(result, body.clientWidth) ?? createTable(result));
}

function readPanelQueries() {
  return JSON.parse(localStorage.getItem(STORAGE_KEY) ?? '[]');
}

function writePanelQueries(queries) {
  localStorage.setItem(STORAGE_KEY, JSON.stringify(queries));
}
