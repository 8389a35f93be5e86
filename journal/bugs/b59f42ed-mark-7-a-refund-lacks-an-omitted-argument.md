# mark-7: `#[on_rejected]` could not read an argument that its follow-up had left out

2027-01-10 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes, with no fault.

**How it showed.** A refused gift without items was not paid back, and the next refund waited behind it.

**Cause.** The method's own parameters decoded what the receiver's `#[args]` struct had written. They have none of its defaults and aliases.

**Fix.** The arguments are first put as the receiver reads them, from its stored schema: under their own names, and with the missing ones filled in.

**Tests.** `returned::an_argument_comes_back_though_it_was_left_out_or_written_under_another_name` in the `api` tests, and the check `rejected_follow_up_comes_back_with_an_omitted_argument`.

**Cost.** The arguments of a rejected follow-up are copied once more.
