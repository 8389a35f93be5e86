"""Emberfall's rules, written from emberfall/README.md, run one event at a time.

Besides its reply, each event yields its outputs and what it used. Two uses of one thing conflict unless both are reads
or both are additions. What an event uses without any effect on a reply is left out, such as a trade's on an audit.
"""

from types import SimpleNamespace

from .traffic import owner_of

READ, WRITE, ADD = "read", "write", "add"


class Rejected(Exception):
    pass


def require(condition, code):
    if not condition:
        raise Rejected(code)


class Model:
    def __init__(self, other_players=0, other_gold=0):
        """The arguments describe a part of the world that others play without changing its totals."""
        self.contexts = {"/": SimpleNamespace(children={}, minted=0)}
        self.others = other_players, other_gold

    def run(self, call):
        """Returns ("ok", result) or ("rejected", code), and leaves `uses` and `outputs`."""
        self.uses, self.outputs = {}, []
        try:
            target = self._find(call["to"], "no_such_context")
            return "ok", getattr(self, call["event"])(call["to"], target, SimpleNamespace(**call["args"]))
        except Rejected as rejection:
            return "rejected", str(rejection)

    def _use(self, mode, field, path):
        key = field, path
        self.uses[key] = mode if self.uses.get(key, mode) == mode else WRITE

    def _find(self, path, code):
        self._use(READ, "exists", path)
        require(path in self.contexts, code)
        return self.contexts[path]

    def _create(self, path, context):
        self._use(READ, "exists", path)
        require(path not in self.contexts, "exists")
        self._use(WRITE, "exists", path)
        self.contexts[path] = self.contexts[owner_of(path)].children[path] = context
        return {}

    def _delete(self, path):
        self._use(WRITE, "exists", path)
        del self.contexts[path], self.contexts[owner_of(path)].children[path]

    def _change_totals(self, *paths):
        for path in paths:
            self._use(ADD, "totals", path)

    def walk(self, path, player, args):
        self._use(WRITE, "position", path)
        player.x, player.y, player.steps = args.x, args.y, player.steps + 1
        return {"steps": player.steps}

    def inspect(self, path, player, args):
        self._use(READ, "position", path)
        self._use(READ, "purse", path)
        return {**vars(player), "items": {item: count for item, count in player.items.items() if count}}

    def spawn(self, path, room, args):
        player = SimpleNamespace(gold=args.gold, items=dict(args.items), x=0, y=0, steps=0)
        self._create(f"{path}/player:{args.player}", player)
        self._change_totals(path, owner_of(path), "/")
        return {}

    def despawn(self, path, room, args):
        player = self._find(f"{path}/player:{args.player}", "no_such_player")
        self._delete(f"{path}/player:{args.player}")
        self._change_totals(path, owner_of(path), "/")
        return {"gold": player.gold}

    def trade(self, path, room, args):
        require(args.seller != args.buyer, "same_player")
        parties = [f"{path}/player:{name}" for name in (args.seller, args.buyer)]
        seller, buyer = (self._find(party, "no_such_player") for party in parties)
        require(seller.items.get(args.item, 0) >= args.count, "not_enough_items")
        require(buyer.gold >= args.price, "not_enough_gold")
        fee = args.price * room.tax // 100
        seller.items[args.item] -= args.count
        buyer.items[args.item] = buyer.items.get(args.item, 0) + args.count
        buyer.gold -= args.price
        seller.gold += args.price - fee
        room.till += fee
        room.ledger.append({"entry": len(room.ledger) + 1, **vars(args)})
        self.outputs.append((path, {"traded": room.ledger[-1]}))
        for party in parties:
            self._use(WRITE, "purse", party)
        self._use(WRITE, "ledger", path)
        self._use(READ, "tax", path)
        if fee:
            self._use(ADD, "till", path)
        return {"entry": len(room.ledger), "fee": fee, "seller_gold": seller.gold, "buyer_gold": buyer.gold}

    def say(self, path, room, args):
        self._find(f"{path}/player:{args.player}", "no_such_player")
        self.outputs.append((path, {"said": vars(args)}))
        return {}

    def look(self, path, room, args):
        for field in ("totals", "till", "tax", "ledger"):
            self._use(READ, field, path)
        gold = sum(player.gold for player in room.children.values())
        return {
            "players": len(room.children),
            "gold": gold,
            "till": room.till,
            "tax": room.tax,
            "trades": len(room.ledger),
        }

    def ledger(self, path, room, args):
        self._use(READ, "ledger", path)
        return {"entries": room.ledger[-64:]}

    def open_room(self, path, region, args):
        self._create(f"{path}/room:{args.room}", SimpleNamespace(children={}, tax=region.tax, till=0, ledger=[]))
        self._use(ADD, "rooms", path)
        return {}

    def grant(self, path, region, args):
        room = f"{path}/room:{args.room}"
        self._find(room, "no_such_room")
        player = self._find(f"{room}/player:{args.player}", "no_such_player")
        require(region.treasury >= args.gold, "not_enough_gold")
        region.treasury -= args.gold
        player.gold += args.gold
        self._use(WRITE, "treasury", path)
        self._use(WRITE, "purse", f"{room}/player:{args.player}")
        self._change_totals(room)
        return {"treasury": region.treasury, "gold": player.gold}

    def set_tax(self, path, region, args):
        self._use(READ, "rooms", path)
        for name, room in region.children.items():
            self._use(READ if room.tax == args.percent else WRITE, "tax", name)
            room.tax = args.percent
            self.outputs.append((name, {"tax": vars(args)}))
        region.tax = args.percent
        return {"rooms": len(region.children)}

    def collect(self, path, region, args):
        collected = 0
        for name, room in region.children.items():
            self._use(WRITE if room.till else READ, "till", name)
            collected, room.till = collected + room.till, 0
        self._use(WRITE if collected else READ, "treasury", path)
        region.treasury += collected
        return {"collected": collected, "treasury": region.treasury}

    def travel(self, path, owner, args):
        rooms = source, destination = getattr(args, "from"), args.to
        require(path == "/" or all(owner_of(room) == path for room in rooms), "outside")
        require(source != destination, "same_room")
        for room in rooms:
            self._find(room, "no_such_room")
        player = self._find(f"{source}/player:{args.player}", "no_such_player")
        self._create(f"{destination}/player:{args.player}", player)
        self._delete(f"{source}/player:{args.player}")
        self._change_totals(*rooms)
        if owner_of(source) != owner_of(destination):
            self._change_totals(*map(owner_of, rooms))
        self.outputs += [
            (source, {"left": {"player": args.player}}),
            (destination, {"arrived": {"player": args.player}}),
        ]
        return {"gold": player.gold}

    def audit(self, path, owner, args):
        self._use(READ, "totals", path)
        players, gold = self.others if path == "/" else (0, 0)
        for region in owner.children.values() if path == "/" else [owner]:
            gold += region.treasury
            for room in region.children.values():
                players += len(room.children)
                gold += room.till + sum(player.gold for player in room.children.values())
        return {"players": players, "gold": gold}

    def open_region(self, path, world, args):
        self._create(f"/region:{args.region}", SimpleNamespace(children={}, tax=5, treasury=args.treasury))
        self._change_totals("/")
        return {}

    def fund(self, path, world, args):
        name = f"/region:{args.region}"
        region = self._find(name, "no_such_region")
        world.minted += args.gold
        region.treasury += args.gold
        self._use(WRITE, "minted", "/")
        self._use(WRITE, "treasury", name)
        self._change_totals(name, "/")
        return {"minted": world.minted, "treasury": region.treasury}
