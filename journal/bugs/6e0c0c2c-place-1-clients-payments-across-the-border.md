# place-1: a restore in place doubles what clients have paid out

2027-01-09 · backups · current

**Who found it.** A model, by reading the code of restores.

**How it showed.** A client's event pays 7 coins out of a subtree after its backup. After the restore both ends have them.

**Cause.** The subtree goes back in time, and the rest of the world does not.

**Fix.** No restore can list or undo such payments. Take two histories: in one the subtree paid the receiver, and in the other a client paid it as much. Once the subtree is deleted and the retry records have expired, their disks are the same. Telling them apart takes a record of every event between any two contexts, kept after their deletion for as long as any backup, and erasure forbids that. What can be done is to ask. The command now names the harm in every restore in place, and asks first. At first scripts were not stopped, since `--yes` also agrees to the harms that can be found, such as a doubled context. `--in-place` now agrees to this one alone.

**Tests.** `in_place::a_script_must_agree_that_clients_payments_are_doubled`, and `restore_doubles_a_clients_payment`. The other tests and checks agree through the environment.

**Cost.** One more question. A script that restores in place needs the flag.
