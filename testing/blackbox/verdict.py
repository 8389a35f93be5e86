"""What one check found, and the record in the form that the checks read it."""

EXAMPLES = 6


class Verdict:
    def __init__(self, name):
        self.name, self.examined, self.breaches, self.notes = name, 0, [], []

    def expect(self, condition, complaint):
        """`complaint` is called only for a breach."""
        self.examined += 1
        if not condition:
            self.breaches.append(complaint())

    def __str__(self):
        head = f"{'BROKEN' if self.breaches else 'kept':6} {self.name}: {len(self.breaches):,} of {self.examined:,}"
        spread = self.breaches[:: max(1, len(self.breaches) // EXAMPLES)][:EXAMPLES]
        return "\n".join([head, *(f"         {note}" for note in self.notes), *(f"       ! {text}" for text in spread)])


class Event:
    __slots__ = "call client seq sent done stamp reply copies errors dials acks uses outputs".split()

    def __init__(self, line):
        self.call, self.copies, self.errors, self.acks = line["call"], line["copies"], line["errors"], line["acks"]
        self.dials = line["dials"]
        self.client, self.seq, self.reply = self.call["client"], self.call["seq"], line["reply"] or {}
        self.sent, self.done, self.stamp = self.copies[0][0], line["done"] or float("inf"), self.reply.get("stamp")

    def __str__(self):
        nodes = ",".join(dict.fromkeys(node for _, node in self.copies))
        return (
            f"{self.client}#{self.seq} {self.call['event']} {self.call['to']} {self.call['args']} "
            f"sent {self.sent:.3f} to {nodes}, took {self.done - self.sent:.3f} s, {len(self.errors)} refusals"
        )


def outcome(reply):
    if "ok" in reply:
        return "ok", reply["ok"]
    kind = "rejected" if "rejected" in reply else "error"
    return kind, reply.get(kind, {}).get("code")


def percentile(values, share):
    return sorted(values)[min(len(values) - 1, int(len(values) * share))] if values else 0
