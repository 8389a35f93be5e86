//! What a build stores, and whether it can take over what earlier builds have stored.
//!
//! A cluster remembers every [`Kind`] of every build that has joined it. Nodes, the `loom` command and the test kit all
//! ask [`Build::differences`], so they can't disagree.

mod equivalence;
mod feeds;
mod fields;
mod key_parts;
mod methods;
mod retired;
mod returns;
mod rules;
mod types;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub use self::feeds::{Keeping, Records};
pub use self::fields::{field_id, twin_id};
pub use self::key_parts::{read_key_part, write_key_part};
pub use self::methods::Method;
pub use self::retired::Sort;
pub use self::rules::{Rule, Rules};
pub use self::types::{Absence, Member, MemberOf, OtherNames, Special, Type};
use self::types::{Comparison, members_within};

/// Every context's event that only upgrades its state. It gives `{"upgraded":…}`, which is whether that was due.
pub const UPGRADE: &str = "loom.upgrade";
/// Stands for the root's kind, which is in no path and so may be renamed.
pub const ROOT: &str = "/";

/// The stored schema of one build.
///
/// ```
/// use loom_protocol::schema::{Build, Remembered};
///
/// fn may_be_rolled_out(build: &Build, cluster: &Remembered) -> bool {
///     build.differences(&cluster.kinds).is_empty()
/// }
/// ```
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Build {
    /// Sorted by name.
    pub kinds: Vec<Kind>,
}

/// What the contexts of one kind store, and what else about them a deploy can break.
///
/// ```
/// # fn example(build: loom_protocol::schema::Build) {
/// for kind in &build.kinds {
///     println!("Version {} of {} has {} fields.", kind.version, kind.name, kind.fields.len());
/// }
/// # }
/// ```
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Kind {
    /// The kind, or [`ROOT`].
    pub name: String,
    /// The version of their state.
    pub version: u32,
    /// Whether their names are unique.
    pub unique: bool,
    /// The fields that hold data.
    pub fields: BTreeMap<String, Field>,
    /// The kinds of their children, which are stored by kind whatever their field is called.
    pub owns: BTreeSet<String>,
    /// The fields, members (as `field.member`), kinds of children, feeds, and arguments (as `method.argument`) that the author has given up.
    /// Each may begin with its [`Sort`].
    pub retired: BTreeSet<String>,
    /// What each [`Type::Named`] stands for.
    pub types: BTreeMap<String, Type>,
    // Earlier releases recorded none of the rest. Their records must be written again just as they were read.
    /// Whether the directory of names lists them.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub findable: bool,
    /// The methods whose arguments may be stored, in a timer, a follow-up or a task.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub methods: BTreeMap<String, Method>,
    /// Who sees each field in a mirror.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub audiences: BTreeMap<String, Audience>,
    /// Whether a `#[groups]` field says who sees them in their owner's view.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub grouped: bool,
    /// Whether a `#[viewers]` field says who sees their fields, in their owner's view too.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_viewers: bool,
    /// Whether its types say which of them are [`Special`].
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_exact: bool,
    /// The fields that their upgrade takes out or rewrites.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub converts: BTreeSet<String>,
    /// Whether the directory of names lists all of them, though their names are not unique. Earlier releases left restored ones out.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub lists_all: bool,
    /// The feeds to which they add.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub feeds: BTreeMap<String, Keeping>,
    /// What they add to each of those.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub records: BTreeMap<String, Records>,
    /// Their access rules.
    #[serde(skip_serializing_if = "Rules::is_empty")]
    pub rules: Rules,
}

/// Who sees a field, of those who see its context.
///
/// ```
/// use loom_protocol::schema::Audience;
///
/// assert!(Audience::Everybody.includes(Audience::Target));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Audience {
    /// It is not marked as visible.
    Nobody,
    /// The subject that has the context's name.
    Target,
    /// Those who share a group with an entry.
    Groups,
    /// All of them. If the context has viewers, an owner's view shows the field only to those.
    Everybody,
    /// All of them, though the context has viewers.
    All,
}

impl Audience {
    /// Whether all of `other` are among these, as far as the marks can tell.
    pub fn includes(self, other: Self) -> bool {
        self == other || self == Self::All || (self == Self::Everybody && other != Self::All) || other == Self::Nobody
    }
}

