// The page only sends events and shows outputs. The client reconnects and resumes by itself when a node fails.
import { Client } from "loom-client";

const RAISE = 10;

const query = new URLSearchParams(location.search);
const name = query.get("name") ?? "guest";
const addresses = query.get("nodes")?.split(",") ?? [0, 1, 2, 3, 4].map((node) => `127.0.0.1:${7700 + node}`);
const me = `/member:${name}`;
const $ = (selector, within = document) => within.querySelector(selector);

addEventListener("unhandledrejection", ({ reason }) => tell(reason.message));
addEventListener("error", ({ error }) => tell(error.message));

const client = await Client.connect({ addresses });
const session = client.session();
const shown = new Set();

function tell(text) {
  $("#notices").prepend(Object.assign(document.createElement("li"), { textContent: text }));
}

/** Subscribes first and reads second, so that no change falls between the two. */
async function follow(context, read, onOutput) {
  const updates = await client.subscribe(context);
  await read();
  for await (const update of updates) {
    if (update.op === "output") onOutput(update.data);
    else await read();
  }
}

function showLot(lot) {
  if (shown.has(lot)) return;
  shown.add(lot);
  const row = $("li", $("#lot").content.cloneNode(true));
  let countdown;
  const show = ({ title, leader, highest, closes_ms, closed }) => {
    const bidder = leader?.split(":")[1];
    $(".title", row).textContent = title;
    $(".price", row).textContent = bidder ? `${closed ? "sold for " : ""}${highest} to ${bidder}` : "no bids";
    Object.assign($("button", row), {
      textContent: `Bid ${highest + RAISE}`,
      hidden: closed,
      onclick: () => session.call(me, "bid", { lot, amount: highest + RAISE }),
    });
    const left = () => `${Math.max(0, Math.ceil((closes_ms - client.time()) / 1000))} s left`;
    const tick = () => ($(".left", row).textContent = closed ? "closed" : left());
    tick();
    clearInterval(countdown);
    if (!closed) countdown = setInterval(tick, 250);
  };
  $("#lots").prepend(row);
  follow(lot, async () => show((await session.call(lot, "view", {})).value), show);
}

const showCoins = (coins) => ($("#purse").textContent = `${name} has ${coins} coins`);
const join = async () => showCoins((await session.call("/", "join", { name })).value);

await join();
follow(me, join, ({ coins, text }) => {
  showCoins(coins);
  tell(text);
});
follow("/", async () => (await session.call("/", "lots", {})).value.forEach(showLot), showLot);

$("#sell").onsubmit = (submission) => {
  submission.preventDefault();
  const { title, seconds } = submission.target.elements;
  session.call("/", "sell", { seller: name, title: title.value, seconds: seconds.valueAsNumber });
  title.value = "";
};
