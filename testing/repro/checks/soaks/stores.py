"""P1, P67 and P68 under load: zones of cells are changed at random and checked against their digests, on nodes with
small budgets, while nodes are killed, paused and wiped, contexts move, and the segments leave the system's cache. The
control has no faults. STORE_SECONDS, STORE_SEED, STORE_MIX, STORE_FLAGS, STORE_FAULTS and STORE_KEEP (a folder for the
logs) vary it."""

import marks
from lab import check
from support.store_load import play_stores


@check
@marks.slow
def store_soak(control):
    return play_stores(control)
