// The cluster lists only the nodes that are running, so the browser remembers the others.
import {createElement, createTable} from './elements.js';

const STORAGE_KEY = 'sonmar.nodes';
const RETENTION_MILLIS = 3_600_000;
const REQUIRED_ROLES = ['log', 'worker', 'tiering'];

export const NODE_QUERY = `SELECT name, role, zone, ready, heap_used_bytes / 1048576 AS heap_mib, date_trunc('second', started_at) AS started_at
                           FROM sonmar.nodes ORDER BY ready, name`;

/** Shows the result of NODE_QUERY below the roles without a node and the nodes that have left within an hour. */
export function createNodeList(result) {
  const nowMillis = Date.now();
  const seenMillisByName = new Map(JSON.parse(localStorage.getItem(STORAGE_KEY) ?? '[]'));
  result.rows.forEach(([name]) => seenMillisByName.set(name, nowMillis));
  const recentNodes = [...seenMillisByName].filter(([, seenMillis]) => nowMillis - seenMillis < RETENTION_MILLIS);
  localStorage.setItem(STORAGE_KEY, JSON.stringify(recentNodes));
  const warnings = [
    ...REQUIRED_ROLES.filter(role => !result.rows.some(row => row[1] === role)).map(role => `No ${role} node is running.`),
    ...recentNodes.filter(([name]) => !result.rows.some(row => row[0] === name))
        .map(([name, seenMillis]) => `${name} has left the cluster; last seen at ${new Date(seenMillis).toLocaleTimeString()}.`),
  ];
  return createElement('div', {}, ...warnings.map(text => createElement('p', {className: 'error'}, text)), createTable(result));
}
