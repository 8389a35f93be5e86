//! What the other builds of a cluster mean for this one.
//!
//! During a deploy, and after one has been turned back, a build meets what a later one has stored or sent. [`Builds`] is worked
//! out from all the [`Kind`]s that the cluster remembers. For the latest build nearly all of it is empty.

#![expect(missing_docs, reason = "many of its items are public only so that `loom-engine` can use them")]

mod events;
mod findable;
mod gaps;
mod homes;
mod members;
mod presences;
mod rules;
mod unknown_members;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use loom_layout::layout::FieldId;
use loom_layout::records::{RETURNED, Undelivered};
use loom_layout::task::TASK_FINISHED;
use loom_protocol::schema::{Build, Field, Keeping, Kind, MemberOf, ROOT};
use loom_protocol::{Path, Payload};

use self::events::Events;
pub use self::events::is_denial;
pub use self::findable::{FIND, FindableKinds, HERE, LIST_NAMES, ListingStep, WALK_FIELD};
pub use self::gaps::{Gap, Outline};
pub use self::members::StoredMembers;
pub use self::members::{Declared, PassedOver};
pub use self::presences::ForeignVisits;
pub use self::rules::OutdatedRules;
use self::unknown_members::Place;
pub use self::unknown_members::UnknownMembers;
pub use self::unknown_members::has_key_among;

/// When a call that waits for a later build is to be sent again.
pub const COME_BACK_AFTER_MS: u32 = 500;

/// What one build must mind of all those that a cluster remembers.
#[derive(Default)]
pub struct Builds {
    /// Every kind, this build's own too, in JSON and by its digest.
    pub kinds: BTreeMap<u64, Rc<str>>,
    /// The digests of those that the cluster remembers. This build's own are not among them until it has been let in.
    pub remembered: BTreeSet<u64>,
    /// The highest version that each kind has in any of them.
    versions: BTreeMap<String, u32>,
    fields: Vec<ForeignField>,
    pub members: Arc<StoredMembers>,
    /// By kind and method.
    arguments: BTreeMap<(String, String), ForeignArguments>,
    /// The digests of the kinds in which a method takes more than this build's.
    ahead: BTreeSet<u64>,
    /// Whether a node that is up has another stored schema.
    is_other_running: bool,
    /// The novelties of all fields together, if this build would misread any.
    respelling: Option<Rc<UnknownMembers>>,
    /// See [`Self::alone`].
    pub is_alone: bool,
    /// The defaults of the members of other builds' results, by kind, method and name. None where the builds disagree.
    result_defaults: BTreeMap<[String; 3], Option<serde_json::Value>>,
    /// The most that this build or a running one keeps of each feed.
    feeds: BTreeMap<String, Keeping>,
    findable: Option<Rc<FindableKinds>>,
    /// The findable kinds of which some build may have left contexts out of the directory of names.
    unlisted: FindableKinds,
    /// The same as the arguments of [`LIST_NAMES`], once there are some and no such build is running.
    names_to_list: Option<Payload>,
    events: Events,
    /// The kinds of this build and of those that run, if they have retired anything.
    retiring: Vec<Kind>,
    /// Which of this build's rules no longer suffice.
    pub outdated: OutdatedRules,
    visits: BTreeMap<String, Rc<ForeignVisits>>,
    /// Whether some build's root has shared tables.
    pub has_shared_tables: bool,
    pub root: OwnRoot,
    /// Whether a field that the upgrade converts can be read as it is, by its kind, its id and its stored version.
    read_unconverted: BTreeMap<(String, u32, u32), bool>,
    /// Those of them whose keys it would read as other ones.
    garbled: BTreeSet<(String, u32, u32)>,
}

/// What the readers of shared tables must know of this build's root.
#[derive(Default)]
pub struct OwnRoot {
    pub version: u32,
    pub converts: Vec<FieldId>,
}

impl OwnRoot {
    fn of(root: &Kind) -> Self {
        Self { version: root.version, converts: root.converts.iter().map(|name| FieldId::of(name)).collect() }
    }
}

/// A field in which another build stores more than this one.
pub struct ForeignField {
    kind: String,
    id: FieldId,
    pub unknown_members: Option<Rc<UnknownMembers>>,
    /// Whether a build that has such members is running.
    is_ahead_elsewhere: bool,
    /// How many entries that one keeps, or zero.
    pub kept: u32,
}

