# shift-8: `loom keys` takes malformed hosts, and overwrites a secret

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** `--host 'a.example.com, b.example.com'` gave a certificate whose second name begins with a space. A port, a scheme and brackets were kept too. A `token.secret` that was in the folder was replaced. The command succeeded each time.

**Cause.** `crates/keys/src/folder.rs` does not check hosts, and looks only for `ca.pem` before it writes.

**Fix.** None has been tried. The bug is open.

**Tests.** `shift_keys_host_after_a_space`, `shift_keys_replace_a_secret`, expected to fail.

**Cost.** None yet.
