//! Loads a backup, once it is known to be whole, and the cluster has found nothing against any part of it.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use indicatif::{HumanCount, ProgressBar};
use loom_client::{Client, Encoding, Error, Operator, Path, Session};
use loom_engine::Surroundings;
use loom_protocol::backup::{
    self, Check, Enlist, EnlistStep, Import, Part, Premises, Progress, Restore, Source, Stage, Step, Sweep, Swept,
    Unfinished, Vet, Vetted,
};
use loom_protocol::schema::{Build, Kind, Remembered};
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::clocks::{self, CLOCKS_DIFFER_MS};
use super::consent::{Consent, MustAsk};
use super::file::Header;
use super::kinship::{Kinship, has_come_through, heritage};
use super::owners::Linker;
use super::selection::{self, Selection};
use super::series::parse_time;
use super::side_by_side::{After, send_all};
use super::spreading::{self, Room};
use super::{bans, call, doubles, fit, founding, homes, issuers, mixing, old_nodes, once_settled, owners, summary};
use crate::connection::Connection;
use crate::screen::Screen;

/// That of the first release's backups.
const FIRST_LAYOUT: u32 = 1;
const WAKES_PER_EVENT: usize = 128;
const NAMES_AT_ONCE: usize = 256;
const UNRECORDED: &str = "What clients' events have paid out of the subtree since the backup is doubled, and what they have paid in \
                          is lost. No disk records those events.";
const UNKNOWN_ORIGIN: &str = "Neither the file nor this cluster can tell whether the subtree has been in this cluster before. If it has not, add \
                              --never-here. Otherwise this is a restore in place. ";

#[derive(Args)]
pub(crate) struct RestoreArgs {
    /// A file that `loom backup` wrote, - for standard input, or the directory or S3 address of `backup --to`
    file: PathBuf,
    /// Of a directory's backups, take the last that is no later than this time in UTC [default: the newest]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<SystemTime>,
    /// Restore only this subtree of what the file holds
    #[arg(long)]
    context: Option<Path>,
    /// Only check that the file is whole, and tell what it holds. Needs no cluster
    #[arg(long)]
    check: bool,
    /// Restore it even though the application has another name than it had then
    #[arg(long)]
    renamed: bool,
    /// Restore it even though the cluster's build would lose or misread some of its state
    #[arg(long)]
    force_schema: bool,
    /// Finish an interrupted restore of this backup. If the command that began it still runs, that fails
    #[arg(long)]
    resume: bool,
    /// Don't ask before restoring a subtree that may not fit the world around it
    #[arg(long, short)]
    yes: bool,
    /// Agree only that a restore in place doubles or loses what clients' events have paid across the subtree's border
    #[arg(long, env = "LOOM_RESTORE_IN_PLACE", value_parser = clap::builder::BoolishValueParser::new())]
    in_place: bool,
    /// Say that the subtree has never been in this cluster, in its original or in a fork, where Loom can't tell
    #[arg(long)]
    never_here: bool,
    /// The time in UTC since which nothing that the backup holds has run in any cluster. Work that was due later is no repeat
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    stopped_at: Option<SystemTime>,
    /// Restore a whole world although the cluster that it is from still runs, as for testing
    #[arg(long, env = "LOOM_RESTORE_AS_COPY", value_parser = clap::builder::BoolishValueParser::new())]
    as_copy: bool,
    /// If the restore founds the cluster: how many machines may be lost at once
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=2))]
    tolerate: u8,
}

pub(crate) async fn restore(args: RestoreArgs, cluster: &Connection, screen: Screen) -> Result<()> {
    let name = args.file.display();
    let wanted = |part: &Part| args.context.as_ref().is_none_or(|root| Surroundings::needs(root, part));
    let file = selection::open(&args.file, args.at, wanted).await.with_context(|| format!("can't read {name}"))?;
    let size = Some(file.metadata()?.len());
    let progress =
        |doing| screen.progress(size, "{msg} {wide_bar} {bytes}/{total_bytes} ({eta} left)").with_message(doing);
    let selection = Selection::verify(file, args.context.clone(), &progress("Checking"));
    let selection = selection.with_context(|| format!("{name} can't be restored"))?;
    let Selection { header, totals, .. } = &selection;

    let (consent, mut resume, mut advice) = (Consent::new(screen, args.yes), args.resume, String::new());
    if !args.check {
        // An answer may take any time, so all is looked at again after it.
        advice = loop {
            match load(&args, resume, &selection, cluster, &consent, progress).await {
                Ok(advice) => break advice,
                Err(error) => consent.ask(error.downcast::<MustAsk>()?.0)?,
            }
            resume = false;
        };
    }
    screen.show(&summary(header, totals), |_| {
        // Given to --at, a shorter time would choose the backup before this one.
        let taken = crate::dates::to_the_ms(header.taken());
        let opening = if args.check { format!("{name} is whole. It holds") } else { "Restored".into() };
        format!(
            "{opening} {} with {} contexts{}, as of {taken}.{advice}",
            header.contents(),
            HumanCount(totals.contexts),
            bans::mention(&selection.bans)
        )
    })
}

