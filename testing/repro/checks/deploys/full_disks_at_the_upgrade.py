"""The upgrade from 7a0581c4 on disks that are full. `$PREVIOUS_PROGRAMS` has that commit's `record_world` and
`loom`."""

import os

import marks
from lab import check, is_ok, require
from support.crowded_upgrade import add_ballast, noise, serves_after_upgrade
from support.previous_release import Previous


@check
@marks.needs_old_programs
@marks.open_bug("upgrade-1")
def upgrade_on_full_disks(control):
    """A node of 7a0581c4 has 64 MiB of disk. One room has 8,000 timers of 2 KB, and other rooms fill the rest. It still
    answers reads, as docs/recovery.md promises of a full disk. It is stopped, and started with this build. A read and a
    deletion must be answered within 45 s, unless the node refuses to start and leaves its directory to the earlier
    release. In the control this build has filled the disk. `$UPGRADE_NODES` may be 3 or 5."""
    size = int(os.environ.get("UPGRADE_NODES", 1))
    with Previous("record_world", size, size // 2, disk_mib=64, is_new=control) as game:
        game.run("/", [["create", "room", "large", []]])
        for batch in range(160):
            timers = [["timer", f"t{batch}-{number}", 86_400_000, noise(), []] for number in range(50)]
            require(is_ok(game.run("/room:large", timers)), "the timers were refused")
        add_ballast(game)
        return serves_after_upgrade(game)
