# toll-1: after a change of prefix, one subject has its retry records in two places

2027-01-10 · retries · current

**Who found it.** A model that read the fix of [lead-3](b59f42ed-lead-3-a-retry-meets-a-higher-revision.md), and had written none of it. That fix brought it in: b59f42ed passes.

**How it shows.** An issuer's prefix changes from `old:` to `new:`. Any time later, `new:ada` makes a call, and retries it with another token of the same subject and role. It is applied twice, against P28 and P33.
The other token is the same issuer's for an audience that the old entry lacked, or one that is signed with the cluster's own secret.

**Cause.** `TokenChecker::subjects_of` takes the former subjects from the logged entries that accept this very token. So the first copy's record is under `old:ada`. The second token has no history, and is looked up only under `new:ada`.

**A fix for its kind.** The place of a caller's records must depend only on its subject and role, and not on its token. Derive the former subjects from the prefix's history, for the cluster's own tokens too. Nothing was built.

**Checks.** `former_prefix_and_a_later_audience` and `former_prefix_and_a_token_of_the_cluster` failed with that fix.

**The fix.** The change that brought it in was undone.
