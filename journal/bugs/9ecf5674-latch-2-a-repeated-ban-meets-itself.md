# latch-2: A repeated ban was refused for its own change

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, while it tried to break a fix on the real programs.

**How it showed.** `POST /v1/bans` with `seconds` and no `version` got 200, and its repetition 409 `changed_meanwhile`. It got 200 while a missing version stood for any.

**Cause.** `Directive::is_overtaken` in `crates/cluster/src/directive.rs` knows a repetition by its end, which each copy computes anew.

**Fix.** Not fixed. The record would have to say which request made it. The fix that caused this stays, since a late lift let a banned subject in, and here the ban holds.

**Tests.** `latch_repeated_ban_meets_itself`, expected to fail. In its control the ban has no end.

**Cost.** None yet.
