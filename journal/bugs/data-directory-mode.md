# Other users of the machine could read a data directory

2027-01-02 · security · current

**How it showed.** By reading. Directories were 755 and files 644, unless the systemd unit set a umask.

**Cause.** Nothing set a mode.

**Fix.** A directory gets mode 700 when a node first claims it, and when it is converted from format 4. An operator may widen that afterwards. A directory that holds anything but the node's files, or that
belongs to another user, is left as it is with a warning: `--data /tmp` must not shut everyone out of `/tmp`.

**Test.** `only_its_owner_may_enter_a_data_directory`, which fails without the fix.

**Cost.** A job that reads the directory as another user needs the mode widened again.
