# Lines, counts and traces

2027-01-08 · authoring · not merged

**None of this is in Loom.** `cx.log`, `cx.count` and the `traceparent` are commit 99c6d5fc, on the branch `tracing`. They were tested on top of cdc5679d, but not compiled after their rebase,
and were not merged in time. Many of their files have been renamed since. The export to OpenTelemetry is a draft that was never compiled: f411102b, on `tracing-otel-draft`.

## The problem

In a trial game, a `tracing::info!` in an event across shards was printed 16 times for one call, since a handler is run again after each answer from another shard.
Nothing tied a purchase's call to the task that asked the store.

## Where lines and counts wait

The options were weighed on paper, and only the third was built.

| option | gives | costs |
| --- | --- | --- |
| Cells in the log, as facts are | Nothing is lost, though a failover would repeat a line. | Five disks for each line, a new stored format, and players' words that erasure must reach. |
| A new effect in the write set | Undoing comes free. | Intents store their effects, so the format changes too. One event's lines would be spread over nodes, in no order. |
| **In the run's footprint, and in a branch's answer** | The run that ends the event has all lines, in order. | A leader that loses its term before the commit loses them. |

Random draws and limits already cross shards in the third way. The lines then wait in the engine's outbox, beside the reply. At most once is enough, since the log drops lines
under pressure anyway, and a node's counters start from zero at each restart.

- **An error undoes counts, and only marks lines.** The line before a refusal or a panic is the one that its author wants, but a count of gold that was never spent is wrong.
- **Too much logging fails no event.** Lines are cut or omitted, so a player's long text can't fail a trade. A count's name is a `&'static str`, so players' text can't make series.

## Traces

A call's `traceparent` is no part of the digest that tells a reused id. The cell of a traced follow-up, dead letter or task has 25 more bytes at its end, which earlier readers ignore, so no format is raised.

A span's id must be known before the run, since the run's follow-ups name it as their parent. The first sketch derived one from the seed of every traced event. That was wrong twice:
the seed is secret, and a node that exports nothing would have handed tasks a parent that no collector sees. So the engine asks a sampler, and passes on the caller's own `traceparent` if the span is not recorded.
