# keeper-2: A dead letter of an earlier release reaches a namesake

2027-01-09 · deploys · current

**Who found it.** A model that wrote none of the code. It gave the same random programs to two real clusters, put one through upgrades and restores, and compared them.

**How it showed.** Under 6e0c0c2c a room's timer became a dead letter, and the room was deleted. After the upgrade a retry paid the timer's coins to a new room of that name. That is so if the new room came before the upgrade, or after an upgrade by backup and restore. A refused follow-up does the same. Letters that this build has kept reached no namesake.

**Cause.** An old letter names no context, so only a succession at the address can turn it away. The earlier release wrote none, and `time_of_succession` writes none where the deletion has left no end, which a backup leaves out.

**Fix.** Open, and not attempted. Where the namesake came before the upgrade, the letter names no context and the address records no succession, so nothing tells the two apart. Refusing every old letter without `--to` would prevent it, but would also refuse those whose receivers are still there. A namesake that came after a restore could be told by a mark that the restore leaves at each empty address for which it has a letter.

**Tests.** `keeper_old_letter_pays_a_namesake`, expected to fail.

**Cost.** None yet.

**Since then.** What was left open here has ended with [a rule for all such letters](../decisions/letters-are-not-aimed-by-a-guess.md).
