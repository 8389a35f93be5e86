# guard-6: a player wrote lines of the log

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A handler cut a player's text inside a character. The panic quoted the text, with its line breaks.

**Cause.** The text log wrote messages as they were. So did the usual report of a panic in an access rule or a task.

**Fix.** One function writes every field of the text log, and escapes control characters. A panic whose message has any goes through the log.

**Tests.** `handlers::a_players_text_begins_no_line_of_the_log`, and `guard_panic_forges_log_lines`.

**Cost.** Such a panic has no backtrace. On a terminal, the names of fields are no longer in italics.
