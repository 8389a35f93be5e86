# mark-8: A second `#[on_join]` method never ran

2027-01-10 · security · current

**Who found it.** A model that wrote none of the code, which wrote handlers from the manual and ran them on real nodes.

**How it showed.** A tavern had one in its main block, and one in a module of bans. It compiled and started, and a banned player got her ticket.

**Cause.** Each such method got an arm under Loom's one name for its purpose, and the first arm won. So it was with `#[on_leave]` and both forms of `#[on_rejected]`.

**Fix.** Each block lists the purposes of its methods in a constant, and the main block compares them all while it is compiled (`check_purposes`). A macro could not do that: it sees one block, and can't tell which `#[cfg]` holds or which type a path names. To run both methods was rejected, since each has its own rule, grace, arguments and refusals.

**Tests.** `one_purpose` in the `mistakes` test, whose tavern is that of the check `second_on_join_method_is_asked`. It takes the place of that check, whose application no longer compiles.

**Cost.** Such a build no longer compiles.
