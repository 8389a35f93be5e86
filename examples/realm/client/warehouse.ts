// Copies every trade into PostgreSQL, exactly once, whether this program, the database or a node is killed meanwhile.
//
// A batch is acknowledged only once its rows have committed, so after a crash it comes again. A record's id is the
// table's key, so it is then passed over. The usual `PG…` variables say where the database is.

import { Client } from "loom-client";
import postgres from "postgres";
import type { Realm } from "./realm.js";

const sql = postgres();
await sql`create table if not exists trades (
  id text primary key, stamp text, at timestamptz, item text, price bigint, seller text, buyer text
)`;

const client = await Client.connect<Realm>({ addresses: (process.argv[2] ?? "127.0.0.1:7700").split(",") });
for await (const batch of client.feed("trades", "warehouse")) {
  if (batch.missed > 0) console.error(`${batch.missed} trades were no longer kept`);
  const rows = batch.records.map(({ id, stamp, time, data }) => ({ id, stamp, at: new Date(time), ...data }));
  if (rows.length > 0) await sql`insert into trades ${sql(rows)} on conflict do nothing`;
  await batch.ack();
}
