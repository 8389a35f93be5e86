"""When to ping a node, and when to call it silent. What to do about that is the pool's decision."""

from typing import Literal

# Silence is counted in beats, of which the allowed silence has this many. A program that blocks its event loop misses
# its beats, and so does not blame the node.
BEATS_PER_SILENCE = 10
# A node that owes a reply is pinged after so many quiet beats, or after one by a hasty client on a quick link.
BEATS_BEFORE_PING = 2
# A hasty client gives such a node so many beats to answer the ping, and the link's lag.
HASTY_BEATS = 2


class Vigil:
    """One link's watch on its node."""

    def __init__(self) -> None:
        # For how many times the allowed silence nothing has come.
        self.silences = 0
        # Counted from the beat that ended with the ping. One is enough, since TCP repeats it.
        self.unanswered_beats = 0
        self._beats_since_heard = 0
        # Twice the beats of the slowest recent round trip. A slow link or a busy node is given that much longer.
        self._lag = 0

    def handle_frame(self) -> None:
        if self.unanswered_beats:
            self.note_round_trip(self.unanswered_beats - 1)
        self.silences = self.unanswered_beats = self._beats_since_heard = 0

    def note_round_trip(self, beats: float) -> None:
        self._lag = max(self._lag - 1, 2 * min(int(beats), BEATS_PER_SILENCE))

    def handle_beat(self, is_owed: bool, patience: int, is_hasty: bool) -> Literal["ping", "silent"] | None:
        """`patience` stretches the quiet before a ping."""
        self._beats_since_heard += 1
        quiet_beats = BEATS_PER_SILENCE - 1
        if is_owed:
            quiet_beats = 1 if is_hasty and not self._lag else BEATS_BEFORE_PING
        # The first beat after a frame may come at once, so it is the second that ends a quiet beat.
        if self.unanswered_beats or self._beats_since_heard > quiet_beats * patience:
            self.unanswered_beats += 1
        is_late = is_owed and is_hasty and self.unanswered_beats > HASTY_BEATS + self._lag
        if max((self.unanswered_beats + BEATS_BEFORE_PING - 1) // BEATS_PER_SILENCE, int(is_late)) <= self.silences:
            return "ping" if self.unanswered_beats == 1 else None
        self.silences += 1
        return "silent"
