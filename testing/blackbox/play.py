"""One recorded run: set the world up, play it from several processes, and read what is left."""

import asyncio
import multiprocessing
import random
import time

from . import mirrors, traffic
from .clients import Caller, Client, Link, repeat_answered, subscribe
from .operator import Operator
from .probes import probe
from .record import Recorder
from .wire import http

LINKS = 8  # For each process.
PARTS = [traffic.settler, traffic.settler, traffic.traveller]  # For each link.
STEWARD_RATE = 6  # Events a second, for each process.
SETTLING = 40  # Seconds that open events get after the end; far more than any promise allows.


def play(options, nodes, disturb=None):
    """`nodes` maps names to client addresses. `disturb(recorder, end)` is run beside the load."""
    asyncio.run(_conduct(options, nodes, disturb))


async def name_nodes(addresses):
    return {(await http(address, "/v1/status", timeout=10))[1]["node"]: address for address in addresses}


async def _conduct(options, nodes, disturb):
    random.seed(options.seed)
    layout, recorder = traffic.Layout(options.regions, options.rooms), Recorder(options.record, "conductor")
    operator = Operator(nodes, recorder, layout.regions + layout.rooms)
    caller = Caller(nodes, Client("checker", recorder, False, []))
    for event in layout.set_up():
        await caller.call(*event)
    for context in operator.contexts[1:]:
        await operator.move(context)
    await probe(next(iter(nodes.values())), recorder, layout.rooms[0])

    start, end = time.time(), time.time() + options.seconds
    recorder.note("run", start=start, end=end, rooms=layout.rooms, nodes=list(nodes), shared=options.shared_world)
    print(f"playing from {start:.0f} until {end:.0f}", flush=True)
    spawner = multiprocessing.get_context("spawn")
    finished = spawner.Event()
    listeners = [
        spawner.Process(target=_run, args=(work, options, nodes, finished), daemon=True)
        for work in ([_listen, _mirror] if options.mirrors else [_listen])
    ]
    players = [
        spawner.Process(target=_run, args=(_play_share, options, nodes, index, end), daemon=True)
        for index in range(options.processes)
    ]
    for process in listeners + players:
        process.start()
    watching = asyncio.gather(
        operator.watch_status(), operator.watch_placement(), operator.keep_moving(options.move_every)
    )
    if disturb:
        await disturb(recorder, end)
    for process in players:
        await asyncio.to_thread(process.join)
    await _finish(caller, layout.closing_reads())
    await asyncio.sleep(6)  # The restless subscriber may be away for 3 s.
    finished.set()
    for process in listeners:
        await asyncio.to_thread(process.join)
    await stop(watching)
    if any(process.exitcode for process in listeners + players):
        raise SystemExit("one of the checker's processes failed, so the record is not whole")


def _run(work, *args):
    asyncio.run(work(*args))


async def stop(tasks):
    """Ends background tasks, and raises what any of them died of."""
    tasks.cancel()
    try:
        await tasks
    except asyncio.CancelledError:
        pass


async def _finish(caller, events):
    try:
        for event in events:
            await asyncio.wait_for(caller.call(*event), SETTLING)
    except asyncio.TimeoutError:
        caller.client.give_up()


async def _listen(options, nodes, finished):
    rooms, recorder = traffic.Layout(options.regions, options.rooms).rooms, Recorder(options.record, "subscribers")
    addresses = list(nodes.values())
    reading = asyncio.gather(
        subscribe("steady", rooms, addresses, recorder, False), subscribe("restless", rooms, addresses, recorder, True)
    )
    await asyncio.to_thread(finished.wait)
    await stop(reading)


async def _mirror(options, nodes, finished):
    rooms, recorder = traffic.Layout(options.regions, options.rooms).rooms[::3], Recorder(options.record, "mirrors")
    addresses = list(nodes.values())
    watching = asyncio.gather(
        mirrors.watch("steady", rooms, addresses, recorder, False),
        mirrors.watch("restless", rooms, addresses, recorder, True),
    )
    await asyncio.to_thread(finished.wait)
    await stop(watching)


async def _play_share(options, nodes, index, end):
    random.seed(f"{options.seed}/{index}")
    layout, recorder = traffic.Layout(options.regions, options.rooms), Recorder(options.record, f"players{index}")
    addresses, answered, clients, links, senders = list(nodes.values()), [], [], [], []

    def new_client():
        clients.append(Client(f"w{index}.{len(clients)}", recorder, len(clients) % 2 == 0, answered))
        return clients[-1]

    async def pipeline(link, client, part, rate):
        while time.time() < end:
            burst = random.choice([1, 1, 1, 2, 5])
            link.submit(client, part, burst)
            await asyncio.sleep(random.expovariate(rate / burst))

    async def one_by_one(caller, part):
        while time.time() < end:
            await caller.call(*next(part))
            await asyncio.sleep(0.1)

    rate = options.rate / options.processes / LINKS / len(PARTS)
    casts = [(PARTS, rate)] * LINKS + [([traffic.steward], STEWARD_RATE)]
    for number, (parts, each) in enumerate(casts):
        cast = [new_client() for _ in parts]
        links.append(Link(nodes, recorder, cast, restless=number % 3 == 2))
        senders += [pipeline(links[-1], client, part(layout, client.name), each) for client, part in zip(cast, parts)]
    caller = Caller(nodes, new_client())
    senders.append(one_by_one(caller, traffic.traveller(layout, caller.client.name)))

    work = asyncio.gather(*senders, *(link.run() for link in links), repeat_answered(addresses, recorder, answered))
    while time.time() < end + 2 or (any(client.open for client in clients) and time.time() < end + SETTLING):
        await asyncio.sleep(0.2)
    await stop(work)
    for client in clients:
        client.give_up()
