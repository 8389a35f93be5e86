"""P3 and P12 while segments and the log are being renewed all the time, which the default `--erase-within` leaves
out."""

import marks
from lab import check
from support.power_cuts import SMALL
from support.power_cuts import survive as survive_cuts

RENEWING = [*SMALL, "--erase-within", "3", "--resident-mib", "0"]


def survive(control, size, tolerate, cores):
    fault, figure = survive_cuts(control, size, tolerate, cores, flags=RENEWING)
    return not fault, f"{figure}; {fault or 'nothing was lost'}"


@check
@marks.slow
def store_power_one(control):
    return survive(control, 1, 0, 3)


@check
@marks.slow
def store_power_three(control):
    return survive(control, 3, 1, 1)
