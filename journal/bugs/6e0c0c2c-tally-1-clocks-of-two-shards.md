# tally-1: a follow-up reached a namesake that came long after its sending

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** The receiver's node had once been down for 5 s. A follow-up whose event had been answered a second before then ran in a namesake, once because its sender's node paused before the event's resolution, and once because the address had moved to the shard that sent it.

**Cause.** By reading, `Postmark::precedes` compares the clocks of two shards, and an outage leaves a shard's clock behind. After a late resolution it holds the sending's stamp against the receiver's clock. And `time_of_succession` pairs the clock of the shard that deleted a context with the name of the shard that creates the next.

**Fix.** A decision stores its time, and the resolution carries that, so a sending counts from when its event was decided. A deletion by an earlier event is also dated by the time, and not by the clock alone.

**Tests.** `tally_namesake_after_a_late_resolution`, `tally_namesake_after_a_move`, and two tests of `addressee` in the engine.

**Cost.** Six bytes in each decision, and up to seven in each resolution.
