# steward-5: a lifted ban came back through two restores

2027-01-10 · backups · current

**Who found it.** A model that tested the operator's tools at b59f42ed.

**How it showed.** A ban was lifted, and the world was restored into new nodes twice. A region was then restored from a backup that had the ban, and the ban was back.

**Cause.** Backups leave lifted bans out. A subtree brings no bans if its world has been here as of a later moment, but a cluster knew only the backup that it had itself come from.

**Fix.** The restore of a whole world adds that backup's cluster and clock to the lineage, which later backups hand on. To carry lifted bans was weighed, but they would fill a bounded table for good.

A chain that passes through a rescue, or through a cluster without a lineage, still forgets its earlier steps.

**Tests.** `bans::a_subtree_brings_only_those_that_are_later_than_its_world_however_that_has_come_here` among the command's tests, and the check `lifted_ban_stays_lifted_through_two_restores`.

**Cost.** A lineage grows by 33 bytes with each restore of a whole world.
