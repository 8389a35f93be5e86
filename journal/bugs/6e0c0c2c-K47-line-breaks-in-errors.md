# K47: `loom` printed a player's line breaks

2027-01-09 · security · current

**Who found it.** A model that read the code and the journal.

**How it showed.** A rejection that quotes a player could add lines to the command's error.

**Cause.** Errors kept their line breaks, since some of the command's own have several lines.

**Fix.** An error that comes from a node is printed on one line.

**What is left.** The advisories stay. No replacement of those libraries was tried. `protobuf` 2 decodes only a node's own checksummed log.

**Tests.** `a_nodes_message_begins_no_line` in the command.

**Cost.** None.
