# deploy-9: an upgrade left old keys, which were read as others

2027-01-09 · authors and clients · current

## How it showed
A model that tested deploys found it on real nodes. A map's keys went from `u32` to `i64`. The upgrade copied the entries and left the old ones, which then showed under garbled keys.

## Cause
A cell counted as converted if it decoded, and any eight bytes decode as an integer.

## Fix
If the stored schema shows that the keys were encoded otherwise, the upgrade must have put every cell that is left. Asking that of every converted field was rejected, since an upgrade may rightly rewrite only the values that no longer fit.

## Test
`an_upgrade_that_leaves_keys_of_another_encoding_is_rejected`. The check is `deploy_keys_unconverted`.

## Cost
Such an upgrade goes through its own writes once.
