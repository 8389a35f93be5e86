//! The arguments that timers, follow-ups and tasks have stored for a method, and where its retry records are.
//!
//! No `#[upgrade]` converts either, so a new `version` excuses no retyping or renaming. A method may be removed, since what is pending for
//! it then waits and loses nothing.
//!
//! A name stays in `retired` for good, but gives up only what earlier builds passed. Those are the ones with a lower version, or
//! that have retired less of the method. The deploy check keeps that true, and asks for a further name at each further change.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::types::{Comparison, Reading, members_within, parts_within, resolve, unsettled};
use super::{Difference, Kind, Member, MemberOf, Sort, Type};
use crate::message_pack::{Token, Tokens};
use crate::{Encoding, Payload};

/// A method that Loom calls by its name. That which takes a task's result is called `TASK.finished`, and has the arguments
/// `input` and `result`.
///
/// ```
/// # fn example(kind: loom_protocol::schema::Kind) {
/// for (name, method) in &kind.methods {
///     println!("{name} takes {}.", method.arguments);
/// }
/// # }
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Method {
    /// Usually a struct, with a member for each argument.
    pub arguments: Type,
    /// Whether clients may call it.
    pub is_event: bool,
    /// The expression that names its home.
    pub home: Option<String>,
    /// The key of its home, if that is a member of its `#[args]` struct. An earlier release recorded one for each struct on the way.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub home_keys: Vec<String>,
    /// Whether it has a guard, so that this build admits callers whom only its own code turns away.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_guarded: bool,
    /// The [defaults](Type::defaults) of the members of its result.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub result_defaults: BTreeMap<String, String>,
}

/// Which names in `retired` count against an earlier build.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Since {
    /// All of them. A build that has been let in goes by this, since earlier releases asked for no more.
    Ever,
    /// Those that the earlier build lacks. The others were meant for the builds before it.
    Then,
}

impl Kind {
    /// The event with this name.
    pub fn event(&self, name: &str) -> Option<&Method> {
        self.methods.get(name).filter(|method| method.is_event)
    }

    /// Whether the event reads the same arguments from a call that leaves out a member which is `null`, or that gives an
    /// integer as its sixteen bytes.
    pub fn ignores_form(&self, event: &str) -> bool {
        self.event(event).is_some_and(|method| !self.heeds_form(&method.arguments))
    }

    fn heeds_form(&self, value: &Type) -> bool {
        let may_be_null = |value: &Type| match resolve(value, &self.types).form() {
            Type::OneOf(options) => options.contains(&Type::Null),
            other => *other == Type::Null,
        };
        parts_within(value, &self.types).into_iter().any(|part| match part {
            Type::Any => true,
            Type::Other(name) => name != "u128" && name != "i128",
            Type::Special(_, form) => parts_within(form, &self.types).len() > 1 || self.heeds_form(form),
            Type::Map { value, .. } => may_be_null(value),
            // A variant's name is a required member, so only the form tells two variants apart that hold `null`.
            Type::Struct(members) => members
                .values()
                .any(|it| (it.required || it.default.as_deref() != Some("null")) && may_be_null(&it.value)),
            _ => false,
        })
    }

    /// Whether this is a record of the first release, which left out methods and audiences, and its events may have had homes.
    pub fn may_hide_homes(&self) -> bool {
        self.methods.is_empty() && self.audiences.is_empty() && !self.owns.is_empty()
    }

