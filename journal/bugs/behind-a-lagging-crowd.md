# A subscriber behind a lagging crowd got nothing

2027-01-08 · outputs and mirrors · current

**How it showed.** In `watched-hot-room`, about 130 subscribers had no output from the kill until the load ended, 5 s later. Their calls were answered meanwhile. A longer run might have ended in a gap.

**Cause, by reading.** Subscribers who are behind take turns to say where the shard is to read from. An answer serves all whose cursors lie in it, but only the one who had asked went to the end of the line.
While 500 subscribers lag together on a full lane, one who is further behind thus waits for 500 answers.

**Fix.** All whom an answer serves go to the end of the line. Always reading for the lowest cursor would starve the others while subscribers keep starting over.

**Test.** `one_who_is_behind_a_lagging_crowd_has_every_second_turn` failed without the fix.
