# admin-6: a shared table was read as empty after the upgrade

2027-01-09 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A price went from 1 to 2, and in between a handler found no row for it. That also showed once after a backup of 6e0c0c2c had been restored.

**Cause.** All tables of data format 8 are one edition. Publishing one of them clears its rows in the root, while an open round still serves that edition from the root's cells. The other table keeps the edition's id alive, so `advance_round` does not take it for gone.

**Fix.** A round serves an edition from the root's cells only while the root has all of that edition's sides. Otherwise the next round begins. Each piece asserts this. Giving the old tables an edition each was rejected, since every shard would then fetch all tables again at the upgrade.

**Tests.** `a_round_loses_an_edition_of_format_8_with_the_first_table_that_is_published_anew`, and the check `admin_table_is_empty_after_upgrade`.

**Cost.** The manifest is decoded once more for each piece.
