# field-8: a reload just after a start ended the node

2027-01-09 · operations · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** SIGHUP in the first milliseconds ended the process, and systemd took that for a clean end.

**Cause.** No program can handle a signal before it runs. `Type=exec` allows a reload from the `exec` on, and `Restart=on-failure` does not count SIGHUP.

**Fix.** The unit restarts the node after that signal. The new process reads the keys anyway.

**Tests.** `field_reload_just_after_a_start`.

**Cost.** Such a start takes a second longer.
