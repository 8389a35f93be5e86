# The sweep dropped restored forwarding addresses

2027-01-02 · backup and restore · current

## How it showed

Found by reading. In a cluster that has been up for a retry window, a restored forwarding address was dropped while the follow-ups that needed it were still dormant.

## Cause

It kept the date that it had in the backup, and the sweep drops those that are older than a window.

## Fix

`VET` tells the command which addresses have one. Those are dormant too, the sweep leaves a dormant page's forwarding addresses alone, and they are woken last. Waking dates them anew.

## Test

`a_forwarding_address_ages_only_once_its_restore_has_ended` in `crates/runtime/tests/api/restores.rs`. It fails without the fix.

## Cost

A restored forwarding address lasts for a window from the end of the restore.

## A second opinion

Its test passes. The sweep had the same fault with [restored floors](restored-floor-swept.md).
