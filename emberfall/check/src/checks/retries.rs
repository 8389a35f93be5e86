//! A retry gets the original result or rejection, and the original stamp.
//!
//! That a retry is not *applied* again is shown by the replay: the second effect would have no event to explain it.

use loom_protocol::ErrorCode;

use super::Run;
use crate::{Check, Ending};

pub(super) fn check(run: &Run<'_>) -> Check {
    let mut check = Check::new("retries", "a call sent again gets its original reply and stamp");
    let mut expired = 0;
    for repeat in &run.history.repeats {
        let found = run.by_client.binary_search_by_key(&(repeat.client, repeat.seq), |&index| {
            let header = run.header(index);
            (header.client, header.seq)
        });
        let Ok(original) = found.map(|at| run.record(run.by_client[at])) else { continue };
        match repeat.ending {
            _ if original.stamp().is_none() => {}
            Ending::Unknown | Ending::GivenUp | Ending::Refused(ErrorCode::Unauthorized | ErrorCode::Forbidden) => {}
            Ending::Refused(ErrorCode::Expired) if repeat.may_expire => expired += 1,
            again => {
                check.examined += 1;
                if again != original.ending {
                    check.violate(|| format!("a duplicate got another reply\n  {original}\n  and then: {again}"));
                }
            }
        }
    }
    if expired > 0 {
        check.notes.push(format!("{expired} more were told `expired`, as they may be"));
    }
    check
}
