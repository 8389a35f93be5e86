//! The `loom` command: the person's way to a cluster. But for `rescue`, it uses only the public protocol and the operator's API.

mod advice;
mod backup;
mod bans;
mod build;
mod change;
mod connection;
mod dates;
mod dead_letters;
mod delivery;
mod deploy;
mod events;
mod generate;
mod listing;
mod look;
mod new;
mod screen;
mod search;
mod services;
mod status;
mod tasks;
mod top;
mod vendor;
mod why;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use loom_client::Path;

use crate::connection::Connection;
use crate::screen::Screen;

/// Looks into a Loom cluster, calls its contexts and runs it.
#[derive(Parser)]
#[command(name = "loom", version, after_help = advice::EXIT_CODES)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print JSON for scripts: one line for each answer
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten, next_help_heading = "Reaching the cluster")]
    connection: Connection,
}

#[derive(Subcommand)]
enum Command {
    /// Start a new application in a folder of its own
    New(new::NewArgs),
    /// Replace the copy of Loom in an application's folder with another version
    Vendor(vendor::Source),
    /// Build the application in this folder for production, optionally guided by a profile
    Build(build::BuildArgs),
    /// Show the cluster's health and nodes
    Status(status::StatusArgs),
    /// Show the contexts, events and nodes that cost most, live
    Top(top::TopArgs),
    /// Send an event to a context
    Call(events::CallArgs),
    /// Print a context's outputs as they come
    Watch(events::WatchArgs),
    /// Print the records of a feed, as JSON lines
    Feed(services::FeedArgs),
    /// Attend a context, until you press Ctrl-C
    Attend(services::AttendArgs),
    /// Find a context by its name, whoever owns it now
    Find(events::FindArgs),
    /// Print the name that stands for a token's subject in paths. Needs no cluster
    Name {
        /// The subject, such as 'auth0|5f7c'
        subject: String,
    },
    /// Show a context's state
    Inspect(look::InspectArgs),
    /// Show where the contexts beneath one live, and their load
    Tree(look::TreeArgs),
    /// Show which node runs a context, and which have its replicas
    Where(look::Whom),
    /// Show the events that have waited longest, and what for
    Waits {
        /// How many at most
        #[arg(long, default_value_t = 20)]
        limit: u32,
    },
    /// Show what the slowest calls spent their time on, or explain one call
    Why(why::WhyArgs),
    /// List, retry or discard the follow-ups that were rejected and not handled
    DeadLetters(dead_letters::DeadLettersArgs),
    /// List, retry or discard the tasks that are parked
    Tasks(tasks::TasksArgs),
    /// Show recent moves, automatic ones too
    Moves,
    /// Show recent changes of leader, whom they touched and for how long
    Failovers,
    /// List the contexts that are near a limit
    Limits {
        /// How many at most
        #[arg(long, default_value_t = 100)]
        limit: u32,
    },
    /// Show the cluster's load and latency, second by second
    History {
        /// How far back to look, up to 300
        #[arg(long, default_value_t = 30)]
        seconds: u64,
    },
    /// List the application's kinds of context and their events
    Schema,
    /// Write typed bindings for the application, for the TypeScript, C# or Python client
    Generate(generate::GenerateArgs),
    /// Check that a new build can take over the cluster's state, before deploying it
    CheckBuild(deploy::CheckBuildArgs),
    /// Upgrade every context whose state has an old version, while play goes on
    Upgrade(deploy::UpgradeArgs),
    /// Found a cluster from the nodes that have met
    Init(change::InitArgs),
    /// Move a context to another node
    Move {
        /// Its path
        context: Path,
        /// The name of the node to move it to
        node: String,
    },
    /// Empty a node, so that it can be stopped without a client noticing
    Drain {
        /// Its name
        node: String,
    },
    /// Announce that a node is about to restart, so that its replicas are not copied away meanwhile
    Away(change::AwayArgs),
    /// Spread the contexts evenly over all nodes, as before a launch
    Spread,
    /// Declare that a node which is down will not come back with its disk
    Lost(change::LostArgs),
    /// Drop a node that is gone from `status`, without waiting an hour
    Forget {
        /// Its name
        node: String,
    },
    /// Show or change the rules of placement
    Rules(change::RulesArgs),
    /// End a subject's connections at every node, and let it in no more
    Ban(bans::BanArgs),
    /// Lift a subject's ban
    Unban {
        /// The subject
        subject: String,
    },
    /// List the subjects that are banned
    Bans,
    /// Make a cluster's certificates and its secret for tokens
    Keys(loom_keys::KeysArgs),
    /// Make a token for a player, a server or an operator
    Token(loom_keys::TokenArgs),
    /// Copy the world, or a subtree, into a file while play goes on
    Backup(backup::BackupArgs),
    /// Load a backup into a new cluster
    Restore(backup::RestoreArgs),
    /// Make a backup of what is left on the disks of a cluster that has lost too many
    Rescue(backup::RescueArgs),
    /// Print a completion script, as in: source <(loom completions bash)
    Completions {
        /// Which shell it is for
        shell: clap_complete::Shell,
    },
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    let Cli { command, json, connection } = Cli::parse();
    let screen = Screen { json };
    match run(command, &connection, screen).await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => advice::report(&error, screen),
    }
}

