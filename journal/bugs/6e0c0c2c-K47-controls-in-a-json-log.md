# K47: a log in JSON kept some of a player's control characters

2027-01-09 · access · current

**Who found it.** A model that read the code.

**How it showed.** With `--log-json`, U+007F to U+009F in a player's text reached the log as they were. Some terminals obey them.

**Cause.** JSON demands an escape only below U+0020.

**Fix.** The log's writer escapes these too. A collector decodes the same text as before.

**Test.** `a_line_of_json_keeps_a_players_text_without_any_control_character`, in `logging.rs`.

**Cost.** One copy of each line.
