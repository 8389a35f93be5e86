//! The application, with a watch on the code that it has outside its handlers: access rules, and what shows a view's cells.
//!
//! Such code that [aborts](crate::supervision::aborts) is poisoned for that input. A rule then forbids, as if it had panicked. A cell counts as
//! unreadable, so its view is not shown: to hide the cell would be a wrong answer if it was blamed wrongly.
//!
//! So is code that never returns. But such a rule may only be slow, and may have admitted an earlier copy of the call, so the call is `unavailable`.
//! So is a subscription or a mirror, whose client would take `forbidden` for final.

use std::cell::LazyCell;
use std::sync::Arc;

use loom_engine::{Application, Failure, GroupsOfCell, Placement, Scope, TaskSpec, Undelivered, ViewShape, Views};
use loom_protocol::schema::Build;
use loom_protocol::{CallError, Caller, ErrorCode, Path, Payload, Role};

use crate::supervision::aborts::{self, Code};
use crate::supervision::quarantines::Quarantines;

pub(crate) struct Guarded {
    inner: Arc<dyn Application>,
    views: Arc<Views>,
    quarantines: Arc<Quarantines>,
}

/// Why a rule is poisoned.
enum Fault {
    Aborted,
    NeverReturned,
}

impl Fault {
    /// What stands in for the rule of a subscription or a mirror.
    fn verdict(self) -> Result<bool, CallError> {
        match self {
            Self::Aborted => Ok(false),
            Self::NeverReturned => {
                Err(CallError::new(ErrorCode::Unavailable, "the access rule never returned for this caller"))
            }
        }
    }
}

/// What is poisoned if the rule with this fingerprint never returns. A quarantine has no other way to tell its reason.
pub(crate) fn of_endless_rule(fingerprint: u64) -> u64 {
    !fingerprint
}

impl Guarded {
    pub(crate) fn new(inner: Arc<dyn Application>, quarantines: Arc<Quarantines>) -> Self {
        let mut views = Views::clone(&inner.views());
        for (kind, view) in views.kinds_mut() {
            for field in &mut view.fields {
                if let ViewShape::Value(show) | ViewShape::Map(show) | ViewShape::Recent(_, show) = &mut field.shape {
                    let (name, inner, quarantines) = (field.name, show.clone(), quarantines.clone());
                    *show = Arc::new(move |key, value, is_declared| {
                        read(&quarantines, (kind, name), key, value, || inner(key, value, is_declared))
                    });
                }
            }
            for (name, rule) in [("its viewers", &mut view.viewers), ("its groups", &mut view.groups)] {
                if let Some((_, groups)) = rule {
                    let (inner, quarantines): (GroupsOfCell, _) = (groups.clone(), quarantines.clone());
                    *groups = Arc::new(move |value, is_declared| {
                        read(&quarantines, (kind, name), &[], value, || inner(value, is_declared))
                    });
                }
            }
        }
        Self { inner, views: Arc::new(views), quarantines }
    }

    /// Runs an access rule, unless it is poisoned.
    #[inline]
    fn ask<R>(
        &self,
        name: &str,
        caller: &Caller,
        to: &Path,
        args: &[u8],
        rule: impl FnOnce() -> R,
    ) -> Result<R, Fault> {
        let input = [&[caller.role as u8], caller.subject.as_bytes(), to.as_str().as_bytes(), args];
        let player = (caller.role == Role::Player).then_some(caller.subject.as_bytes());
        let code = Code { is_view: false, name, input, player };
        let fingerprint = LazyCell::new(|| code.fingerprint());
        if self.quarantines.is_poisoned(|| *fingerprint) {
            Err(Fault::Aborted)
        } else if self.quarantines.is_poisoned(|| of_endless_rule(*fingerprint)) {
            Err(Fault::NeverReturned)
        } else {
            Ok(aborts::watch_code(&code, rule))
        }
    }
}

/// Runs a view's code on a cell, unless that is poisoned or banned.
fn read<R>(
    quarantines: &Quarantines,
    (kind, name): (&str, &str),
    key: &[u8],
    value: Option<&[u8]>,
    show: impl FnOnce() -> Option<R>,
) -> Option<R> {
    let input = [kind.as_bytes(), key, &[value.is_some().into()], value.unwrap_or_default()];
    let code = Code { is_view: true, name, input, player: None };
    let is_barred = quarantines.is_poisoned(|| code.fingerprint()) || quarantines.is_banned(|| code.fingerprint());
    if is_barred { None } else { aborts::watch_code(&code, show) }
}

#[deny(clippy::missing_trait_methods, reason = "a default would stand in for the application's own method")]
impl Application for Guarded {
    fn admit(&self, caller: &Caller, to: &Path, event: &str, args: &Payload) -> Result<Option<Path>, CallError> {
        self.check_caller(caller)?;
        self.ask(event, caller, to, &args.bytes, || self.inner.admit(caller, to, event, args)).unwrap_or_else(|fault| {
            Err(match fault {
                Fault::Aborted => CallError::new(ErrorCode::Forbidden, "the event's access rule aborted at this call"),
                Fault::NeverReturned => {
                    CallError::new(ErrorCode::Unavailable, "the event's access rule never returned at this call")
                }
            })
        })
    }

