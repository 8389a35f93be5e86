# seam-2: `loom keys --renew` replaces links, and leaves their files old

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** `node.key` and `node.pem` were symbolic links into another folder. The command succeeded, the links became files, and that folder kept the old key. Before the fix of shift-8 it got the new one.

**Cause.** `write` in `crates/keys/src/folder.rs` renames a new file over the link itself.

**Fix.** A link is resolved first, and its target is replaced.

**Tests.** `seam_keys_renewal_drops_links`, and `a_renewal_goes_through_a_link`.

**Cost.** None.