    /// Whether these are all records of release 0.1.0, and one has an event whose home is a member of its arguments. A
    /// `deserialize_with` may have made another address of that, and the call's retry record is then where no later build looks.
    pub fn may_have_rewritten_homes<'a>(kinds: impl IntoIterator<Item = &'a Self> + Clone) -> bool {
        let has_home_in_member = |kind: &Self| kind.methods.values().any(|method| !method.home_keys.is_empty());
        kinds.clone().into_iter().all(|kind| !kind.is_exact) && kinds.into_iter().any(has_home_in_member)
    }

    /// The key under which every call of `event` has its home. None if it has no home, or one that only the code of a build of an
    /// earlier release could work out.
    pub fn home_key(&self, event: &str) -> Option<&str> {
        let method = self.event(event)?;
        let home = method.home.as_deref()?;
        let key = match (&method.arguments, home.split_once('.'), &method.home_keys[..]) {
            (Type::Struct(_), None, _) => home.trim_start_matches("r#"),
            (Type::Named(_), Some((_, member)), [key]) if !home.contains('[') && !member.contains('.') => key,
            _ => return None,
        };
        let member = self.arguments(event)?.get(key)?;
        let is_address = matches!(&member.value, Type::Text { form: Some(form), .. } if form.ends_with("-address"));
        (is_address && member.required && member.names.aliases.is_empty()).then_some(key)
    }

    /// Whether one of `kinds` with this name has the event without a home. Its retry records may then be at its target, so
    /// that is where it runs in every build.
    pub fn runs_at_target<'a>(&self, event: &str, kinds: impl IntoIterator<Item = &'a Self>) -> bool {
        kinds.into_iter().any(|kind| kind.name == self.name && kind.event(event).is_some_and(|it| it.home.is_none()))
    }

    /// If a build with `other` may pass something to `method` that a build with this kind does not read whole, all the arguments
    /// and members of structs that it may pass. Those that it has given up do not count.
    pub fn unread_in_method<'a>(&self, other: &'a Self, method: &str) -> Option<Vec<MemberOf<'a>>> {
        let theirs =
            other.methods.get(method).filter(|_| !self.misread_arguments(other, method, Since::Ever).is_empty())?;
        let Some(arguments) = other.arguments(method) else {
            return Some(members_within(&theirs.arguments, &other.types));
        };
        let mut members = Vec::new();
        for (name, argument) in
            arguments.iter().filter(|(name, _)| !self.has_given_up(other, method, name, Since::Ever))
        {
            members.push((name.as_str(), arguments));
            members.extend(members_within(&argument.value, &other.types));
        }
        Some(members)
    }

    /// The names by which the author has given up this argument of `method`. It is empty if the arguments have no names.
    pub fn names_retiring<'a>(&'a self, method: &'a str, argument: &'a str) -> impl Iterator<Item = &'a str> {
        self.retired_of(method).filter(move |name| {
            let Some(rest) = name[method.len()..].strip_prefix('.') else { return true };
            let is_within = rest.strip_prefix(argument).is_some_and(|it| it.is_empty() || it.starts_with(['.', '[']));
            is_within || argument.is_empty() || rest.parse::<u32>().is_ok()
        })
    }

    /// A retired argument of which `method` would drop or change a value that is among these stored `arguments`.
    pub fn lost_argument(&self, method: &str, arguments: &Payload) -> Option<String> {
        self.retired_of(method).next()?;
        let mut bytes = Vec::new();
        arguments.write_as(Encoding::Binary, &mut bytes).ok()?;
        let Some(members) = self.arguments(method) else {
            return self.methods.get(method)?.arguments.changes(&bytes, &self.types).then(String::new);
        };
        let (Token::Map(_), parts) = Tokens::new(&bytes).split()? else { return None };
        parts.as_chunks::<2>().0.iter().find_map(|[key, value]| {
            let key = Tokens::new(key).text()?;
            let member = members.iter().find(|(name, it)| *name == key || it.names.aliases.contains(key));
            self.names_retiring(method, member.map_or(key, |(name, _)| name)).next()?;
            let is_lost = match member {
                Some((_, member)) => member.value.changes(value, &self.types),
                None => Tokens::new(value).read() != Some(Token::Nil),
            };
            is_lost.then(|| key.to_owned())
        })
    }

    /// The arguments of `method`, and the members of all the structs that those may hold.
    pub fn read_in_method(&self, method: &str) -> Vec<MemberOf<'_>> {
        self.methods.get(method).map_or_else(Vec::new, |method| members_within(&method.arguments, &self.types))
    }

    pub(super) fn changed_arguments(&self, old: &Self, earlier: &[&Self]) -> Vec<Difference> {
        let (kind, mut differences) = (self.title(), Vec::new());
        for method in old.methods.keys() {
            let reads = |new: &Self, old: &Self| new.misread_arguments(old, method, Since::Then).is_empty();
            // A build that has been let in with the same difference has made it harmless.
            let peers = earlier.iter().filter(|it| {
                (&it.name, it.version) == (&self.name, self.version)
                    && it.methods.contains_key(method)
                    && BTreeSet::from_iter(it.retired_of(method)) == self.retired_of(method).collect()
            });
            let mut misread = self.misread_arguments(old, method, Since::Then);
            misread.retain(|(place, _)| {
                let was_retired = self.retires(Sort::Method, place) || self.retires(Sort::Method, method);
                !(was_retired && peers.clone().any(|peer| reads(self, peer) && !reads(peer, old)))
            });
            for (place, how) in misread.into_iter().chain(self.reinterpreted_arguments(old, method, earlier)) {
                let mut names = std::iter::once(place.clone()).chain((2..).map(|time| format!("{place}.{time}")));
                let name = names.find(|name| !self.retires(Sort::Method, name)).expect("there is no end");
                differences.push(Difference {
                    change: format!("in {kind}, {how}"),
                    remedy: format!(
                        "Timers, follow-ups or tasks may have stored the old arguments. Change it back, or add a method with \
                         another name. If none is pending that matters, declare `retired = [\"{name}\"]`."
                    ),
                });
            }
            if let Some(name) = old.retired_of(method).find(|name| !self.retires(Sort::Method, name))
                && self.version == old.version
                && !reads(&Self { retired: self.retired.clone(), ..old.clone() }, self)
                && !peers.clone().any(|peer| reads(peer, self))
            {
                differences.push(Difference {
                    change: format!("{kind} no longer has `{name}` in `retired`, and has changed the arguments of `{method}`"),
                    remedy: "Leave the name there. Else old nodes take this build for an earlier one, and drop what it passes."
                        .to_owned(),
                });
            }
        }
        differences
    }

    /// The arguments of which this kind would make something else than the `earlier` builds have, each with how.
    fn reinterpreted_arguments(&self, old: &Self, method: &str, earlier: &[&Self]) -> Vec<(String, String)> {
        let names = self.arguments(method).into_iter().flat_map(BTreeMap::keys);
        let change = |name: &String| {
            let is_peer = |it: &&&Self| it.name == self.name && !self.has_given_up(it, method, name, Since::Then);
            let others = earlier.iter().filter(is_peer).map(|peer| peer.readings_of_argument(old, method, name));
            Some((format!("{method}.{name}"), unsettled(self.readings_of_argument(old, method, name), others)?))
        };
        names.filter_map(change).collect()
    }

    fn readings_of_argument<'a>(&'a self, old: &'a Self, method: &str, argument: &str) -> Vec<Reading<'a>> {
        let mut comparison = Comparison::new(self, old);
        let is = self.arguments(method).and_then(|all| all.get_key_value(argument));
        let is_read = is.zip(old.arguments(method)).is_some_and(|((name, is), was)| {
            !self.has_given_up(old, method, name, Since::Then) && comparison.reads_member(name, is, was, method).is_ok()
        });
        if is_read { comparison.readings } else { Vec::new() }
    }

    /// Whether this would misread arguments that `old` has stored for `method`, but for this `name` in `retired`.
    pub(super) fn needs_for_arguments(&self, name: &str, old: &Self, method: &str) -> bool {
        let misread = |kind: &Self| kind.misread_arguments(old, method, Since::Then).len();
        self.retired_of(method).any(|it| it == name) && {
            let mut without = self.clone();
            without.retired.remove(name);
            misread(&without) > misread(self)
        }
    }

    /// The names in `retired` that are of this method or its arguments.
    fn retired_of<'a>(&'a self, method: &'a str) -> impl Iterator<Item = &'a str> {
        let is_its =
            move |name: &&str| name.strip_prefix(method).is_some_and(|it| it.is_empty() || it.starts_with('.'));
        self.all_retired(Sort::Method).filter(is_its)
    }

    /// Whether what this kind has retired of `method` is meant for a build with `other`.
    fn retires_from(&self, other: &Self, method: &str) -> bool {
        let has_retired_more = || self.retired_of(method).any(|name| !other.retires(Sort::Method, name));
        self.version > other.version || (self.version == other.version && has_retired_more())
    }

    /// Whether it has retired this argument, or all of them if that is empty, as far as a build with `other` passes it.
    fn retires_argument(&self, other: &Self, method: &str, argument: &str, since: Since) -> bool {
        (self.retires(Sort::Method, method) || self.has_retired(method, argument))
            && self.retires_from(other, method)
            && (since == Since::Ever
                || self.names_retiring(method, argument).any(|name| !other.retires(Sort::Method, name)))
    }

    /// What this kind's `method` would lose or misread of the arguments of `old`'s, each with the name to retire it by.
    fn misread_arguments(&self, old: &Self, method: &str, since: Since) -> Vec<(String, String)> {
        let Some((is, was)) = self.methods.get(method).zip(old.methods.get(method)) else { return Vec::new() };
        let Some((is, was)) = self.arguments(method).zip(old.arguments(method)) else {
            // No timer or follow-up can have stored an argument that has no schema.
            let is_kept = was.arguments != Type::undescribed() && !self.retires_argument(old, method, "", since);
            let mismatch = Comparison::new(self, old).reads(&is.arguments, &was.arguments, method).err();
            return Vec::from_iter(mismatch.filter(|_| is_kept).map(|how| (method.to_owned(), how.to_string())));
        };
        let mut misread = Vec::new();
        for name in was.keys().chain(is.keys().filter(|name| !was.contains_key(*name))) {
            let place = format!("{method}.{name}");
            let mut add = |how: &str| misread.push((place.clone(), format!("the argument `{place}` {how}")));
            match (is.get(name), was.get(name)) {
                _ if self.has_given_up(old, method, name, since) => {}
                (None, _) => add("is gone"),
                (Some(is), was) if is.required && !was.is_some_and(|was| was.required) => {
                    add("may be missing, and is neither an `Option` nor `#[default]`");
                }
                (Some(is), Some(argument)) if argument.value != Type::undescribed() => {
                    let mismatch = Comparison::new(self, old).reads_member(name, is, was, method).err();
                    misread.extend(mismatch.map(|how| (place, how.to_string())));
                }
                (Some(_), _) => {}
            }
        }
        misread
    }

    /// Whether this kind is known to do without what `other` passes as `argument`. That needs no `retired` if nothing has
    /// come in its place, and `other` must be the earlier of the two. Else the argument may just as well be a later build's addition.
    fn has_given_up(&self, other: &Self, method: &str, argument: &str, since: Since) -> bool {
        let is_plainly_removed = self.arguments(method).zip(other.arguments(method)).is_some_and(|(is, was)| {
            // A later build can add a required argument only by retiring it.
            let may_be_added = (other.has_retired(method, argument) || other.retires(Sort::Method, method))
                && !self.retires_from(other, method);
            let was_required = was.get(argument).is_some_and(|it| it.required) && !may_be_added;
            let is_later = was_required || self.version > other.version;
            is_later && !is.contains_key(argument) && is.keys().all(|name| was.contains_key(name))
        });
        is_plainly_removed || self.retires_argument(other, method, argument, since)
    }

    /// None if there is no such method, or its arguments are no plain struct.
    pub(super) fn arguments(&self, method: &str) -> Option<&BTreeMap<String, Member>> {
        if let Type::Struct(all) = resolve(&self.methods.get(method)?.arguments, &self.types) {
            Some(all)
        } else {
            None
        }
    }

    pub(super) fn has_retired(&self, method: &str, argument: &str) -> bool {
        self.retires(Sort::Method, &format!("{method}.{argument}"))
    }

    pub(super) fn changed_homes(&self, old: &Self, earlier: &[&Self]) -> Vec<Difference> {
        let mut differences = Vec::new();
        for name in old.methods.keys().filter(|name| !self.runs_at_target(name, earlier.iter().copied())) {
            if let (Some(is), Some(Method { home: Some(home), .. })) = (self.event(name), old.event(name))
                && (is.home.as_ref() != Some(home)
                    || self.home_key(name).zip(old.home_key(name)).is_some_and(|(is, was)| is != was))
            {
                differences.push(Difference {
                    change: format!("in {}, the event `{name}` no longer has `home = {home}`", self.title()),
                    remedy: "Its retry records are kept there. Change it back, or add an event with another name."
                        .into(),
                });
            }
        }
        differences
    }

    pub(super) fn idle_homes(&self, earlier: &[Self]) -> Vec<String> {
        let idle = self.methods.iter().filter(|(name, it)| it.home.is_some() && self.runs_at_target(name, earlier));
        let note = |(name, _)| {
            format!(
                "in {}, the `home` of `{name}` has no effect: an earlier build had none, so it goes on running at its \
                 target, where its retry records are. To move it, give it another name",
                self.title()
            )
        };
        idle.map(note).collect()
    }
}

#[test]
fn a_null_counts_if_it_is_all_that_a_variant_holds() {
    let ignores_form = |required: bool| {
        let (value, default) = (Type::OneOf(vec![Type::Bool, Type::Null]), (!required).then(|| "null".into()));
        let member = Member { value, required, default, names: Default::default(), absence: None };
        let arguments = Type::Struct([("Title".into(), member)].into());
        let method = serde_json::from_value(serde_json::json!({"arguments": arguments, "is_event": true})).unwrap();
        Kind { methods: [("change".into(), method)].into(), ..Kind::default() }.ignores_form("change")
    };
    assert_eq!([false, true].map(ignores_form), [true, false]);
}
