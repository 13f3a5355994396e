const NUMERIC_TYPE = /^(smallint|integer|bigint|real|double|numeric)[^[]*$/;

/** Runs one statement, at `cut` if it is not empty. Throws an Error with the SQLSTATE and the message. */
export async function runQuery(sql, cut) {
  const startMillis = performance.now();
  const response = await fetch(new URL('v1/query', location.origin + location.pathname), {
    method: 'POST',
    headers: {'Content-Type': 'application/json'},
    body: JSON.stringify({sql, cut: cut || null}),
  });
  const text = await response.text();
  if (!response.headers.get('Content-Type')?.startsWith('application/json')) {
    throw new Error(`HTTP ${response.status}: ${text}`);
  }
  const body = JSON.parse(text, preserveNumberText);
  if (!response.ok) {
    throw new Error(`${body.error.code}: ${body.error.message}`);
  }
  return {...body, elapsedMillis: performance.now() - startMillis};
}

export function isNumericType(type) {
  return NUMERIC_TYPE.test(type);
}

export function formatValue(value) {
  if (value === null) {
    return 'NULL';
  }
  return typeof value === 'string' ? value : JSON.stringify(value);
}

export function quoteIdentifier(name) {
  return `"${name.replaceAll('"', '""')}"`;
}

/** A bigint, or a number in jsonb, may have more digits than a double holds. */
function preserveNumberText(key, value, context) {
  return typeof value === 'number' && context && String(value) !== context.source ? JSON.rawJSON(context.source) : value;
}
