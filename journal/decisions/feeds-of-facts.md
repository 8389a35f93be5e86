# Feeds of facts

2027-01-08 · authoring · current

## The problem

The only way to export each trade was a task, which cost seven times the trade's CPU. The mark was to add less than a fifth.
The least is to encode the record, log it with its event, and copy it once to where consumers read.

## The options

| option | why not |
| --- | --- |
| Consumers read the shards' logs | The logs have cells and not facts, and a slow consumer would hold up their trimming. |
| A table of records in each shard | A consumer needs a place in every shard, and shards come and go. Backups and drains would have to learn of it. |
| A follow-up for each record | That is a second event for each. |
| A cell for each record at the feed | The feed's shard would work once for each record of the world. |

**A shard gathers its records in memory, and makes one follow-up of them before the batch is sealed.** So they commit with their events, and then arrive once as any follow-up does. It sends these every 100 ms.
The feed is a hidden context, which stores the chunks as they came in child contexts, and whose events the consumers call. It is moved and backed up like any other.

The one new rule is that the gathered records must become a follow-up before a backup or a move cuts the shard's history. Otherwise a backup has an event and lacks its record.

## Figures

They were taken [as those of presence were](presence.md#figures). The event changes two cells, and its record has four members. Each pair is the CPU of all nodes for an event, in µs, without the record and with it.

| events a second | three pairs of 3 s | added |
| --- | --- | --- |
| 1,000 | 1,900 and 1,927; 1,480 and 1,950; 1,773 and 1,933 | 1 to 32%, and 13% in all |
| 20,000 | 114 and 126; 119 and 131; 123 and 128 | 4 to 11% |
| 47,000 to 59,000, of 60,000 offered | 34.4 and 41.5; 36.7 and 41.7; 35.1 and 42.6 | 14 to 21%, and 18% in all |

A first measurement gave 18 to 19% at 20,000. It summed the threads' times, and so lacked the threads that had ended.

That is barely within the mark. It leaves out the reading: a consumer took 729,000 records in 6.6 s, at 9 µs of the nodes' CPU each. A lone record reached its consumer after 110 ms, and after 215 at worst.

## What it does not do

Records are in the order of arrival, and nothing tells a consumer that it has all up to a stamp. One shard keeps a whole feed.

## Tests

The `fair` workload compares the feed with the sales that committed, also in each restored backup. It catches the planted bug `LateFacts`.
A rescue at first dropped the facts of the intents that it applied, as it does their outputs, and still called the world whole. `a_rescue_keeps_the_facts_of_an_event_that_it_finishes` fails without the cure.
`realm-services.test.ts` exports to a real PostgreSQL while the exporter, the database and two nodes are killed.
