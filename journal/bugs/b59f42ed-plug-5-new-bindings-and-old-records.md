# plug-5: A feed's old records did not fit the bindings after a member was written under another name

2027-01-10 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes, with no fault.

**How it showed.** A deploy gave a member `rename(serialize = "cost")` with an alias. A typed C# consumer with the new bindings threw at the first old record, for good.

**Cause.** The check asked whether the Rust type reads old records, but consumers get those as they were written.

**Fix.** A feed's members, variants and tags must keep the names under which they are written, and nothing becomes bytes or ceases to be. One case is left: if a deploy that retired a member is turned back, the records from in between lack what the old bindings require.

**Tests.** `changed_feeds::a_member_of_a_feeds_records_keeps_the_name_under_which_it_is_written` in the `api` tests, and the check `new_bindings_do_not_read_an_old_record`.

**Cost.** None.
