"""The seed from which a check draws its faults. The runner prints it, however the check ends."""

import functools
import os
import random

VARIABLE = "SOAK_SEED"


@functools.cache
def seed_of_run() -> int:
    return int(os.environ.get(VARIABLE) or random.randrange(10**9))


def report() -> list[str]:
    """What repeats the draws, if the check has made any."""
    return [f"({VARIABLE}={seed_of_run()})"] if seed_of_run.cache_info().currsize else []