/// A field that holds data.
///
/// ```
/// # fn example(kind: loom_protocol::schema::Kind) {
/// for (name, field) in &kind.fields {
///     println!("{name} is a {} of {}.", field.shape, field.value);
/// }
/// # }
/// ```
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field {
    /// Such as `value`, `map` or `counter`. Each lays out its cells in its own way.
    pub shape: String,
    /// The type of its keys, if it has any.
    pub key: Option<Type>,
    /// The type of its values.
    pub value: Type,
    /// How many entries it keeps, if it drops the oldest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept: Option<u32>,
}

/// Tells stored schemas apart. Builds that differ only in the bodies of their functions have the same.
///
/// ```
/// use loom_protocol::schema::{Build, SchemaId};
///
/// let id: SchemaId = Build::default().id();
/// assert_eq!(id.to_string().parse().ok(), Some(id));
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct SchemaId(pub u64);

/// A way in which a build would lose or misread what is stored.
///
/// ```
/// # use loom_protocol::schema::{Build, Remembered};
/// # fn example(build: Build, cluster: Remembered) {
/// for difference in build.differences(&cluster.kinds) {
///     println!("{}: {}", difference.change, difference.remedy);
/// }
/// # }
/// ```
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Difference {
    /// What has changed.
    pub change: String,
    /// What the author can do about it.
    pub remedy: String,
}

/// The answer to `GET /v1/stored-schema`.
///
/// ```
/// use loom_protocol::schema::{Build, Remembered};
///
/// fn is_running_everywhere(build: &Build, cluster: &Remembered) -> bool {
///     cluster.running.values().all(|id| *id == build.id())
/// }
/// ```
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remembered {
    /// The kinds of all the builds that have joined the cluster, or whose state was restored into it.
    pub kinds: Vec<Kind>,
    /// The schema of each node that is up and has joined, by its name.
    pub running: BTreeMap<String, SchemaId>,
    /// That of the node which answers.
    pub build: Build,
}

impl Build {
    /// The id of this schema.
    pub fn id(&self) -> SchemaId {
        SchemaId(digest(self))
    }

    /// The kind with this name.
    pub fn kind(&self, name: &str) -> Option<&Kind> {
        self.kinds.iter().find(|kind| kind.name == name)
    }

    /// What keeps this build from taking over state that may have been stored as any of `earlier`.
    pub fn differences<'a>(&self, earlier: impl IntoIterator<Item = &'a Kind>) -> Vec<Difference> {
        let (earlier, mut differences) = (Vec::from_iter(earlier), BTreeSet::new());
        differences.extend(self.ambiguous_names(&earlier));
        for &old in &earlier {
            differences.extend(self.changed_feeds(old));
            // A kind that is gone shows at its owner, or at that one's.
            if let Some(new) = self.kind(&old.name).filter(|new| *new != old) {
                differences.extend(new.differences(old));
                differences.extend(new.reinterpreted_fields(old, &earlier));
                differences.extend(new.changed_arguments(old, &earlier));
                differences.extend(new.changed_homes(old, &earlier));
                // A deploy that is turned back takes up its own fields again, and so do the builds that go on from there.
                if !earlier.iter().any(|other| new.goes_on_from(other)) {
                    differences.extend(new.inherited_cells(old, &earlier));
                }
            }
        }
        differences.into_iter().collect()
    }

    /// What its author should know, though it keeps no build out: the fields that this build shows to more viewers than
    /// `present` does, and the homes that have no effect because of `earlier`.
    pub fn notes(&self, present: &Self, earlier: &[Kind]) -> Vec<String> {
        let mut notes = Vec::new();
        for new in &self.kinds {
            notes.extend(present.kind(&new.name).into_iter().flat_map(|old| new.revelations(old)));
            notes.extend(new.idle_homes(earlier));
        }
        notes
    }
}

fn digest(schema: &impl Serialize) -> u64 {
    let digest = Sha256::digest(serde_json::to_vec(schema).expect("a schema is JSON"));
    u64::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
}

impl Kind {
    /// Tells it from every other, of this name too.
    pub fn digest(&self) -> u64 {
        digest(self)
    }

    /// Calls `visit` for each argument and each member of a struct, with its name. The order depends only on the types' forms.
    pub fn each_member(&mut self, mut visit: impl FnMut(&str, &mut Member)) {
        self.each_type(|part| {
            if let Type::Struct(members) = part {
                members.iter_mut().for_each(|(name, member)| visit(name, member));
            }
        });
    }

