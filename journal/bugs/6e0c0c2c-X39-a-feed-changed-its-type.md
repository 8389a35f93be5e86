# X39: the deploy check let in another type of a feed's records

2027-01-09 · deploys · current

**Who found it.** A model, by reading the code and the manual.

**How it showed.** A price went from a number to text, and consumers got both.

**Cause.** The stored schema had only the feeds' names and bounds.

**Fix.** It has their types too, which are compared as those of fields are. Their definitions are kept apart, so that no field's type gets another name.

**Tests.** `a_build_whose_type_does_not_read_a_feeds_old_records_is_refused`.

**Cost.** An application with feeds gets a new schema id. Earlier releases recorded no such types, so the first deploy is not held to them.
