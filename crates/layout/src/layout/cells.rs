//! The one table of the kinds of cell in a context's own page. A new kind needs a row here, and nothing else to be stored, moved,
//! backed up and restored.

use loom_pages::Cells;
use loom_protocol::backup::Part;
use loom_protocol::is_name;

use crate::limits;

/// What backups and restores do with a kind of cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backup {
    /// Backups leave it out, and a restore rejects it.
    Never,
    /// Backups have it, and a restore loads it.
    Loaded,
    /// Backups have it, but a restore works it out anew from the cells that it loads.
    Derived,
}

/// What is true of all cells of one kind.
pub struct Rules {
    /// What their keys start with.
    pub prefix: &'static [u8],
    /// Whether the rest of a key has the right shape.
    is_name: fn(&[u8]) -> bool,
    pub backup: Backup,
    /// It has an entry in the index of timers, or in that of dead letters.
    pub is_indexed: bool,
    /// The sweep removes it in time, though nothing is written to its page.
    pub expires: bool,
    /// It is work that is still to be done, so that its page sleeps until a restore has ended.
    pub sleeps: bool,
}

const PLAIN: Rules =
    Rules { prefix: &[], is_name: any, backup: Backup::Loaded, is_indexed: false, expires: false, sleeps: false };

macro_rules! cell_kinds {
    ($($(#[$doc:meta])* $kind:ident $prefix:ident [$($byte:literal),+] $name:expr, $value:expr, $backup:ident $(, $flag:ident)*;)*) => {
        $($(#[$doc])* pub const $prefix: &[u8] = &[$($byte),+];)*

        /// What a cell of a context's [own page](super::OwnPage) is.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum CellKind {
            $($(#[$doc])* $kind,)*
            /// One of the application's fields, or anything else to which the engine gives no meaning.
            Field,
        }

        const RULES: &[Rules] = &[
            $(Rules { prefix: $prefix, is_name: $name, backup: Backup::$backup, $($flag: true,)* ..PLAIN },)*
            PLAIN,
        ];

        /// For each kind, whether a value can be read. The module that knows the records gives these names their meanings.
        macro_rules! value_checks {
            () => { &[$($value,)* any] };
        }
        pub(crate) use value_checks;

        impl CellKind {
            /// That of the first row with whose prefix the key starts.
            #[inline]
            pub fn of(key: &[u8]) -> Self {
                match key {
                    $([$($byte,)+ ..] => Self::$kind,)*
                    _ => Self::Field,
                }
            }
        }
    };
}

// The kind, the name and the bytes of its prefix, the rest of its key, its value, what backups do, and which other rules hold.
// The value of a cell that no backup and no parcel can bring need not be checked.
cell_kinds! {
    /// Holds the context's [identity](super::identity_of).
    Exists EXISTS [0, 1] nothing, |cell| cell.len() <= 8, Loaded;
    /// Followed by a child's `kind:name`.
    Child CHILD [0, 2] segment, any, Loaded;
    /// Followed by its name.
    Timer TIMER [0, 3] timer_name, holds::<Timer>, Loaded, is_indexed, sleeps;
    TimerCount TIMER_COUNT [0, 4] nothing, counter, Loaded;
    /// Only in a context that has changed owner.
    Journey JOURNEY [0, 0x10] nothing, holds::<Travels>, Loaded;
    /// Only in a context whose upgrade was due when it was restored: the `Replay` of that.
    RepeatedUpgrade REPEATED_UPGRADE [0, 0x28] nothing, holds::<Replay>, Loaded;
    Task TASK [0, 0x30] bytes::<16>, task, Loaded;
    TaskCount TASK_COUNT [0, 0x31] nothing, counter, Loaded;
    /// Followed by the digest of a caller: how many of the context's tasks its events have started.
    TaskShare TASK_SHARE [0, 0x32] any, counter, Loaded;
    /// Followed by the rest of a field's id: the second order of its entries.
    Order ORDER [0, 0x60] any, any, Loaded;

    /// Only in a backup: the stretches of time before [`EXPIRED_BEFORE`] from which calls really were forgotten.
    ExpiredStretches EXPIRED_STRETCHES [0x0e, 1] nothing, |cell| decode::<Vec<Range<u64>>>(cell).is_ok(), Loaded;
    /// Only in a backup: the floors that hold for all addresses of the shard.
    ShardFloors SHARD_FLOORS [0x0e, 2] nothing, any, Loaded;
    /// Only in a backup: the time before which the calls to the address are `expired`.
    ExpiredBefore EXPIRED_BEFORE [0x0e] nothing, |cell| decode::<u64>(cell).is_ok(), Loaded;
    /// Leads to a page of retry records.
    RecordPointer RECORD_POINTER [0x0f] any, any, Never, expires;
    /// Retry records of a client's calls.
    Client CLIENT [0x10] any, any, Loaded, expires;
    /// Retry records of a sender's follow-ups.
    Sender SENDER [0x11] any, any, Loaded, expires;
    Outputs OUTPUTS [0x13] nothing, any, Never;
    DelayedOutput DELAYED_OUTPUT [0x14] any, any, Never;
    /// Followed by the numbers of its queue and of itself.
    FollowUp FOLLOW_UP [0x15] bytes::<16>, holds::<Pending>, Loaded, is_indexed, sleeps;
    FollowUpCount FOLLOW_UP_COUNT [0x16] nothing, any, Derived;
    /// Where the last context to leave the address went, while no other has come.
    Forwarding FORWARDING [0x17] nothing, holds::<Forwarding>, Loaded, expires;
    /// While a restore is under way: timers and follow-ups here must wait, and forwarding addresses don't age.
    Dormant DORMANT [0x19] nothing, any, Never;
    /// While a restore is under way: the start of a long value, in numbered stretches.
    Staged STAGED [0x1a] any, any, Never;
    /// At the root of a restore that has not ended: its [`Progress`](loom_protocol::backup::Progress).
    Restoring RESTORING [0x1b] nothing, any, Never;
    /// Followed by the id of a restore that was resumed, at each of its addresses and owners: its latest run. It stays, since an
    /// earlier run may go on at any time.
    Resumed RESUMED [0x1c] bytes::<8>, any, Never;
    /// At `/`, followed by the root of a restored subtree: the [`Source`](loom_protocol::backup::Source) that it came from.
    RestoredFrom RESTORED_FROM [0x1d] any, any, Never;
    /// Only at an address that a backup has brought: the arrival that its [`INCARNATIONS`] had noted.
    RestoredArrival RESTORED_ARRIVAL [0x1f] nothing, holds::<Arrival>, Loaded;
    /// The count of this address's incarnations.
    Incarnations INCARNATIONS [0x20] nothing, any, Never;
    /// Followed by the number of a recent incarnation.
    End END [0x21] bytes::<8>, any, Never, expires;
    /// Followed by the id of a context that had left the address before the last to come.
    EarlierForwarding EARLIER_FORWARDINGS [0x40] bytes::<8>, holds::<Forwarding>, Loaded, expires;
    /// Followed by its number.
    DeadLetter DEAD_LETTER [0x41] bytes::<8>, holds::<StoredLetter>, Loaded;
    DeadLetterTally DEAD_LETTER_TALLY [0x42] nothing, tally, Derived, is_indexed;
    /// Followed by the digest of a caller: the bytes of the dead letters that its events have left.
    DeadLetterShare DEAD_LETTER_SHARE [0x43] bytes::<8>, any, Never;
    /// Followed by the number of a dead letter whose retry may do twice what was meant once, since its sender was restored in place.
    Doubt DOUBT [0x44] bytes::<8>, any, Loaded;
    /// Followed by a number that falls: when the address passed from one context to another. All but the newest expire.
    Succession SUCCESSION [0x48] bytes::<8>, holds::<Succession>, Loaded;
    /// When the address last ceased to stand for a context, or may have.
    ChangeOfHands CHANGE_OF_HANDS [0x49] nothing, holds::<ChangeOfHands>, Loaded;
    /// A task whose context was deleted.
    OrphanedTask ORPHANED_TASK [0x50] bytes::<16>, task, Loaded;
    /// The sum of the sizes of those.
    OrphanedTaskBytes ORPHANED_TASK_BYTES [0x51] nothing, any, Derived;
    /// Only at a root that was upgraded while it had no state: a digest of the state that this left.
    Pristine PRISTINE [0x6e] nothing, any, Never;
}

const _: () = assert!(EXPIRED_BEFORE[0] == Part::EXPIRY_KEY);

impl CellKind {
    #[inline]
    pub fn rules(self) -> &'static Rules {
        &RULES[self as usize]
    }
}

/// Those of the cell with this key.
#[inline]
pub fn rules_of(key: &[u8]) -> &'static Rules {
    CellKind::of(key).rules()
}

/// Whether an engine could have written this key.
pub fn is_sound_key(key: &[u8]) -> bool {
    let rules = rules_of(key);
    key.len() <= Cells::MAX_KEY && (rules.is_name)(&key[rules.prefix.len()..])
}

/// Whether a page has a cell that [expires](Rules::expires).
pub fn has_what_expires(cells: &Cells) -> bool {
    RULES.iter().any(|rules| rules.expires && cells.scan(rules.prefix).next().is_some())
}

fn any(_: &[u8]) -> bool {
    true
}

fn nothing(rest: &[u8]) -> bool {
    rest.is_empty()
}

fn bytes<const COUNT: usize>(rest: &[u8]) -> bool {
    rest.len() == COUNT
}

fn segment(rest: &[u8]) -> bool {
    let segment = str::from_utf8(rest).ok().and_then(|segment| segment.split_once(':'));
    segment.is_some_and(|(kind, name)| is_name(kind) && is_name(name))
}

fn timer_name(rest: &[u8]) -> bool {
    rest.len() <= limits::KEY_BYTES && str::from_utf8(rest).is_ok()
}

#[test]
fn no_row_hides_a_later_one_or_takes_the_key_of_a_field_or_a_lock() {
    for (row, rules) in RULES.iter().enumerate() {
        assert_eq!(CellKind::of(rules.prefix) as usize, row, "{:?}", rules.prefix);
    }
    let fields = (0x80..=0xff).map(|byte| vec![0, byte]);
    for key in fields.chain([super::EMIT_LOCK.into(), super::REVISION_LOCK.into()]) {
        assert_eq!(CellKind::of(&key), CellKind::Field);
    }
}
