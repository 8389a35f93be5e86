"""What the checker's clients play. Each part is an endless generator of (target, event, args)."""

import random

RESIDENTS = ["r0", "r1", "r2", "r3"]  # Every room has these, so that all processes meet at the same players.
ITEMS = ["ore", "silk", "salt"]


class Layout:
    def __init__(self, regions, rooms):
        self.regions = [f"/region:w{region}" for region in range(regions)]
        self.rooms = [f"{region}/room:{room}" for region in self.regions for room in range(rooms)]

    def set_up(self):
        yield "/", "audit", {}  # What was there before, if the world is shared.
        for region in self.regions:
            yield "/", "open_region", {"region": name_of(region), "treasury": 1_000_000}
        for room in self.rooms:
            yield owner_of(room), "open_room", {"room": name_of(room)}
            for player in RESIDENTS:
                yield spawn(room, player)

    def closing_reads(self):
        yield "/", "audit", {}
        for region in self.regions:
            yield region, "audit", {}
            yield region, "collect", {}
        for room in self.rooms:
            yield room, "look", {}
            yield room, "ledger", {}
            for player in RESIDENTS:
                yield f"{room}/player:{player}", "inspect", {}


def name_of(path):
    return path.rsplit(":", 1)[1]


def owner_of(path):
    return path.rsplit("/", 1)[0] or "/"


def spawn(room, player):
    return room, "spawn", {"player": player, "gold": 100_000, "items": {item: 50 for item in ITEMS}}


def in_room(room, me):
    """One event that needs no other room. About one in ten is meant to be rejected."""
    draw = random.random()
    anyone = random.choice(RESIDENTS + [me, me, me]) if random.random() < 0.97 else "nobody"
    if draw < 0.35:
        return f"{room}/player:{anyone}", "walk", {"x": random.randint(-999, 999), "y": random.randint(-999, 999)}
    if draw < 0.65:
        seller, buyer = random.sample([anyone, random.choice(RESIDENTS)], 2)
        price = random.randint(1, 100) if random.random() < 0.97 else 2**32 - 1
        goods = {"item": random.choice(ITEMS), "count": random.randint(1, 5), "price": price}
        return room, "trade", {"seller": seller, "buyer": buyer, **goods}
    if draw < 0.77:
        return room, "say", {"player": anyone, "text": f"é{random.randrange(10**6)}"}
    if draw < 0.93:
        return f"{room}/player:{anyone}", "inspect", {}
    if draw < 0.99:
        return room, "look", {}
    return (room, "ledger", {}) if draw < 0.992 else spawn(room, "r0")


def settler(layout, me):
    """Never leaves its room, so it is a bystander of most failures."""
    room = random.choice(layout.rooms)
    yield spawn(room, me)
    while True:
        yield in_room(room, me)


def traveller(layout, me):
    """Acts in the next room without waiting for `travel`'s reply, which only works if `seq` order holds."""
    room = random.choice(layout.rooms)
    yield spawn(room, me)
    while True:
        draw, to = random.random(), random.choice(layout.rooms)
        target = owner_of(room) if owner_of(to) == owner_of(room) else "/"
        if draw < 0.12:
            yield target, "travel", {"player": me, "from": room, "to": to}
            yield f"{to}/player:{me}", "walk", {"x": 0, "y": 0}
            if draw < 0.02:
                yield f"{room}/player:{me}", "inspect", {}
            room = to
        elif draw < 0.14:
            to = random.choice([to, to, owner_of(room) + "/room:none"])
            trip = {"player": random.choice(["r1", "nobody"]), "from": room, "to": to}
            yield random.choice([target, owner_of(room)]), "travel", trip
        elif draw < 0.15:
            yield room, "despawn", {"player": random.choice([me, me, "nobody"])}
            yield spawn(room, me)
        else:
            yield in_room(room, me)


def steward(layout, me):
    """Sends the owners' events, and reads far and wide."""
    while True:
        draw, room = random.random(), random.choice(layout.rooms)
        region = owner_of(room)
        if draw < 0.3:
            gift = {"player": random.choice(RESIDENTS + ["nobody"]), "gold": random.choice([1, 7, 90, 2**32 - 1])}
            yield region, "grant", {"room": random.choice([name_of(room)] * 9 + ["none"]), **gift}
        elif draw < 0.35:
            yield region, "set_tax", {"percent": random.randint(0, 20)}
        elif draw < 0.4:
            yield region, "collect", {}
        elif draw < 0.46:
            yield random.choice([region, region, "/"]), "audit", {}
        elif draw < 0.56:
            yield (
                "/",
                "fund",
                {"region": random.choice([name_of(region)] * 9 + ["none"]), "gold": random.randint(1, 99)},
            )
        elif draw < 0.58:
            yield region, "open_room", {"room": random.choice([name_of(room), f"annex{random.randrange(3)}"])}
        elif draw < 0.59:
            yield "/", "open_region", {"region": name_of(region), "treasury": 1}
        else:
            yield in_room(room, "r0")
