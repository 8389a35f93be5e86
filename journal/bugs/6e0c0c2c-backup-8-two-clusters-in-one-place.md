# backup-8 and field-3: a copy's backup joined production's series

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A restored copy, or a fork, inherited the job that takes backups. A restore of production's place then gave the copy's world (`backup_two_clusters_one_folder`, `field_backups_of_a_fork_in_the_same_place`).

## Cause

Nothing read the cluster's id in a backup's header when a series was joined or chosen from.

## Fix

A place [belongs to one cluster](../decisions/the-order-of-backups.md), and refuses any other before the cut, unless that names the owner in `--take-over`.

## Test

`places::another_cluster_adds_no_backup_unless_it_takes_the_place_over` of the command's tests, which failed before the fix.

## Cost

After a restore, the job that takes backups fails until it has been run once with `--take-over`. So does that of a place in which 6e0c0c2c has mixed clusters. The error has the option to add.
