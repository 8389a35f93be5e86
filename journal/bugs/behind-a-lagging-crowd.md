# A subscriber behind a lagging crowd got nothing

2027-01-08 · outputs and mirrors · current

**How it showed.** In `watched-hot-room`, about 130 subscribers had no output from the kill until the load ended, 5 s later. Their calls were answered meanwhile. A longer run might have ended in a gap.

**Cause, by reading.** Subscribers who are behind take turns to say where the shard is to read from. An answer serves all whose cursors lie in it, but only the one who had asked went to the end of the line.
While 500 subscribers lag together on a full lane, one who is further behind thus waits for 500 answers.

**Fix.** All whom an answer serves go to the end of the line. Always reading for the lowest cursor would starve the others while subscribers keep starting over.

**Test.** `one_who_is_behind_a_lagging_crowd_has_every_second_turn` failed without the fix.

**That was not enough.** The next run again had subscribers 5.7 s behind. Those who resume a moment apart form several groups. With equal turns these never meet, and each gets only its share of the answers,
which can be less than the room emits. Now three turns in four are the hindmost's. `groups_that_are_behind_become_one` failed with every second turn, since two groups then still alternate.

One run with 500 resumptions had no output later than 1.4 s. Three others said nothing, since the runner's threads were kept from their cores and fell seconds behind.
