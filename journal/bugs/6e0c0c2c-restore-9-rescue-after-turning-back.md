# restore-9, user-5: the running build refused its own rescue

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `restore_rescue_after_turning_back` and `user_rescue_after_a_deploy_was_turned_back`: after a deploy was turned back, the restore asked for `--force-schema`.

**Cause.** A backup names the schemas that its nodes ran, and a build that ran alone may take it over. A rescue named none.

**Fix.** A rescue reads them from the directories that the nodes have saved. It counts every node that was up or had a replica, since nodes that stop one by one see each other go down.

**Tests.** `restored_builds::a_rescue_after_a_deploy_was_turned_back_fits_the_build_that_ran`, which failed before.

**Cost.** None.