/// Returns advice for the operator.
async fn load(
    args: &RestoreArgs,
    resume: bool,
    selection: &Selection,
    cluster: &Connection,
    consent: &Consent,
    progress: impl Fn(&'static str) -> ProgressBar,
) -> Result<String> {
    let (Selection { header, kinds, .. }, operator) = (selection, &cluster.operator()?);
    let mut advice = String::new();
    let schema: Value = operator.get("schema", &[]).await?;
    let (was, is) = (&header.application, schema["title"].as_str().unwrap_or_default());
    ensure!(
        args.renamed || was == is || was.is_empty(),
        "the backup is of `{was}`, and the cluster runs `{is}`; if they are one, add --renamed"
    );
    issuers::vet(operator, &header.issuers).await?;
    let stopped_at = args.stopped_at.map(|time| clocks::end_of_history(header, time)).transpose()?;
    consent.ask(Vec::from_iter(args.stopped_at.and_then(|time| clocks::old_disk(header, time))))?;
    let is_whole_world = header.extent().has_every_context();
    let check_build = |build: &Build| if args.force_schema { Ok(()) } else { fit::check(build, selection) };
    if is_whole_world {
        if !args.as_copy && !Kinship::of(operator).await?.has_taken(header) {
            old_nodes::check_stopped(header.cluster.as_deref(), &header.nodes).await?;
            consent.ask(Vec::from_iter(old_nodes::unasked(header).filter(|_| stopped_at.is_none() && !args.resume)))?;
        }
        bans::vet(operator, &selection.bans).await?;
        founding::found(operator, args.tolerate, check_build).await?;
    }
    let remembered: Remembered = operator.get("stored-schema", &[]).await?;
    let build = &remembered.build;
    check_build(build)?;
    let client = cluster.client(Encoding::Binary).await?;
    let session = client.session();
    let kinship = Kinship::of(operator).await?;
    // A cluster's own backup only undoes a deletion.
    let (is_own, is_copy) = (kinship.shares_history_with(header), !kinship.has_taken(header));
    let source = Source { extent: header.extent(), cluster: header.cluster.clone(), stamp: header.stamp };
    let mut earlier = mixing::overlapping(&session, &header.root).await?;
    earlier.retain(|other| !resume || *other != source);
    ensure!(
        stopped_at.is_none_or(|time| time <= client.time() + CLOCKS_DIFFER_MS),
        "by this cluster's clocks, --stopped-at is in the future; give the time in UTC, or set the clocks right"
    );
    let lineage = call(&session, &Path::root(), backup::LINEAGE, &()).await?;
    let by_lineage = kinship.has_had_contexts_of(header, &lineage);
    let has_been_here = !header.root.is_root() && (is_own || !earlier.is_empty() || by_lineage == Some(true));
    ensure!(
        !(has_been_here && args.never_here),
        "--never-here is refused: this cluster has had the subtree, or some of the backup's cluster has come from this one"
    );
    let is_in_place = has_been_here || (!header.root.is_root() && by_lineage.is_none() && !args.never_here);
    if resume && is_whole_world && founding::only_awaits_opening(operator, &session, &source).await? {
        return Ok(format!("\n{}", founding::open(operator).await?));
    }
    let Progress { restore, stage, is_in_place: was_in_place, premises, .. } =
        where_to_begin(operator, &session, header, resume, is_in_place).await?;
    let resumes = stage > Stage::Checking;
    // The note of an earlier release does not say, and its claim has replaced the source that would.
    let may_be_in_place = resume && premises.is_none() && !header.root.is_root() && !args.never_here;
    // For the same reason only the note knows whether the first run was sure.
    let was_sure = premises.as_ref().is_some_and(|it| it.has_been_here.unwrap_or(was_in_place));
    let has_been_here = has_been_here || was_sure;
    let (is_in_place, mut premises) = (was_in_place || is_in_place || may_be_in_place, premises.unwrap_or_default());
    premises.has_been_here = Some(has_been_here);
    // Against a rescue's stamp this proves nothing, so the claim asks.
    let is_no_older = |other: &Source| other.cluster == header.cluster && other.stamp >= header.stamp;
    let is_past = earlier.iter().any(is_no_older) || has_come_through(&lineage, header);
    premises.has_had_bans |= !is_copy || (!is_whole_world && is_past);
    if !resumes {
        premises.owners = owners::survey(&session, &header.root, &build.kinds).await?;
    }
    let bans = if premises.has_had_bans { &[][..] } else { &selection.bans };
    bans::vet(operator, bans).await?;
    let loader = Loader {
        client,
        session,
        selection,
        header,
        restore,
        resumes,
        is_in_place,
        has_been_here,
        is_copy,
        stopped_at,
        premises,
    };
    let findings = loader.vet(build, &[&remembered.kinds[..], kinds].concat(), progress("Vetting")).await?;
    if stage <= Stage::Naming {
        if is_in_place && !args.in_place && !resumes {
            let doubt = if has_been_here { "" } else { UNKNOWN_ORIGIN };
            consent.ask(vec![format!("{doubt}{UNRECORDED} --in-place agrees to that alone.")])?;
        }
        let replaced = earlier.into_iter().find(|other| is_in_place && other.extent.root == header.root);
        let claim = async || {
            let mut harms = owners::missed_upgrades(selection, &remembered);
            harms.extend(clocks::slow_nodes(loader.client.time()).filter(|_| stopped_at.is_none()));
            harms.extend(owners::missing_tables(&loader.session, header, build).await?);
            if is_in_place {
                harms.extend(doubles::find(&loader.client, cluster, selection, build).await?);
            }
            if !is_own {
                harms.extend(mixing::claim(&loader.session, &source, replaced.clone()).await?);
            }
            consent.require(harms)?;
            // Such a restore can be resumed only if no caller has been let in.
            if header.extent().is_whole() {
                founding::close(operator, &loader.session, &loader.restore).await?;
            }
            owners::upgrade(&loader.session, &header.root, &build.kinds).await
        };
        loader.begin(&findings, claim, replaced.clone()).await?;
    }
    if is_in_place {
        advice = format!(
            "\nWhat it may have sent to the rest of the world already is held: see `loom dead-letters --from {}`.\n{UNRECORDED}",
            header.root
        );
    }
    let mut kinds = kinds.clone();
    // The first release recorded no homes.
    let hides_homes = header.layout == FIRST_LAYOUT || loom_protocol::schema::Kind::may_have_rewritten_homes(&kinds);
    let hides_records = (!is_whole_world && homes::yield_to(&remembered, &mut kinds)) || hides_homes;
    let load = async {
        if is_whole_world {
            founding::close(operator, &loader.session, &loader.restore).await?;
        }
        if is_copy {
            call::<IgnoredAny>(&loader.session, &Path::root(), backup::INHERIT, &heritage(header)).await?;
        }
        issuers::restore(operator, &header.issuers).await?;
        bans::restore(operator, bans).await?;
        operator.post::<Value>("stored-schema", &json!({ "kinds": kinds })).await?;
        if is_in_place && !was_in_place {
            loader.mark_loaded(&findings).await?;
        }
        if is_in_place && (stage <= Stage::Loading || !was_in_place) {
            loader.sweep(Some(loader.import_event())).await?;
        }
        if is_whole_world && stage <= Stage::Loading {
            loader.spread_world(operator, progress("Placing")).await?;
        }
        let agreed = RefCell::new(loader.premises.owners.clone());
        let linker = Linker { session: &loader.session, selection, build, consent, agreed };
        loader.load(findings, &linker, stage.max(Stage::Loading), hides_records, progress("Restoring")).await
    };
    let is_there = load.await.context("the restore stopped halfway, so run it again with --resume")?;
    ensure!(
        is_there,
        "{} has been deleted or moved since it was loaded; to load it anew, run this without --resume",
        header.root
    );
    if is_whole_world {
        advice = format!("\n{}", founding::open(operator).await?);
    }
    Ok(advice)
}

async fn where_to_begin(
    operator: &Operator,
    session: &Session,
    header: &Header,
    resumes: bool,
    is_in_place: bool,
) -> Result<Progress> {
    let (root, backup, extent) = (&header.root, header.stamp.to_string(), header.extent());
    let restore = Restore { id: RandomState::new().hash_one(header.at), run: 0, extent };
    let anew = Progress { backup, restore, stage: Stage::Checking, is_in_place, premises: None };
    let Some(earlier) = call::<Option<Progress>>(session, root, backup::PROGRESS, &()).await? else {
        ensure!(!resumes, "no restore of {root} is unfinished; run it without --resume");
        return Ok(anew);
    };
    check_resumable(operator, &earlier).await?;
    ensure!(
        earlier.backup == anew.backup && earlier.restore.extent == anew.restore.extent,
        "the restore of another backup of {root}, with the stamp {}, is unfinished; finish that one with --resume",
        earlier.backup
    );
    ensure!(resumes, "a restore of this backup is unfinished; if its command has stopped, add --resume");
    let resumed: Progress = call(session, root, backup::RESUME, &()).await?;
    ensure!(resumed.restore.id == earlier.restore.id, "another restore of {root} has begun meanwhile");
    check_resumable(operator, &resumed).await?;
    if resumed.stage > Stage::Checking {
        return Ok(resumed);
    }
    // A world that has a source and no note would pass for one that is loaded.
    if anew.restore.extent.has_every_context() {
        mixing::release(session, root, None).await?;
    }
    // Its addresses and names may be those of a restore that overlaps it, so it has no right to touch them.
    call::<IgnoredAny>(session, root, backup::NOTE, &Step::Of { by: resumed.restore, args: None::<Progress> }).await?;
    // It may have made its claim, which hides the source that it has replaced.
    Ok(Progress { is_in_place: is_in_place || resumed.is_in_place, premises: resumed.premises, ..anew })
}

/// An earlier build left a whole world's contexts open to calls, whose effects a second import would overwrite.
async fn check_resumable(operator: &Operator, earlier: &Progress) -> Result<()> {
    ensure!(
        earlier.stage == Stage::Checking || !earlier.restore.extent.is_whole() || founding::is_closed(operator).await?,
        "a restore of the whole world is unfinished, and callers have been let in; if its command has stopped, start again in a new cluster"
    );
    Ok(())
}

/// Takes a verified file to a cluster.
struct Loader<'a> {
    client: Client,
    session: Session,
    selection: &'a Selection,
    header: &'a Header,
    restore: Restore,
    /// Whether an earlier run has begun this restore.
    resumes: bool,
    /// See [`Progress::is_in_place`].
    is_in_place: bool,
    /// Whether that is known, and not only possible.
    has_been_here: bool,
    /// Whether the backup is another cluster's.
    is_copy: bool,
    /// See [`Import::stopped_at`].
    stopped_at: Option<u64>,
    premises: Premises,
}

