# access-6: a player's text was run by the operator's terminal

2027-01-02 · security · current

## How it showed

In `access_why_prints_escapes` a slow call's client is named with the sequence that sets a terminal's clipboard. Before, `loom why` printed it as it was. After,
it prints `slow-one\u001b]52;c;…\u0007`.

## Cause

`screen::text` printed strings unchanged. JSON escapes the controls below U+0020, but not DEL or U+0080 to U+009F, which some terminals obey.

## Fix

`text`, which all tables use, escapes every control character, line breaks included. `Screen::print` escapes DEL and the C1 controls in all that it prints,
in a form that leaves JSON's meaning as it is. An error's message, which may quote a rejection, and the reason of a failed upgrade are escaped too.

## Test

`screen::tests::a_players_text_reaches_the_terminal_without_control_characters` in `loom-cli`. It uses functions that came with the fix, so it was not run without
it; the reproduction was.

## Cost

A reason of several lines is shown in a table as one, with `\u000a` for each break.

## A second opinion

The reproduction passes. By reading, no other place prints a player's text as it is, though an error's message keeps its line breaks.
`loom why` had come to ask for the call that another waited for by the *escaped* name of its client, which finds nothing if that has a control character. It asks by the true name again. That has no test.
