// The TypeScript client, driven by lines of JSON. `README.md` describes them.

import { readFile } from "node:fs/promises";
import { createInterface } from "node:readline";
import { Client, LoomError, nameOfSubject } from "../../../clients/typescript/dist/node.js";
import { stringify } from "../../../clients/typescript/dist/json.js";

const report = (label, line) => console.log(stringify({ of: label, ...line }));

function failure(error) {
  if (!(error instanceof LoomError)) throw error;
  const failed = error.name === "LoomError" ? "client" : error.name.toLowerCase();
  return { failed, code: error.code, moved_to: error.movedTo, message: error.message };
}

const { addresses, silence_ms, max_connections, ca, tokens, token_file, only_token } = JSON.parse(process.argv[2]);
const nextToken = () => (tokens ? (tokens.shift() ?? Promise.reject("no more tokens")) : readFile(token_file, "utf8"));
const token = only_token ?? ((tokens ?? token_file) && nextToken);
const options = { addresses, silenceMs: silence_ms, maxConnections: max_connections, ca, token, tls: !!ca };
const client = await Client.connect(options).catch((error) => {
  report("client", error instanceof TypeError ? { code: "bad_settings", message: error.message } : failure(error));
  process.exit();
});
report("client", { connected: true });

const sessions = new Map();
const open = new Map();

function session({ session: name, deadline_ms }) {
  if (!sessions.has(name)) sessions.set(name, client.session());
  return deadline_ms ? sessions.get(name).withDeadline(deadline_ms) : sessions.get(name);
}

const commands = {
  async call(command) {
    const { value, stamp } = await session(command).call(command.to, command.event, command.args);
    return { ok: value, stamp, path: command.to };
  },
  async follow(command) {
    const { value, stamp, path } = await session(command).callFollowing(command.to, command.event, command.args);
    return { ok: value, stamp, path };
  },
  find: async (command) => ({ path: await session(command).find(command.kind, command.name) }),
  name: async (command) => ({ name: await nameOfSubject(command.subject) }),
  async subscribe({ as: label, to, from }) {
    const outputs = await client.subscribe(to, from);
    open.set(label, outputs);
    report(label, { first: outputs.first });
    for await (const update of outputs) report(label, update.op === "gap" ? { gap: update.next } : update);
  },
  async mirror({ as: label, to, changes }) {
    const mirror = await client.mirror(to);
    open.set(label, mirror);
    report(label, { mirrored: true });
    if (changes) mirror.onChange(changes, (now, before, keys) => report("changes", { keys, now, before }));
    const error = await mirror.ended;
    if (error) throw error;
  },
  async attend({ as: label, to, args }) {
    const visit = await client.attend(to, args);
    open.set(label, visit);
    report(label, { visit: visit.id });
    return { ended: await visit.ended };
  },
  leave: ({ at }) =>
    open
      .get(at)
      .leave()
      .then(() => ({ left: true })),
  async feed({ as: label, name, consumer }) {
    for await (const { records, missed, ack } of client.feed(name, consumer)) {
      report(label, { records, missed });
      await ack();
    }
  },
  look: async ({ at }) => ({ view: open.get(at).view, stamp: open.get(at).stamp }),
  async sync(command) {
    await open.get(command.at).sync();
    return commands.look(command);
  },
  async reflect(command) {
    await open.get(command.at).reflect(session(command).call(command.to, command.event, command.args));
    return commands.look(command);
  },
  close: async (command) => void open.get(command.as).close(),
};

for await (const line of createInterface(process.stdin)) {
  const command = JSON.parse(line);
  commands[command.do](command)
    .catch(failure)
    .then((line) => line && report(command.as, line));
}
process.exit();