#[derive(Default)]
struct Findings {
    /// The contexts whose unique names must be taken, since the backup lacks the directory of names.
    unique: Vec<Path>,
    /// The owners with unique names that exist already. One that leaves meanwhile must not be created again.
    present: Vec<Path>,
    /// The other findable contexts and owners, which must be listed for the same reason.
    findable: Vec<Path>,
    /// See [`Vetted::forwarding`].
    forwarding: BTreeSet<Path>,
    /// The addresses beneath the root, chunk by chunk.
    within: Vec<Vec<Path>>,
    /// All the contexts of a subtree.
    contexts: Vec<Path>,
}

impl Loader<'_> {
    fn import_of(&self, parts: Vec<Part>) -> Import {
        Import {
            stamp: self.header.stamp,
            at: Some(self.header.at),
            stopped_at: self.stopped_at.or_else(|| clocks::later_present(self.header, self.client.time())),
            parts,
            restore: self.restore.clone(),
        }
    }

    fn import_event(&self) -> &'static str {
        match (self.is_in_place, self.is_copy) {
            (false, _) => backup::IMPORT,
            (true, false) => backup::IMPORT_IN_PLACE,
            (true, true) => backup::IMPORT_COPY_IN_PLACE,
        }
    }

    async fn import(&self, session: &Session, parts: Vec<Part>) -> Result<Vec<usize>> {
        let import = self.import_of(parts);
        call(session, &import.parts[0].context, self.import_event(), &import).await
    }

    /// Closes the addresses of all contexts before any is loaded, so that none seems missing. The root's keeps its owner out.
    async fn close(&self, contexts: Vec<Path>) -> Result<()> {
        let awaited = |context| Part { context, exists: true, sleeps: true, cells: Vec::new().into() };
        let close = async |session: &Session, paths: Vec<Path>| {
            self.import(session, paths.into_iter().map(awaited).collect()).await
        };
        let (root, rest): (Vec<_>, Vec<_>) = contexts.into_iter().partition(|path| *path == self.header.root);
        self.send_paths(root.chunks(1), &close).await?;
        self.send_paths(rest.chunks(WAKES_PER_EVENT), &close).await
    }

    async fn spread_world(&self, operator: &Operator, bar: ProgressBar) -> Result<()> {
        let Some(room) = Room::for_world(operator, self.selection.totals.bytes).await? else { return Ok(()) };
        let moves = room.plan(self.selection.chunks(false, &bar)?)?;
        self.close(moves.iter().map(|(path, _)| path.clone()).collect()).await?;
        spreading::carry_out(operator, &moves).await
    }

    /// Visits all addresses of the subtree, also those that the backup lacks. See [`Sweep::marks_as`].
    async fn sweep(&self, marks_as: Option<&str>) -> Result<()> {
        let mut sweep = Sweep { import: self.import_of(Vec::new()), marks_as: marks_as.map(Into::into), after: None };
        let (mut tops, mut known) = (vec![self.header.root.clone()], BTreeSet::new());
        while let Some(top) = tops.last() {
            let Swept { next, elsewhere } =
                once_settled(async || call(&self.session, top, backup::SWEEP, &sweep).await).await?;
            tops.pop_if(|_| next.is_none());
            sweep.after = next;
            // A move between two events may have taken any of them away, or brought it here.
            tops.splice(..0, elsewhere.into_iter().filter(|path| known.insert(path.clone())));
        }
        Ok(())
    }

    async fn mark_loaded(&self, findings: &Findings) -> Result<()> {
        let mark = async |session: &Session, paths: Vec<Path>| {
            let import = self.import_of(paths.into_iter().map(empty_part).collect());
            call(session, &import.parts[0].context, backup::MARK_IN_PLACE, &import).await
        };
        let addresses = BTreeSet::from_iter(findings.within.iter().flatten().chain([&self.header.root]));
        self.send_paths(addresses.into_iter().map(std::slice::from_ref), mark).await
    }

    /// Has `send` take the chunks side by side. The first goes alone, since it has the root, and a path's parts keep their order.
    async fn send_chunks(
        &self,
        chunks: impl Iterator<Item = Result<Vec<Part>>>,
        send: impl AsyncFn(&Session, Vec<Part>) -> Result<Vec<usize>>,
    ) -> Result<()> {
        let batches =
            chunks.filter(|parts| !parts.as_ref().is_ok_and(Vec::is_empty)).enumerate().map(|(place, parts)| {
                let parts = parts?;
                // Expired dates are told to other shards, by an event that would conflict with the others.
                let after = match place == 0 || parts.iter().any(Part::is_expiry) {
                    true => After::All,
                    false => After::Those(parts.iter().map(|part| part.context.clone()).collect()),
                };
                Ok((parts, after))
            });
        let send = async |session: &Session, parts| spread(parts, async |parts| send(session, parts).await).await;
        send_all(&self.client, batches, send).await
    }

    fn step<T>(&self, args: T) -> Step<T> {
        Step::Of { by: self.restore.clone(), args }
    }

    fn owners(&self) -> impl Iterator<Item = Path> {
        owners::of(&self.header.root)
    }

    /// Notes the stage that is about to begin, or the end.
    async fn note(&self, stage: Option<Stage>) -> Result<()> {
        let backup = self.header.stamp.to_string();
        let progress = stage.map(|stage| Progress {
            backup,
            restore: self.restore.clone(),
            stage,
            is_in_place: self.is_in_place,
            premises: Some(self.premises.clone()),
        });
        call::<IgnoredAny>(&self.session, &self.header.root, backup::NOTE, &self.step(progress)).await.map(drop)
    }

    /// Changes nothing, unless it resumes.
    async fn vet(&self, build: &Build, all_kinds: &[Kind], bar: ProgressBar) -> Result<Findings> {
        let (session, extent) = (&self.session, &self.restore.extent);
        let check = Check::Extent { layout: loom_engine::BACKUP_LAYOUT, extent: extent.clone() };
        if self.resumes {
            for owner in self.owners() {
                call::<IgnoredAny>(session, &owner, backup::SUPERSEDE, &self.restore).await?;
            }
        } else {
            once_settled(async || call::<IgnoredAny>(session, &extent.root, backup::CHECK, &check).await).await?;
        }

        let needs_name = |path: &Path| {
            !extent.is_whole() && path.last().and_then(|(kind, _)| build.kind(kind)).is_some_and(|kind| kind.unique)
        };
        // Once any build has made a kind findable, all keep it listed.
        let findable =
            BTreeSet::from_iter(all_kinds.iter().filter(|kind| kind.findable).map(|kind| kind.name.as_str()));
        let needs_listing = |path: &Path| {
            !extent.is_whole() && !needs_name(path) && path.last().is_some_and(|(kind, _)| findable.contains(kind))
        };
        let mut findings = Findings::default();
        let chunks = self.selection.chunks(self.has_been_here, &bar)?.inspect(|parts| {
            let parts = parts.iter().flatten();
            let contexts = parts.clone().filter(|part| part.exists).map(|part| &part.context);
            findings.findable.extend(contexts.clone().filter(|path| needs_listing(path)).cloned());
            findings.contexts.extend(contexts.clone().filter(|_| !extent.root.is_root()).cloned());
            findings.unique.extend(contexts.filter(|path| needs_name(path)).cloned());
            let addresses = parts.map(|part| &part.context).filter(|path| **path != extent.root);
            findings.within.push(addresses.cloned().collect());
        });
        let (begun, forwarding) = (RefCell::new(Vec::<Unfinished>::new()), RefCell::new(BTreeSet::new()));
        let vet = async |session: &Session, parts: Vec<Part>| {
            let Import { stamp, parts, restore, .. } = self.import_of(parts);
            let vet = Vet { stamp, parts, restore, continued: begun.borrow().clone(), resumes: self.resumes };
            let ask = async || call::<Vetted>(session, &vet.parts[0].context, backup::VET, &vet).await;
            let vetted = once_settled(ask).await?;
            for (_, part) in vet.parts.iter().enumerate().filter(|(position, _)| !vetted.elsewhere.contains(position)) {
                begun.borrow_mut().retain(|value| value.context != part.context);
            }
            begun.borrow_mut().extend(vetted.unfinished);
            forwarding.borrow_mut().extend(vetted.forwarding);
            Ok(vetted.elsewhere)
        };
        self.send_chunks(chunks, vet).await?;
        if !self.resumes && !extent.root.is_root() {
            self.sweep(None).await?;
        }
        findings.forwarding = forwarding.into_inner();
        findings.findable.extend(self.owners().filter(needs_listing));
        for owner in self.owners().filter(needs_name) {
            if call::<bool>(session, &owner, backup::PROBE, &()).await? {
                findings.present.push(owner);
            } else {
                findings.unique.push(owner);
            }
        }
        Ok(findings)
    }

    /// Keeps other restores away from the root, and takes all of the names. If it is refused, it leaves no note, claim or name.
    async fn begin(
        &self,
        Findings { unique, within, .. }: &Findings,
        claim: impl AsyncFn() -> Result<()>,
        replaced: Option<Source>,
    ) -> Result<()> {
        let mut names = BTreeSet::new();
        if let Some(path) = unique.iter().find(|path| !names.insert(path.last())) {
            bail!("{path} can't be restored, since another context in the backup has its unique name");
        }
        if !self.resumes {
            once_settled(async || self.note(Some(Stage::Checking)).await).await?;
        }
        let (mut may_have_claim, mut may_have_names) = (self.resumes, self.resumes);
        let begun = async {
            // Each of two restores that overlap looks for the other after its own note, so at least one is refused.
            self.check_owners().await?;
            self.check_addresses(within).await?;
            once_settled(async || self.enlist(unique, EnlistStep::Check).await).await?;
            if !may_have_claim {
                may_have_claim = true;
                claim().await?;
            }
            self.note(Some(Stage::Naming)).await?;
            may_have_names = true;
            self.enlist(unique, EnlistStep::Reserve).await?;
            self.note(Some(Stage::Loading)).await
        };
        let Err(refusal) = begun.await else { return Ok(()) };
        if may_have_names {
            // This fails if another run has resumed the restore, and needs them.
            self.note(Some(Stage::Naming)).await?;
            self.enlist(unique, EnlistStep::Release).await?;
        }
        if may_have_claim {
            // This too fails if another run has taken over, and the claim is that one's.
            self.note(Some(if may_have_names { Stage::Naming } else { Stage::Checking })).await?;
            mixing::release(&self.session, &self.header.root, replaced).await?;
        }
        self.note(None).await?;
        Err(refusal)
    }

    /// Refuses to begin within another restore, which would overwrite this one.
    async fn check_owners(&self) -> Result<()> {
        let root = &self.header.root;
        for owner in self.owners() {
            let outer: Option<Progress> = call(&self.session, &owner, backup::PROGRESS, &()).await?;
            ensure!(
                outer.is_none_or(|outer| !outer.restore.extent.contains(root)),
                "a restore of {owner} is unfinished, and covers {root}"
            );
        }
        Ok(())
    }

    /// Vets the addresses again, without their cells.
    async fn check_addresses(&self, chunks: &[Vec<Path>]) -> Result<()> {
        let vet = async |session: &Session, paths: Vec<Path>| {
            let Import { stamp, parts, restore, .. } = self.import_of(paths.into_iter().map(empty_part).collect());
            let vet = Vet { stamp, parts, restore, continued: Vec::new(), resumes: false };
            let ask = async || call::<Vetted>(session, &vet.parts[0].context, backup::VET, &vet).await;
            Ok(once_settled(ask).await?.elsewhere)
        };
        self.send_paths(chunks.iter().map(Vec::as_slice), vet).await
    }

    /// Has `send` take the groups side by side, in any order.
    async fn send_paths(
        &self,
        groups: impl Iterator<Item = &[Path]>,
        send: impl AsyncFn(&Session, Vec<Path>) -> Result<Vec<usize>>,
    ) -> Result<()> {
        let send = async |session: &Session, paths| spread(paths, async |paths| send(session, paths).await).await;
        send_all(&self.client, groups.map(|paths| Ok((paths.to_vec(), After::Those(Vec::new())))), send).await
    }

    async fn enlist(&self, contexts: &[Path], step: EnlistStep) -> Result<()> {
        let send = |path: &Path| {
            let enlist = Enlist { path: path.clone(), step, by: Some(self.restore.clone()) };
            self.session.call::<IgnoredAny>(&Path::root(), backup::ENLIST, &enlist)
        };
        for paths in contexts.chunks(NAMES_AT_ONCE) {
            for (path, answer) in paths.iter().zip(Vec::from_iter(paths.iter().map(send))) {
                match answer.await {
                    Err(Error::Rejected { rejection, .. }) if rejection.code == "name_taken" => {
                        bail!("{path} can't be restored, since {}", rejection.message)
                    }
                    answer => answer.with_context(|| format!("the name of {path} can't be taken"))?,
                };
            }
        }
        Ok(())
    }

    /// An owner may have left since the restore began, or have come and gone, and its name with it. Returns those that have come.
    async fn reserve_for_missing_owners(&self, unique: &[Path]) -> Result<Vec<Path>> {
        let mut arrived = Vec::new();
        for owner in self.owners().filter(|owner| unique.contains(owner)) {
            if call::<bool>(&self.session, &owner, backup::PROBE, &()).await? {
                arrived.push(owner);
            } else {
                self.enlist(&[owner], EnlistStep::Reserve).await?;
            }
        }
        Ok(arrived)
    }

    /// Returns false if a resumed restore finds that the subtree has left since it was loaded.
    async fn load(
        &self,
        Findings { unique, mut present, mut findable, forwarding, contexts, .. }: Findings,
        linker: &Linker<'_>,
        from: Stage,
        hides_records: bool,
        bar: ProgressBar,
    ) -> Result<bool> {
        let session = &self.session;
        let (loaded, mut missing): (Vec<_>, Vec<_>) =
            unique.into_iter().partition(|path| self.header.root.contains(path));
        if self.resumes && from == Stage::Loading {
            // An owner may have deleted what the interrupted run had loaded, which frees its names.
            once_settled(async || self.enlist(&loaded, EnlistStep::Reserve).await).await?;
        }
        if from == Stage::Loading && hides_records {
            // This cluster may look for a call's record elsewhere, and must not apply it again.
            let part = loom_engine::part_that_expires(&self.header.root, self.header.at.saturating_add(1));
            spread(vec![part], async |parts| self.import(session, parts).await).await?;
        }
        let (mut closed, mut sleepers) = (Vec::new(), Vec::new());
        let mut has_root = false;
        let mut chunks = self.selection.chunks(self.has_been_here, &bar)?.map(|parts| {
            let mut parts = parts?;
            for part in &mut parts {
                has_root |= part.exists && part.context == self.header.root;
                if forwarding.contains(&part.context) {
                    part.sleeps = true;
                } else if part.sleeps {
                    sleepers.push(part.context.clone());
                } else if part.exists {
                    // Calls, and follow-ups from the rest of the cluster, must wait until it is whole.
                    part.sleeps = true;
                    closed.push(part.context.clone());
                }
            }
            Ok(parts)
        });
        if from == Stage::Loading {
            self.close(contexts).await?;
            self.send_chunks(chunks, async |session, parts| self.import(session, parts).await).await?;
        } else {
            chunks.try_for_each(|parts| parts.map(drop))?;
        }

        // Once its owner lists it, that may delete it. The deletion frees its names, and only the marks are left to remove.
        let is_there =
            from == Stage::Loading || !has_root || call(session, &self.header.root, backup::PROBE, &()).await?;
        if from <= Stage::Listing && is_there {
            linker.review().await?;
            self.note(Some(Stage::Listing)).await?;
            // A context that is listed may leave, and its name would seem reserved until the directory had heard of that.
            self.enlist(&loaded, EnlistStep::Confirm).await?;
            self.enlist(&findable, EnlistStep::List).await?;
            present.extend(once_settled(async || self.reserve_for_missing_owners(&missing).await).await?);
            missing.retain(|owner| !present.contains(owner));
            // The steps below would meet an outer restore's note only after those beneath an owner that it has loaded.
            if !present.is_empty() {
                self.check_owners().await?;
            }
            // Missing owners are created from the top, where an outer restore that would load over them has its note.
            let maybe_missing = Vec::from_iter(self.owners().take_while(|owner| !present.contains(owner)).skip(1));
            for owner in Vec::from_iter(self.owners()).iter().rev() {
                if missing.contains(owner) {
                    once_settled(async || self.enlist(std::slice::from_ref(owner), EnlistStep::Create).await).await?;
                } else if maybe_missing.contains(owner) {
                    linker.link(owner, backup::ADOPT, self.step(self.header.root.clone())).await?;
                }
            }
            let mut child = self.header.root.clone();
            while let Some(owner) = child.parent() {
                let is_unique = present.contains(&owner) || missing.contains(&owner);
                let event = if is_unique { backup::REJOIN } else { backup::ADOPT };
                linker.link(&owner, event, self.step(child)).await?;
                child = owner;
            }
            // An owner that was deleted meanwhile has just been created again.
            findable.retain(|path| !self.header.root.contains(path));
            self.enlist(&findable, EnlistStep::List).await?;
            // An interrupted run of an earlier build may have created those, and left their names reserved.
            self.enlist(if self.resumes { &present } else { &[] }, EnlistStep::Confirm).await?;
            self.note(Some(Stage::Waking)).await?;
        }
        sleepers.dedup();
        // Its owners' views show the subtree from the moment that its root is woken. Within one round there is no order.
        let mut rounds = [closed, sleepers, Vec::from_iter(forwarding)];
        let is_top = |path: &mut Path| *path == self.header.root && !path.is_root();
        let root = Vec::from_iter(rounds.iter_mut().flat_map(|paths| paths.extract_if(.., is_top)));
        for paths in rounds.iter().chain([&root]) {
            let wake = async |session: &Session, paths: Vec<Path>| {
                call(session, &paths[0], backup::WAKE, &self.step(&paths)).await
            };
            self.send_paths(paths.chunks(WAKES_PER_EVENT), wake).await?;
        }
        self.note(None).await?;
        Ok(is_there)
    }
}

fn empty_part(context: Path) -> Part {
    Part { context, exists: false, sleeps: false, cells: Vec::new().into() }
}

/// Has `send` take the items to the first one's shard, and again those whose positions it returns, until none is left.
async fn spread<T: Clone>(mut items: Vec<T>, mut send: impl AsyncFnMut(Vec<T>) -> Result<Vec<usize>>) -> Result<()> {
    while !items.is_empty() {
        let left = send(items.clone()).await?;
        items = left.into_iter().filter_map(|position| items.get(position).cloned()).collect();
    }
    Ok(())
}
