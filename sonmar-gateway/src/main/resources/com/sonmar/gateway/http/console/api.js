const NUMERIC_TYPE = /^(smallint|integer|bigint|real|double|numeric)[^[]*$/;
const JSON_TYPE = /^jsonb?$/;
const LOCAL_TIMESTAMP_TYPE = /^timestamp( without time zone)?(\[])?$/;
const ROWS_START = '],"rows":[';

/** No table or chart shows more rows. */
export const MAX_SHOWN_ROW_COUNT = 2000;

/** The gateway's reply did not arrive, so the statement may or may not have run. */
export class LostReplyError extends Error {}

/** Runs one statement, at `cut` if it is not empty. Throws an Error with the SQLSTATE and the message. */
export async function runQuery(sql, cut, signal) {
  const startMillis = performance.now();
  let response, text;
  try {
    response = await fetch(new URL('v1/query', location.origin + location.pathname), {
      method: 'POST',
      headers: {'Content-Type': 'application/json', 'Idempotency-Key': createIdempotencyKey()},
      body: JSON.stringify({sql, cut: cut || null}),
      signal,
    });
    text = await response.text();
  } catch (error) {
    throw new LostReplyError(`No reply from the gateway: ${error.message}`);
  }
  if (!response.headers.get('Content-Type')?.startsWith('application/json')) {
    throw new (response.status >= 500 ? LostReplyError : Error)(`HTTP ${response.status}: ${text}`);
  }
  const body = JSON.parse(text);
  if (!response.ok) {
    throw new Error(`${body.error.code}: ${body.error.message}`);
  }
  const rowsText = text.slice(text.indexOf(ROWS_START) + ROWS_START.length - 1, text.lastIndexOf(',"cut":'));
  Object.assign(body.rows, parseShownRows(rowsText));
  return {...body, rowsText, elapsedMillis: performance.now() - startMillis};
}

export function isNumericType(type) {
  return NUMERIC_TYPE.test(type);
}

/** The API has one `null` for SQL's and JSON's, and a `Z` on a timestamp that has no zone. */
export function formatValue(value, type = '') {
  if (value === null) {
    return JSON_TYPE.test(type) ? 'NULL or JSON null' : 'NULL';
  }
  const text = typeof value === 'string' && !JSON_TYPE.test(type) ? value : JSON.stringify(value);
  return LOCAL_TIMESTAMP_TYPE.test(type) ? text.replaceAll('Z', '') : text;
}

export function quoteIdentifier(name) {
  return `"${name.replaceAll('"', '""')}"`;
}

/** A browser repeats a request whose connection closes before the reply, so each has a key. A query ignores it. */
function createIdempotencyKey() {
  return `sonmar-unique:console-${crypto.getRandomValues(new Uint32Array(4)).join('-')}`;
}

/** Returns the first rows of the array that starts `rowsText`, with exact numbers. That takes too long for all rows. */
function parseShownRows(rowsText) {
  let depth = 0;
  let rowCount = 0;
  for (const {0: token, index} of rowsText.matchAll(/"[^"\\]*(?:\\.[^"\\]*)*"|[[\]]/g)) {
    depth += token === '[' ? 1 : token === ']' ? -1 : 0;
    if (depth === 0 || (depth === 1 && ++rowCount > MAX_SHOWN_ROW_COUNT)) {
      return JSON.parse(rowsText.slice(0, index + 1) + ']'.repeat(depth), preserveNumberText);
    }
  }
}

/** A bigint, or a number in jsonb, may have more digits than a double holds. */
function preserveNumberText(key, value, context) {
  return typeof value === 'number' && context && String(value) !== context.source ? JSON.rawJSON(context.source) : value;
}
