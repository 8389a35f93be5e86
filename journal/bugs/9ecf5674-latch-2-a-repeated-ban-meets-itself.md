# latch-2: A repeated ban was refused for its own change

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, while it tried to break a fix on the real programs.

**How it showed.** `POST /v1/bans` with `seconds` and no `version` got 200, and its repetition 409 `changed_meanwhile`. It got 200 while a missing version stood for any.

**Cause.** `Directive::is_overtaken` in `crates/cluster/src/directive.rs` knows a repetition by its end, which each copy computes anew.

**Fix.** A record's version is the time when it was made, so its length is known without a new field. A request repeats a ban that still holds, is at most a minute old, and has the same length within the 4 s that a request may take. The node then writes that record again, unchanged, and answers with its end. Dating the ban anew was rejected, since it could outrank a lift on its way.

**Tests.** `latch_repeated_ban_meets_itself`, whose control has a ban without an end, and `only_a_recent_ban_of_the_same_length_that_still_holds_is_repeated`.

**Cost.** Another operator's like ban within that minute counts as a repetition too. A repetition after the minute, or after the ban's end, still gets 409: a 200 would hide that a new ban was not made.
