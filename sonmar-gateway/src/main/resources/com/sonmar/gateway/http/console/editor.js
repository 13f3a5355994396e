import {LostReplyError, formatValue, quoteIdentifier, runQuery} from './api.js';
import {createChart} from './chart.js';
import {addPanel} from './dashboard.js';
import {createButton, createElement, createErrorMessage, createTable} from './elements.js';

const DOUBLE_PRESS_MILLIS = 500;

const form = document.getElementById('query-form');
const sqlInput = document.getElementById('sql');
const cutInput = document.getElementById('cut');
const runButton = document.getElementById('run');
const answer = document.getElementById('answer');
const notice = document.getElementById('notice');
let lastPressMillis = -Infinity;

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
    const {rows} = await runQuery('SELECT table_name FROM sonmar.tables ORDER BY 1');
    list.replaceChildren(...rows.map(([name]) => createElement('li', {}, createButton(name, () => {
      sqlInput.value = `SELECT * FROM ${quoteIdentifier(name)} LIMIT 100`;
      form.requestSubmit();
    }))));
  } catch (error) {
    list.replaceChildren(createErrorMessage(error));
  }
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
