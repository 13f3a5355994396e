import {createAgeLabel} from './age.js';
import {runQuery} from './api.js';
import {createElement, createErrorMessage, createTable, replaceContent} from './elements.js';
import {NODE_QUERY, createNodeList} from './nodes.js';

const QUERIES_BY_TITLE = {
  Tiering: 'SELECT table_name, lag_seconds, archive_rows, tail_rows, paused FROM sonmar.tiering ORDER BY 1',
  'Running queries': `SELECT pid, user_name, round(greatest(0, extract(epoch FROM now() - started_at)), 1) AS seconds, left(query, 60) AS query
                      FROM sonmar.queries ORDER BY started_at LIMIT 20`,
  Nodes: NODE_QUERY,
  Pins: 'SELECT node_name, catalog_version, versions_behind FROM sonmar.pins ORDER BY 2, 1',
  Shards: 'SELECT shard, epoch, leader, replica_count, sealing, end_position FROM sonmar.shards ORDER BY replica_count, shard',
};

const cards = Object.entries(QUERIES_BY_TITLE).map(([title, sql]) => ({title, sql, card: createElement('div', {className: 'card'})}));
document.getElementById('cluster-panels').append(...cards.map(({card}) => card));

/** Starts a refresh of each card that has none running, so that a slow one delays no other. */
export function refreshCluster() {
  cards.filter(({card}) => card.ariaBusy !== 'true').forEach(async ({title, sql, card}) => {
    const startMillis = Date.now();
    card.ariaBusy = 'true';
    const content = await runQuery(sql).then(sql === NODE_QUERY ? createNodeList : createTable, createErrorMessage);
    replaceContent(card, createElement('h2', {}, title), createAgeLabel(startMillis), content);
    card.ariaBusy = 'false';
  });
}