    fn check_arguments(&self, to: &Path, event: &str, args: &Payload) -> Result<(), CallError> {
        self.inner.check_arguments(to, event, args)
    }

    fn may_exist(&self, context: &Path) -> bool {
        self.inner.may_exist(context)
    }

    fn check_caller(&self, caller: &Caller) -> Result<(), CallError> {
        let fingerprint = || loom_engine::fingerprint_of_player(caller.subject.as_bytes());
        if caller.role == Role::Player && self.quarantines.is_poisoned(fingerprint) {
            let why = "two of this player's calls have stopped nodes, so it is not served for a while";
            return Err(CallError::new(ErrorCode::Unavailable, why));
        }
        self.inner.check_caller(caller)
    }

    fn may_subscribe(&self, caller: &Caller, context: &Path) -> Result<bool, CallError> {
        self.ask("a subscription", caller, context, &[], || self.inner.may_subscribe(caller, context))
            .unwrap_or_else(Fault::verdict)
    }

    fn may_mirror(&self, caller: &Caller, context: &Path) -> Result<bool, CallError> {
        self.ask("a mirror", caller, context, &[], || self.inner.may_mirror(caller, context))
            .unwrap_or_else(Fault::verdict)
    }

    fn views(&self) -> Arc<Views> {
        self.views.clone()
    }

    fn invoke(&self, scope: Scope, method: &str, args: &Payload) -> Result<Vec<u8>, Failure> {
        self.inner.invoke(scope, method, args)
    }

    fn report(&self, scope: Scope, undelivered: &Undelivered) -> Result<(), Failure> {
        self.inner.report(scope, undelivered)
    }

    fn task(&self, name: &str) -> Option<TaskSpec> {
        self.inner.task(name)
    }

    fn placement(&self, kind: &str) -> Placement {
        self.inner.placement(kind)
    }

    fn schema(&self) -> String {
        self.inner.schema()
    }

    fn stored_schema(&self) -> Build {
        self.inner.stored_schema()
    }

    fn inspect(&self, scope: Scope) -> String {
        self.inner.inspect(scope)
    }

    fn inspect_upgraded(&self, scope: Scope) -> String {
        self.inner.inspect_upgraded(scope)
    }

    fn inspect_entry(&self, scope: Scope, field: &str, key: &str) -> Result<String, Failure> {
        self.inner.inspect_entry(scope, field, key)
    }
}

#[cfg(test)]
mod tests {
    use loom_units::Moment;

    use super::*;

    struct OpenToAll;

    impl Application for OpenToAll {
        fn admit(&self, _: &Caller, _: &Path, _: &str, _: &Payload) -> Result<Option<Path>, CallError> {
            Ok(None)
        }

        fn may_subscribe(&self, _: &Caller, _: &Path) -> Result<bool, CallError> {
            Ok(true)
        }

        fn may_mirror(&self, _: &Caller, _: &Path) -> Result<bool, CallError> {
            Ok(true)
        }

        fn invoke(&self, _: Scope, _: &str, _: &Payload) -> Result<Vec<u8>, Failure> {
            unreachable!("no event is run")
        }

        fn report(&self, _: Scope, _: &Undelivered) -> Result<(), Failure> {
            unreachable!("no event is run")
        }

        fn placement(&self, _: &str) -> Placement {
            Placement::Free
        }

        fn schema(&self) -> String {
            String::new()
        }

        fn inspect(&self, _: Scope) -> String {
            String::new()
        }
    }

    /// What a subscription and a mirror get, if this is what is poisoned of their rules.
    fn verdicts(poisoned: fn(u64) -> Option<u64>) -> [Result<bool, ErrorCode>; 2] {
        let (caller, quarantines) = (Caller::new("ada", Role::Player), Arc::new(Quarantines::default()));
        for name in ["a subscription", "a mirror"] {
            let code = Code { is_view: false, name, input: [&[Role::Player as u8], b"ada", b"/", &[]], player: None };
            poisoned(code.fingerprint()).into_iter().for_each(|it| quarantines.poison(it, Moment::NEVER));
        }
        let guarded = Guarded::new(Arc::new(OpenToAll), quarantines);
        [guarded.may_subscribe(&caller, &Path::root()), guarded.may_mirror(&caller, &Path::root())]
            .map(|verdict| verdict.map_err(|error| error.code))
    }

    #[test]
    fn a_rule_that_was_only_slow_forbids_no_subscription_and_no_mirror() {
        assert_eq!(verdicts(|_| None), [Ok(true); 2]);
        assert_eq!(verdicts(Some), [Ok(false); 2]);
        assert_eq!(verdicts(|rule| Some(of_endless_rule(rule))), [Err(ErrorCode::Unavailable); 2]);
    }
}