/// The arguments of a method to which another build passes more than this one takes.
struct ForeignArguments {
    /// As a build writes them.
    written: Option<Rc<UnknownMembers>>,
    /// As a client does. It may spell what this build knows in ways of its own, so that is left out.
    called: Rc<UnknownMembers>,
}

impl ForeignArguments {
    fn of<'a>(
        mut unread: Vec<Vec<MemberOf<'a>>>,
        respelled: Vec<Vec<MemberOf<'a>>>,
        own: &[MemberOf<'_>],
        all: &[MemberOf<'_>],
    ) -> Option<Self> {
        let written = UnknownMembers::of(&unread, all, Place::Other);
        let count = |members: &[MemberOf<'_>], name: &str| members.iter().filter(|it| it.0 == name).count();
        for members in &mut unread {
            *members = members.iter().copied().filter(|(name, _)| count(members, name) > count(own, name)).collect();
        }
        unread.extend(respelled);
        Some(Self { written, called: UnknownMembers::of(&unread, all, Place::ClientsCall)? })
    }
}

/// Those of `theirs` that are among this build's `own` members, but for an alias. None if there are none.
fn with_further_aliases<'a>(theirs: &[MemberOf<'a>], own: &[MemberOf<'_>]) -> Option<Vec<MemberOf<'a>>> {
    let count = |members: &[MemberOf<'_>], name: &str, alias: &String| {
        members.iter().filter(|(other, all)| *other == name && all[name].names.aliases.contains(alias)).count()
    };
    let has_further = |&(name, all): &MemberOf<'_>| {
        all[name].names.aliases.iter().any(|alias| count(theirs, name, alias) > count(own, name, alias))
            && own.iter().any(|(other, _)| *other == name)
    };
    Some(Vec::from_iter(theirs.iter().copied().filter(has_further))).filter(|members| !members.is_empty())
}

fn result_defaults(kinds: &[Kind]) -> BTreeMap<[String; 3], Option<serde_json::Value>> {
    let mut all = BTreeMap::new();
    for (kind, (name, method)) in kinds.iter().flat_map(|kind| kind.methods.iter().map(move |it| (kind, it))) {
        for (member, default) in &method.result_defaults {
            let default = serde_json::from_str(default).ok();
            let agreed = all.entry([&kind.name, name, member].map(String::clone)).or_insert_with(|| default.clone());
            if *agreed != default {
                *agreed = None;
            }
        }
    }
    all
}

/// The ids under which a field has cells. A shared table has two.
fn ids_of(name: &str, field: &Field) -> impl Iterator<Item = FieldId> {
    let id = FieldId::of(name);
    std::iter::once(id).chain((field.shape == "shared").then(|| id.twin()))
}

fn has_shared_table(kind: &Kind) -> bool {
    kind.fields.values().any(|field| field.shape == "shared")
}

/// The name that the kind of a context has in a stored schema.
fn kind_of(context: &Path) -> &str {
    context.last().map_or(ROOT, |(kind, _)| kind)
}

impl Builds {
    /// The highest version to which any build may have upgraded this context.
    pub fn latest_version(&self, context: &Path) -> u32 {
        self.versions.get(kind_of(context)).copied().unwrap_or(1)
    }

    /// For the build `own`, in a cluster that remembers these kinds.
    pub fn new(own: &Build, remembered: &[Kind]) -> Self {
        Self::while_running(own, remembered, &BTreeSet::new(), &BTreeSet::new())
    }

