// One player's game, the same in Chromium and in Node: it walks and talks without waiting, and hears itself.

export async function play(Client, addresses, region, halfway) {
  const client = await Client.connect({ addresses });
  const session = client.session();
  const room = `/region:${region}/room:0`;
  await session.call("/", "open_region", { region, treasury: 0 });
  await session.call(`/region:${region}`, "open_room", { room: "0" });
  await session.call(room, "spawn", { player: "p", gold: 0, items: {} });
  const outputs = await client.subscribe(room);

  const [walks, says] = [[], []];
  for (let turn = 1; turn <= 400; turn++) {
    walks.push(session.call(`${room}/player:p`, "walk", { x: turn, y: 0 }));
    says.push(session.call(room, "say", { player: "p", text: String(turn) }));
    if (turn === 200) await halfway(room);
    await new Promise((resume) => setTimeout(resume, 2));
  }

  const steps = (await Promise.all(walks)).map((walk) => walk.value.steps);
  const stamps = (await Promise.all(says)).map((say) => say.stamp);
  const heard = [];
  for await (const update of outputs) if (heard.push(update) === says.length) break;
  client.close();
  return { steps, stamps, heard };
}
