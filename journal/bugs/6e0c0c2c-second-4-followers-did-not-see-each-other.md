# second-4: a follower could not expose another follower's image

2027-01-09 · replication · current

**Who found it.** A model that tested an earlier fix on real nodes, and had written none of the code.

**How it showed.** A follower's image was 10 s and 50 commits older than the other follower's disk. Long after new nodes had taken over, the two were started and their leader was declared lost. They answered 57 where 157 was confirmed.

**Cause.** [Sightings](6e0c0c2c-group-1-lost-revives-a-group.md) came only from a fellow's own messages, and followers send each other none while they have a leader.

**Fix.** After each tick in which it has committed something, a leader passes its sightings on with the next append. A `status` between followers would have added messages.

**Tests.** `a_follower_exposes_the_image_of_a_follower_that_it_never_hears`, and the check `second_image_of_a_fellow_follower`.

**Cost.** One byte in each append, and up to about 30 more once in a tick. The peer protocol changes.
