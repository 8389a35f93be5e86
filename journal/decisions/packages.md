# Packages, and a project that builds on another machine

2027-01-01 · authors and clients · current

**The problem.** A first user wrote a whole game on Loom, and could not have shipped it. `cargo package` failed, because no crate named a
version of its siblings. The node took its dashboard from outside its own folder, and was allowed to find nothing there, so a package
would have built and then served no page. `loom new` wrote an absolute path into the manifest. A unit test of one rule needed 243
packages, among them a C library for cryptography, and Emberfall's rules linked its load generator.

## The node is a feature

Only one file of `loom-runtime` used the node. Behind the feature `node`, an application's rules need 59 packages, and no C compiler.

| option | for | against |
| --- | --- | --- |
| A second crate that holds `main` | No features, and a mistake is a compiler error. | Every application needs two crates of Loom's, and two packages of its own: Cargo builds all of a package's dependencies for its tests. |
| A feature, with `loom::main` missing without it | A mistake is a compiler error. | Every `main`, in the guide too, needs a `#[cfg]`, or its file's tests don't compile. |
| **A feature, with a `loom::main` that says it has no node** | An application stays one file, and `cargo test --no-default-features` works on it. | A build without a node is noticed only when it is started. |

The feature is on by default, so that mistake takes a deliberate flag. Emberfall shows the layout for a larger game: a library of rules
that never asks for the node, and a small binary beside it.

## Where a new project gets Loom from

Nothing is published, and the repository has no fixed address.

| option | builds elsewhere | against |
| --- | --- | --- |
| A version in the registry | not until Loom is published | Until then, a stranger could publish those names, and the project would build their code. |
| A Git address and a commit | if that machine can reach the repository | There is no address to write, and a checkout with changes of its own has no commit. |
| A relative path | only beside the same checkout | It is the old fault in another form. |
| A copy, and a `[patch]` for each crate | yes | The project's manifest lists Loom's inner crates, and must change when they do. |
| **A copy whose packages name each other by path** | yes | The project holds about 3 MB of Loom's source. |

The copy is made of the same `.crate` files that would be published, so each new project tests the packaging. It is itself a workspace, and so
can be the source of another copy, or of the matching `loom` command. `--no-vendor` is there for when Loom is published.

One trap was avoided. All files in a `.crate` have the same date, and Cargo decides by date whether a path dependency has changed. Unpacking
with the dates kept, as `tar` does, would let `loom vendor` bring in a new version that Cargo never compiled. The files are written anew, and a
test checks their dates.

## Checking the packages

`cargo package` verifies each of 15 crates by a build of its own. `cargo xtask packages` skips that. It builds the guide's application and the `loom`
command from the packages, which between them use every crate, in the folder where the test of `loom new` has already compiled other people's crates. Then it starts five
nodes, calls them with the packaged command and the packed TypeScript client, and fetches the dashboard. Only running can find a missing dashboard or
a missing file in the tarball.

It took 78 s on eight cores, once other people's crates were compiled for the application and the command. Most of that is compiling Loom, which happens each time.

What I guessed wrong:
- That the command's build would reuse the application's. It was given a profile that differed in one setting, and began to compile everything again, the C library too.
  It now gets the project's own profile.
- That a link to the licences would do for npm, as it does for Cargo. `npm pack` leaves links out without a word, so the client has copies.

## Examples

`cargo xtask examples` finds the public types of the five public libraries that have no example. There were over a hundred. In Rust's 2024 edition a crate's
examples compile as one program, so they cost seconds. Writing them found two faults that no test inside the workspace could: `Outbox` takes a `Moment`,
which `loom-client` did not export, and `TokenArgs` holds a `Role`, which `loom-keys` did not.

## No `rust-toolchain.toml`

With such a file, rustup downloads the named compiler even where a suitable one is installed, and fails where it can't download. The README promises that any Rust from 1.95 on
will do. So `rust-version` states the oldest compiler, and the workflow's image pins CI to it. The price is that a contributor with a later compiler may
see new lints, or other words in the recorded compiler errors.

## Not checked

The GitHub workflow has not run. `cargo deny` passed for licences, bans and sources, but its advisories need a database that could not be had offline. `raft`
and `raft-engine` need `protobuf` 2, so look there first.