    /// Calls `visit` for each type that is spelled out in it, and then for those within that.
    pub fn each_type(&mut self, mut visit: impl FnMut(&mut Type)) {
        let fields = self.fields.values_mut().map(|field| &mut field.value);
        let arguments = self.methods.values_mut().map(|method| &mut method.arguments);
        fields.chain(arguments).chain(self.types.values_mut()).for_each(|top| top.each_part(&mut visit));
    }

    /// If a build with `other` may store something in `field` that a build with this kind does not read whole, all the members
    /// of structs that it may store there. Another version counts only for a shared table, which is read outside its context.
    pub fn unread_in_field<'a>(&self, other: &'a Self, field: &str) -> Option<Vec<MemberOf<'a>>> {
        let (own, theirs) = (self.fields.get(field)?, other.fields.get(field)?);
        let is_read = || own.takes_over(theirs, field, &mut Comparison::new(self, other)).is_ok();
        let is_met = self.version == other.version || (self.version < other.version && own.shape == "shared");
        (is_met && !is_read()).then(|| members_within(&theirs.value, &other.types))
    }

    /// The members of all the structs that `field` may hold.
    pub fn read_in_field(&self, field: &str) -> Vec<MemberOf<'_>> {
        self.fields.get(field).map_or_else(Vec::new, |field| members_within(&field.value, &self.types))
    }

    /// Whether the values of `field` are structs, and not enums, options or collections.
    pub fn holds_structs(&self, field: &str) -> bool {
        self.fields.get(field).is_some_and(|field| field.value.is_struct(&self.types))
    }

    fn title(&self) -> String {
        if self.name == ROOT { "the root".to_owned() } else { format!("`{}`", self.name) }
    }

    fn revelations(&self, old: &Self) -> Vec<String> {
        let (kind, mut revelations) = (self.title(), Vec::new());
        for (name, is) in &self.audiences {
            match old.audiences.get(name) {
                Some(Audience::Nobody) if *is != Audience::Nobody => {
                    revelations.push(format!("in {kind}, `{name}` has become visible, with all that it holds already"));
                }
                Some(Audience::Everybody) if !old.has_viewers => {}
                Some(was) if !was.includes(*is) => {
                    revelations.push(format!("in {kind}, `{name}` has become visible to others than before"));
                }
                _ => {}
            }
        }
        if old.grouped && !self.grouped {
            revelations
                .push(format!("{kind} has lost its `#[groups]`, and is visible to all who see its owner's field"));
        }
        if old.has_viewers && !self.has_viewers {
            revelations.push(format!("{kind} has lost its `#[viewers]`, and its fields are visible to all who see it"));
        }
        revelations
    }

    fn differences(&self, old: &Self) -> Vec<Difference> {
        let kind = self.title();
        let mut differences = Vec::new();
        let mut add = |change, remedy| differences.push(Difference { change, remedy });
        for child in old.owns.iter().filter(|child| !self.owns.contains(*child) && !self.retires(Sort::Kind, child)) {
            add(
                format!("{kind} no longer has its children of kind `{child}`"),
                format!(
                    "If their type was renamed, keep `kind = \"{child}\"` on it. To abandon them, declare \
                     `retired = [\"{child}\"]` on their owner."
                ),
            );
        }
        if self.unique && !old.unique {
            add(
                format!("{kind} has become `unique`, but contexts that exist may share names"),
                "Declare a new kind that is unique from the start, and move the state there.".to_owned(),
            );
        }
        if self.version < old.version {
            add(
                format!("{kind} has version {}, but its state may have version {}", self.version, old.version),
                format!("Deploy a build with version {} or later. No upgrade is ever undone.", old.version),
            );
        }
        if self.version >= old.version {
            differences.extend(self.changed_fields(old));
        }
        differences
    }
}

/// The differences as a list, for people.
pub fn explain(differences: &[Difference]) -> String {
    let items = differences.iter().map(|Difference { change, remedy }| format!("  - {change}.\n    {remedy}"));
    items.collect::<Vec<_>>().join("\n")
}

impl fmt::Display for SchemaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for SchemaId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

impl From<SchemaId> for String {
    fn from(id: SchemaId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for SchemaId {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}
