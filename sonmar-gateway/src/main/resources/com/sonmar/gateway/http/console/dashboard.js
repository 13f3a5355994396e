import {createAgeLabel} from './age.js';
import {runQuery} from './api.js';
import {createChart} from './chart.js';
import {DEMO_PANELS, DEMO_TABLES} from './demo-panels.js';
import {createButton, createElement, createErrorMessage, createTable, replaceContent} from './elements.js';

const STORAGE_KEY = 'sonmar.panels';
const CUT_TIMEOUT_MILLIS = 30_000;
const container = document.getElementById('dashboard-panels');
const status = document.getElementById('dashboard-status');

export function addPanel(sql) {
  writePanelQueries([...new Set([...readPanelQueries(), sql])]);
  location.hash = 'dashboard';
}

/** Runs every panel at one cut, so that the panels agree with each other. */
export async function refreshDashboard() {
  const startMillis = Date.now();
  let tables;
  try {
    tables = await runQuery('SELECT table_name FROM sonmar.tables', '', AbortSignal.timeout(CUT_TIMEOUT_MILLIS));
  } catch (error) {
    status.replaceChildren(createErrorMessage(error));
    return;
  }
  const isDemo = DEMO_TABLES.every(expectedName => tables.rows.some(([name]) => name === expectedName));
  const panels = [...(isDemo ? DEMO_PANELS : []), ...readPanelQueries().map(sql => ({title: sql, sql, isRemovable: true}))];
  const outcomes = await Promise.allSettled(panels.map(({sql}) => runQuery(sql, tables.cut)));
  const cards = panels.map((_, index) => container.children[index] ?? createElement('div', {className: 'card'}));
  cards.filter(card => !card.isConnected).forEach(card => container.append(card));
  [...container.children].slice(cards.length).forEach(card => card.remove());
  panels.forEach((panel, index) => showPanel(cards[index], panel, outcomes[index], tables.cut, startMillis));
  const hasOtherCut = outcomes.some(({value}) => value && value.cut !== tables.cut);
  status.replaceChildren(...(panels.length === 0
      ? ['No panels. Run a query and choose "Add to dashboard".']
      : [`Refreshed in ${Date.now() - startMillis} ms${hasOtherCut ? '. Panels without a hint are' : ''} at one cut: `, createElement('code', {}, tables.cut)]));
}

function showPanel(card, {title, sql, isRemovable}, {value: result, reason: error}, sharedCut, startMillis) {
  const removePanel = () => {
    writePanelQueries(readPanelQueries().filter(other => other !== sql));
    card.remove();
  };
  replaceContent(card,
      createElement('div', {className: 'toolbar'},
          createElement('h2', {title: sql}, title), isRemovable ? createButton('Remove', removePanel) : null),
      createAgeLabel(startMillis),
      result && result.cut !== sharedCut
          ? createElement('p', {className: 'muted'}, 'At the cut of its hint: ', createElement('code', {}, result.cut))
          : '',
      error ? createErrorMessage(error) : createChart(result, card.clientWidth) ?? createTable(result));
}

function readPanelQueries() {
  return JSON.parse(localStorage.getItem(STORAGE_KEY) ?? '[]');
}

function writePanelQueries(queries) {
  localStorage.setItem(STORAGE_KEY, JSON.stringify(queries));
}