async fn run(command: Command, cluster: &Connection, screen: Screen) -> Result<()> {
    match command {
        Command::New(args) => new::create(&args, screen),
        Command::Vendor(source) => vendor::update(&source, screen),
        Command::Build(args) => build::build(&args, screen),
        Command::Status(args) => status::status(args, cluster, screen).await,
        Command::Top(args) => top::top(args, cluster, screen).await,
        Command::Call(args) => events::call(args, cluster, screen).await,
        Command::Watch(args) => events::watch(args, cluster, screen).await,
        Command::Feed(args) => services::feed(args, cluster).await,
        Command::Attend(args) => services::attend(args, cluster, screen).await,
        Command::Find(args) => events::find(args, cluster, screen).await,
        Command::Name { subject } => events::name(&subject, screen),
        Command::Inspect(args) => look::inspect(args, cluster, screen).await,
        Command::Tree(args) => look::tree(args, cluster, screen).await,
        Command::Where(whom) => look::locate(&whom, cluster, screen).await,
        Command::Waits { limit } => look::waits(limit, cluster, screen).await,
        Command::Why(args) => why::why(args, cluster, screen).await,
        Command::DeadLetters(args) => dead_letters::run(args, cluster, screen).await,
        Command::Tasks(args) => tasks::run(args, cluster, screen).await,
        Command::Moves => look::moves(cluster, screen).await,
        Command::Failovers => look::failovers(cluster, screen).await,
        Command::Limits { limit } => look::limits(limit, cluster, screen).await,
        Command::History { seconds } => look::history(seconds, cluster, screen).await,
        Command::Schema => look::schema(cluster, screen).await,
        Command::Generate(args) => generate::generate(args, cluster, screen).await,
        Command::CheckBuild(args) => deploy::check_build(args, cluster, screen).await,
        Command::Upgrade(args) => deploy::upgrade(args, cluster, screen).await,
        Command::Init(args) => change::init(args, cluster, screen).await,
        Command::Move { context, node } => change::move_context(&context, &node, cluster, screen).await,
        Command::Drain { node } => change::drain(&node, cluster, screen).await,
        Command::Away(args) => change::away(args, cluster, screen).await,
        Command::Spread => change::spread(cluster, screen).await,
        Command::Forget { node } => change::forget(&node, cluster, screen).await,
        Command::Lost(args) => change::lost(args, cluster, screen).await,
        Command::Rules(args) => change::rules(args, cluster, screen).await,
        Command::Ban(args) => bans::ban(args, cluster, screen).await,
        Command::Unban { subject } => bans::unban(&subject, cluster, screen).await,
        Command::Bans => bans::list(cluster, screen).await,
        Command::Keys(args) => args.run(),
        Command::Token(args) => args.run(),
        Command::Backup(args) => backup::backup(args, cluster, screen).await,
        Command::Restore(args) => backup::restore(args, cluster, screen).await,
        Command::Rescue(args) => backup::rescue(&args, screen).await,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "loom", &mut script);
            screen.print(String::from_utf8(script)?)
        }
    }
}

#[test]
fn the_arguments_are_consistent() {
    Cli::command().debug_assert();
}
