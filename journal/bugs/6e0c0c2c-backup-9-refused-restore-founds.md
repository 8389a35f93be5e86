# backup-9: a restore that was refused had founded the cluster

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. The cluster then remembered the wrong build, and the right one could not start (`backup_refused_restore_founds`).

## Cause

A node told its build only once it was in a cluster, and only a cluster vetted parts.

## Fix

`GET /v1/build` answers before the founding. The command checks the build and the layout first, and vets every part itself, with the nodes' own code.

## Test

`restored_builds::a_restore_that_is_refused_founds_no_cluster` of the command's tests, which failed before the fix.

## Cost

This command founds no cluster of nodes of 6e0c0c2c, and says so.