    /// The same, given the digests of the kinds that the nodes which are up run, and of those among them that were deployed `later`.
    pub fn while_running(own: &Build, remembered: &[Kind], running: &BTreeSet<u64>, later: &BTreeSet<u64>) -> Self {
        let json = |kind: &Kind| serde_json::to_string(kind).expect("a schema is JSON").into();
        let unlisted = FindableKinds::unlisted(own, remembered);
        let live = Vec::from_iter(remembered.iter().filter(|kind| running.contains(&kind.digest())));
        let mut builds = Self {
            names_to_list: unlisted.to_list(&live),
            unlisted,
            is_other_running: live.iter().any(|kind| !own.kinds.contains(kind)),
            result_defaults: result_defaults(remembered),
            kinds: own.kinds.iter().chain(remembered).map(|kind| (kind.digest(), json(kind))).collect(),
            remembered: remembered.iter().map(Kind::digest).collect(),
            members: Arc::new(StoredMembers::of(own.kinds.iter().chain(remembered))),
            findable: FindableKinds::beyond(own, remembered).map(Rc::new),
            outdated: OutdatedRules::of(own, live.iter().copied().filter(|kind| later.contains(&kind.digest()))),
            visits: presences::foreign_visits(own, remembered),
            retiring: own
                .kinds
                .iter()
                .chain(live.iter().copied())
                .filter(|it| !it.retired.is_empty())
                .cloned()
                .collect(),
            events: Events::new(own, remembered),
            has_shared_tables: own.kinds.iter().chain(remembered).any(has_shared_table),
            root: own.kind(ROOT).map(OwnRoot::of).unwrap_or_default(),
            ..Self::default()
        };
        for kind in own.kinds.iter().chain(remembered) {
            let latest = builds.versions.entry(kind.name.clone()).or_default();
            *latest = kind.version.max(*latest);
        }
        for (name, keeping) in own.kinds.iter().chain(live).flat_map(|kind| &kind.feeds) {
            let most = builds.feeds.entry(name.clone()).or_insert(*keeping);
            *most = Keeping { ms: most.ms.max(keeping.ms), bytes: most.bytes.max(keeping.bytes) };
        }
        let (mut stored, mut known) = (Vec::new(), Vec::new());
        for kind in &own.kinds {
            let others = || remembered.iter().filter(|other| other.name == kind.name && *other != kind);
            for (old, field) in others().flat_map(|old| kind.converts.iter().map(move |field| (old, field))) {
                let key = (kind.name.clone(), FieldId::of(field).number(), old.version);
                builds.garbled.extend(kind.garbles_keys(old, field).then(|| key.clone()));
                *builds.read_unconverted.entry(key).or_insert(true) &= kind.reads_unconverted(old, field);
            }
            for (name, field) in &kind.fields {
                let unread = Vec::from_iter(others().filter_map(|other| kind.unread_in_field(other, name)));
                let same_version = others().filter(|other| other.version == kind.version);
                let kept = same_version.filter_map(|other| other.fields.get(name)?.kept).max();
                let all = Vec::from_iter(others().flat_map(|other| other.read_in_field(name)));
                let place = if kind.holds_structs(name) { Place::Struct } else { Place::Other };
                let unknown_members = UnknownMembers::beyond(&kind.read_in_field(name), &unread, &all, place);
                if unknown_members.is_some() || kept > field.kept {
                    let is_ahead_elsewhere = others()
                        .any(|other| kind.unread_in_field(other, name).is_some() && running.contains(&other.digest()));
                    for id in ids_of(name, field) {
                        let (kind, unknown_members) = (kind.name.clone(), unknown_members.clone());
                        builds.fields.push(ForeignField {
                            kind,
                            id,
                            unknown_members,
                            is_ahead_elsewhere,
                            kept: kept.unwrap_or(0),
                        });
                    }
                }
                stored.extend(unread);
                known.extend(kind.read_in_field(name));
            }
            // An alias counts only while its build runs, since nothing tells whether it has been added or given up.
            let live = Vec::from_iter(others().filter(|other| running.contains(&other.digest())));
            for name in kind.methods.keys() {
                let ahead = others().filter_map(|other| Some((kind.unread_in_method(other, name)?, other.digest())));
                let (unread, digests): (Vec<_>, Vec<_>) = ahead.unzip();
                builds.ahead.extend(digests);
                let all = Vec::from_iter(others().flat_map(|other| other.read_in_method(name)));
                let read = kind.read_in_method(name);
                let respelled =
                    live.iter().filter_map(|other| with_further_aliases(&other.read_in_method(name), &read));
                let foreign = ForeignArguments::of(unread, respelled.collect(), &read, &all);
                builds.arguments.extend(foreign.map(|it| ((kind.name.clone(), name.clone()), it)));
            }
        }
        let stored = UnknownMembers::beyond(&known, &stored, &[], Place::Answer);
        Self { respelling: stored.filter(|it| it.respelled().is_some()), ..builds }
    }

    /// Says whether no node has another build, or will have one when it returns.
    #[must_use]
    pub fn alone(self, is_alone: bool) -> Self {
        Self { is_alone, ..self }
    }

    #[inline]
    pub fn is_other_running(&self) -> bool {
        self.is_other_running
    }

