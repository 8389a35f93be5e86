# Small faults in a newcomer's first steps

2027-01-02 · clients · current

## How it showed
- `loom new` did not ignore `keys/`, where `loom keys` puts `ca.key` and `token.secret`. Nor did this repository.
- `loom generate --out` failed if the file's folder was missing.
- The guide said to leave `dev` running, and in its second section to start it again, which gives "port 7700 is in use".
- `cargo xtask examples` listed `LaneTraffic` and `Timeouts`.

## Cause
Oversights.

## Fix
The folder is ignored, the missing one is made, the guide says to stop `dev` first, and the two types have examples.

## Test
`crates/cli/tests/new.rs` reads the new project's `.gitignore`, and `testing/clients/bindings.py` generates into a new folder. Neither was
run without its fix.

## Cost
None.

## A second opinion
The commands of the guide's second section were run on `dev`, with the tavern built from the packages, and work.
