// Prints what node-postgres observes of the server at the URL in the first argument.
const { Pool } = require("pg");

async function runQueries(pool) {
  console.log((await pool.query('SELECT * FROM "Order Lines"')).rows);
  for (const ids of [[1, 2], [1999]]) {
    const text = "SELECT * FROM events WHERE event_id = ANY ($1) AND event_time > $2 ORDER BY event_id";
    console.log(JSON.stringify((await pool.query({ name: "find", text, values: [ids, new Date(0)] })).rows));
  }
  console.log(JSON.stringify((await pool.query("SELECT json_agg(r ORDER BY channel) FROM revenue r")).rows));
  console.log(await pool.query("SELECT missing FROM events").catch((error) => [error.code, error.position]));
  const client = await pool.connect();
  await client.query("BEGIN; CREATE TABLE node_rows (id integer PRIMARY KEY, details jsonb, image bytea)");
  await client.query("INSERT INTO node_rows VALUES ($1, $2, $3)", [1, { note: "é" }, Buffer.from([0, 255])]);
  const results = await client.query("COMMIT; SELECT * FROM node_rows; DROP TABLE node_rows");
  console.log(JSON.stringify(results.map((result) => [result.command, result.rowCount, result.rows])));
  client.release();
  await pool.end();
}

runQueries(new Pool({ connectionString: process.argv[2] }));