    /// Whether the build that has returned this member from `method` would read it as the same if it were missing.
    pub fn is_default_in_result(&self, context: &Path, method: &str, gap: &Gap<'_>) -> bool {
        let default = self.result_defaults.get(&[kind_of(context), method, gap.name].map(str::to_owned));
        default.and_then(Option::as_ref).is_some_and(|default| unknown_members::is(gap.value, default))
    }

    #[inline]
    pub fn keeping(&self, feed: &str) -> Option<Keeping> {
        self.feeds.get(feed).copied()
    }

    /// The digests of the kinds whose builds may have left follow-ups with more than this one could have sent.
    pub fn kinds_ahead(&self) -> impl Iterator<Item = u64> {
        self.ahead.iter().copied()
    }

    #[inline(always)]
    pub fn has_foreign_fields(&self) -> bool {
        !self.fields.is_empty()
    }

    #[inline(always)]
    pub fn has_foreign_arguments(&self) -> bool {
        !self.arguments.is_empty()
    }

    #[inline]
    pub fn field(&self, context: &Path, id: FieldId) -> Option<&ForeignField> {
        self.fields.iter().find(|field| field.id == id && field.kind == kind_of(context))
    }

    /// The fields of a kind in which a running build has members that this one lacks.
    pub fn ahead_elsewhere(&self, kind: &str) -> impl Iterator<Item = (FieldId, &UnknownMembers)> {
        let fields = self.fields.iter().filter(move |field| field.kind == kind && field.is_ahead_elsewhere);
        fields.filter_map(|field| Some((field.id, &**field.unknown_members.as_ref()?)))
    }

    /// The fields of a kind that this build may [misread](UnknownMembers::misread), each with the keys that it would miss.
    pub fn respelled(&self, kind: &str) -> impl Iterator<Item = (FieldId, &BTreeSet<String>)> {
        let fields = self.fields.iter().filter(move |field| field.kind == kind);
        fields.filter_map(|field| Some((field.id, field.unknown_members.as_ref()?.respelled()?)))
    }

    #[inline]
    pub fn unknown_in_arguments(&self, context: &Path, method: &str) -> Option<&Rc<UnknownMembers>> {
        self.foreign_arguments(context, method)?.written.as_ref()
    }

    #[inline]
    pub fn unknown_in_clients_call(&self, context: &Path, event: &str) -> Option<&Rc<UnknownMembers>> {
        Some(&self.foreign_arguments(context, event)?.called)
    }

    #[inline]
    fn foreign_arguments(&self, context: &Path, method: &str) -> Option<&ForeignArguments> {
        if self.arguments.is_empty() { None } else { self.arguments.get(&(kind_of(context).into(), method.into())) }
    }

    pub fn unknown_in_task(&self, context: &Path, task: &str) -> Option<&Rc<UnknownMembers>> {
        self.unknown_in_arguments(context, &[task, TASK_FINISHED].concat())
    }

    #[inline]
    pub fn respelling(&self) -> Option<&Rc<UnknownMembers>> {
        self.respelling.as_ref()
    }

    /// One of these stored `arguments` that a build which runs has retired, and whose value it would drop or change.
    pub fn lost_argument(&self, context: &Path, method: &str, arguments: &Payload) -> Option<String> {
        if method == RETURNED {
            let Undelivered { to, event, args, .. } = arguments.to_value().ok()?;
            return self.lost_argument(&to, &event, &args);
        }
        let mut kinds = self.retiring.iter().filter(|kind| kind.name == kind_of(context));
        kinds.find_map(|kind| kind.lost_argument(method, arguments))
    }

    #[inline]
    pub fn findable(&self) -> Option<&Rc<FindableKinds>> {
        self.findable.as_ref()
    }

    pub fn reads_unconverted(&self, context: &Path, field: FieldId, version: u32) -> bool {
        self.read_unconverted.get(&(kind_of(context).into(), field.number(), version)) == Some(&true)
    }

    pub fn garbles_keys(&self, context: &Path, field: FieldId, version: u32) -> bool {
        self.garbled.contains(&(kind_of(context).into(), field.number(), version))
    }

    #[inline]
    pub fn visits(&self, kind: &str) -> Option<&Rc<ForeignVisits>> {
        self.visits.get(kind)
    }

    pub fn may_be_unlisted(&self, kind: &str) -> bool {
        self.unlisted.is_findable(kind)
    }

    #[inline]
    pub fn names_to_list(&self) -> Option<&Payload> {
        self.names_to_list.as_ref()
    }
}
