# One check of copies

2027-01-09 · authors and clients · current

**Problem.** An old build reads a struct without a later build's member, and may then copy it. Each way out guessed from the schema of its *destination* whether its bytes held such a copy.
Results, facts, outputs and `Raw` have no schema, so they had no check. Shared rows and results were not noted on their way in. Four faults of lost data came of that.

## Options
None was timed. The check runs only after a value has been read in part.

- **One bit.** A run that has read anything in part commits no effect. It is the simplest. But one new member of a shared table would stop every event that reads a row on an old node.
  After a deploy was turned back, it would fail them for good, though they only read a price. `no_copy_lacks_the_new_members_of_its_original` asks that such events go on.
- **A schema for every destination.** It keeps the kind of fault, since the next way out would again need one.
- **The Rust type of the struct.** That is exact, but is lost in a `Raw` or a `serde_json::Value`.
- **Chosen: the outline of the struct.** On the way in, the run notes the names of the members of each struct that lacks something. Every way out looks for a map with just those keys, and perhaps a tag.
  It needs nothing but the bytes. Another struct with the same names counts as a copy, which costs a wait and loses nothing.

An old child now refuses to return a copy, so an owner need not know what its children have read. It still learns *where* they have, since it may delete them.

## Results
An owner waits if a result has a member that it would pass over, unless that is at its default. The stored schema has only the defaults of a result's members, and not its type, since no deploy is held to that.
The wait does not ask gossip whether another build runs. The answer has just come from one.

A client's result waits only while another build runs. Otherwise nobody could look at such a value after a deploy was turned back, and it stays stored whole anyway.

## What is not seen
A handler that takes a value apart and passes on single members makes no copy. Nor is a mirror one: it shows a value as its gateway's build knows it.
