# Editions and versions of shared tables

2027-01-09 · authoring · current

## The problem

A shard's [copy of the tables](shared-tables.md) was one lump with one number. So it was read [in the wrong version](../bugs/6e0c0c2c-deploy-4-table-in-the-wrong-version.md), and under fast publishing it [never arrived](../bugs/6e0c0c2c-types-2-tables-never-arrive.md).

## The design

A revision is now a manifest: the root's version, and for each table its edition and the version that published it. A shard stores editions, and fetches only those that it lacks.
The root hands out one revision until all shards have it. It serves that from its own cells, and from a copy once a publishing has overtaken a round.

A revision of data format 8 counts as one edition of several tables, so the shards keep their copies. Each asks the root once for the manifest.

## The options

They were weighed by argument, and only the chosen one was built.

| question | rejected | why |
| --- | --- | --- |
| Which readers wait for the root's upgrade? | Only those of a table in `converts` | An upgrade may change a unit or fill a new table without naming it. A wrong price is worse than a wait. |
| Which old readers wait? | All, once the root is upgraded | The manifest knows which tables the later version has published. |
| How does a reader wait? | Parked, as for a fetch | The event that has just run the upgrade would keep its claims on the root, and the upgrade would wait for it. |
| When is the root upgraded? | As soon as it is at a new node | That ends the way back, though nothing has needed it. A `Sandbox` does so, since its calls are not sent again. |
| How does a fetch outlast a publishing? | The root always copies the table | A large table would hold up the root's shard at each publishing. |
