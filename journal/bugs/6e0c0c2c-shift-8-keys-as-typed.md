# shift-8: `loom keys` takes malformed hosts, and overwrites a secret

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** `--host 'a.example.com, b.example.com'` gave a certificate whose second name begins with a space. A port, a scheme and brackets were kept too. A `token.secret` that was in the folder was replaced. The command succeeded each time.

**Cause.** `crates/keys/src/folder.rs` does not check hosts, and looks only for `ca.pem` before it writes.

**Fix.** Hosts are trimmed, and must be names or IP addresses. A `token.secret` is kept, and a folder with any other key is refused. Files are written aside and then renamed, so a full disk no longer leaves `--renew` with an empty key.

**Tests.** Three tests in `crates/keys/src/folder.rs`, `shift_keys_host_after_a_space`, `shift_keys_replace_a_secret`.

**Cost.** `--renew` must be allowed to write in the folder. If it is killed between its two renames, it must be run again.
