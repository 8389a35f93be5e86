# seal-1: A restored dead letter reaches a namesake

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote none of the code, by reading [the last fix of record-3](d23c3c46-record-3-an-address-that-has-forgotten.md), and then on real nodes.

**How it showed.** A follow-up of 7 coins became a dead letter, since its receiver was deleted before it came. The world was backed up and restored, and a new context got the receiver's name. A retry paid it the coins. Without the restore it got nothing, and so it was if the namesake came at once, before the backup. One that came before the backup, but after the address had forgotten the receiver, was paid too. d23c3c46 does the same, so that fix did not cause it. Unlike [keeper-2](6e0c0c2c-keeper-2-an-old-letter-pays-a-namesake.md), it takes no earlier release.

**Cause.** No context has signed the rejection, so the letter names its receiver only by the time of its sending. A backup leaves out an address's count and its ends (`is_never_backed_up`). In the restored world the address looks unused, and `time_of_succession` notes nothing when the namesake comes. The date by which a later namesake turns old letters away is in the count's cell, so a restore loses that too.

**Fix.** Open, and not attempted. The address knows at the first rejection that the receiver has been deleted. It could sign with that context's identity, so that the letter no longer depends on what the address remembers.

**Tests.** `seal_restored_letter_pays_a_namesake`, expected to fail.

**Cost.** None yet.

**Since then.** What was left open here has ended with [a rule for all such letters](../decisions/letters-are-not-aimed-by-a-guess.md).
