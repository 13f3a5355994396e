import {LostReplyError, formatValue, quoteIdentifier, runQuery} from './api.js';
import {createChart} from './chart.js';
import {addPanel} from './dashboard.js';
import {createButton, createElement, createErrorMessage, createTable} from './elements.js';

const DOUBLE_PRESS_MILLIS = 500;
const LIST_RETRY_MILLIS = 3000;
const RELATION_QUERY = `SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
                        WHERE relkind IN ('r', 'v', 'm') AND nspname NOT IN ('information_schema', 'sonmar') AND left(nspname, 3) <> 'pg_'
                        ORDER BY nspname <> 'public', 1, 2`;

const form = document.getElementById('query-form');
const sqlInput = document.getElementById('sql');
const cutInput = document.getElementById('cut');
const runButton = document.getElementById('run');
const answer = document.getElementById('answer');
const notice = document.getElementById('notice');
let lastPressMillis = -Infinity;
let listRetryTimer;

form.onsubmit = event => {
  event.preventDefault();
  showAnswer(sqlInput.value, cutInput.value.trim(), null);
};
// A statement can end between the clicks of a double click or the repetitions of a held key, and must not run again.
runButton.onclick = event => {
  if (event.detail > 1) {
    event.preventDefault();
  }
};
form.onkeydown = event => {
  if (event.key === 'Enter' && (event.target !== sqlInput || event.ctrlKey || event.metaKey)) {
    event.preventDefault();
    if (event.timeStamp - lastPressMillis < DOUBLE_PRESS_MILLIS) {
      notice.textContent = 'A double press runs the statement once.';
    } else if (!event.repeat) {
      form.requestSubmit();
    }
    lastPressMillis = event.timeStamp;
  }
};
form.oninput = form.onpointerdown = () => {
  lastPressMillis = -Infinity;
};

export async function refreshTableList() {
  const list = document.getElementById('table-list');
  try {
    const {rows} = await runQuery(RELATION_QUERY);
    list.replaceChildren(...rows.map(([schema, name]) => {
      const parts = schema === 'public' ? [name] : [schema, name];
      return createElement('li', {}, createButton(parts.join('.'), () => previewRelation(parts)));
    }));
  } catch (error) {
    list.replaceChildren(createErrorMessage(error));
    clearTimeout(listRetryTimer);
    listRetryTimer = setTimeout(refreshTableList, LIST_RETRY_MILLIS);
  }
}

/** It leaves the statement that is being written in the editor. */
function previewRelation(nameParts) {
  const sql = `SELECT * FROM ${nameParts.map(quoteIdentifier).join('.')} LIMIT 100`;
  sqlInput.value = sqlInput.value.trim() === '' ? sql : sqlInput.value;
  showAnswer(sql, cutInput.value.trim(), null);
}

/** Runs `sql` and shows its result. On a rerun, `previousResult` is what the rows are compared with. */
async function showAnswer(sql, cut, previousResult) {
  if (runButton.disabled) {
    notice.textContent = 'Not run, because the previous statement was still running. The answer below is that statement\'s.';
    return;
  }
  notice.textContent = '';
  runButton.disabled = true;
  answer.hidden = false;
  answer.replaceChildren(createElement('p', {className: 'muted'}, 'Running…'));
  try {
    const result = await runQuery(sql, cut);
    const summary = result.tag ?? `${result.rows.length} ${result.rows.length === 1 ? 'row' : 'rows'}`;
    const comparison = previousResult === null ? ''
        : previousResult.rowsText === result.rowsText ? ', identical to the previous run' : ', different from the previous run';
    const toolbar = createElement('div', {className: 'toolbar'},
        createElement('strong', {className: 'status'}, `${summary} in ${result.elapsedMillis.toFixed(0)} ms${comparison}`));
    answer.replaceChildren(toolbar);
    if (result.tag) {
      await refreshTableList();
      return;
    }
    answer.append(createChart(result, answer.clientWidth) ?? '', createTable(result));
    if (result.cut) {
      toolbar.append(
          createButton('Rerun at this cut', () => showAnswer(sql, result.cut, result)),
          createButton('Add to dashboard', () => addPanel(sql)));
      toolbar.after(await describeCut(result));
    }
  } catch (error) {
    answer.replaceChildren(createErrorMessage(error), error instanceof LostReplyError
        ? createElement('p', {className: 'error'}, 'The outcome is unknown: if the statement changes data, check whether it did before you run it again.')
        : '');
  } finally {
    if (sql !== sqlInput.value) {
      answer.prepend(createElement('p', {className: 'muted'}, 'The answer to ', createElement('code', {}, sql)));
    }
    runButton.disabled = false;
  }
}

/** Returns the cut's token and, for each table that the query read, its rows in each tier at that cut. */
async function describeCut({cut, tables}) {
  const list = createElement('dl', {className: 'tiers'},
      createElement('dt', {}, 'Cut'), createElement('dd', {}, createElement('code', {}, cut)));
  if (tables.length === 0) {
    return list;
  }
  try {
    const {rows} = await runQuery('SELECT table_name, archive_rows, tail_rows FROM sonmar.tiering ORDER BY 1', cut);
    const formatCount = count => count === null ? 'an unknown number of' : Number(formatValue(count)).toLocaleString('en');
    for (const [name, archiveRowCount, tailRowCount] of rows.filter(([name]) => tables.includes(name))) {
      list.append(createElement('dt', {}, name), createElement('dd', {},
          `${formatCount(archiveRowCount)} rows in the archive, ${formatCount(tailRowCount)} changes in the log`));
    }
  } catch (error) {
    list.append(createElement('dt', {}, 'Tiers'), createElement('dd', {}, createErrorMessage(error)));
  }
  return list;
}
