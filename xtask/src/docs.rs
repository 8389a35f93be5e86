//! `cargo xtask docs`: checks the links of every Markdown file, and keeps the manual free of history.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use regex_lite::Regex;

const KNOWN_ISSUES: &str = "docs/known-issues.md";
const KNOWN_ISSUES_IN_README: &str = "\n## Known issues\n";

/// What belongs in the journal and not in the manual, with a pattern that finds it.
const HISTORY: &[(&str, &str)] = &[
    ("a commit", r"\b([0-9a-f]{7,8}|[0-9a-f]{40})\b"),
    (
        "a date",
        r"\b(20\d\d-\d\d-\d\d|(January|February|March|April|May|June|July|August|September|October|November|December) 20\d\d)\b",
    ),
    (
        "a bug's id",
        r"\b(access|ack|audit|author|backup|calls|cell|client|clients|cluster|convoy|core|dashboard|deploy|disk|engine|features|field|flood|gateway|guard|heir|known|lead|ledger|libs|limit|live|mark|member|names|nodes|ops|outside|plug|promises|quiet|quorum|raft|record|relocated|restore|shrink|sibling|size|slow|steward|store|stress|studio|surge|time|txn|types|upgrade|user|veil|wire)-\d+\b",
    ),
    ("a journal entry", r"journal/(decisions|bugs|runs)/"),
];

pub(crate) fn check() -> Result<()> {
    let mut listing = Command::new("git");
    listing.args(["ls-files", "-z", "--cached", "--others", "--exclude-standard", "*.md"]);
    let listing = listing.output().context("can't start git")?;
    ensure!(listing.status.success(), "git can't list the Markdown files");

    let mut pages = BTreeMap::new();
    for name in String::from_utf8(listing.stdout)?.split_terminator('\0') {
        // A crate's link to a page is checked where the page is.
        if Path::new(name).is_file() && !Path::new(name).is_symlink() {
            pages.insert(name.to_owned(), fs::read_to_string(name).with_context(|| format!("can't read {name}"))?);
        }
    }

    let mut faults = broken_links(&pages)?;
    faults.extend(differences_in_known_issues(&pages["README.md"], &pages[KNOWN_ISSUES]));
    for (name, text) in pages.iter().filter(|(name, _)| *name == "README.md" || name.starts_with("docs/")) {
        faults.extend(faults_of_manual_page(name, text)?);
    }
    ensure!(faults.is_empty(), "the documents have faults:\n{}", faults.join("\n"));
    Ok(())
}

fn broken_links(pages: &BTreeMap<String, String>) -> Result<Vec<String>> {
    let mut anchors = BTreeMap::<PathBuf, BTreeSet<String>>::new();
    for (name, text) in pages {
        anchors.insert(fs::canonicalize(name)?, anchors_of(text));
    }
    let mut broken = Vec::new();
    for (name, text) in pages {
        for event in Parser::new_ext(text, Options::ENABLE_TABLES) {
            let Event::Start(Tag::Link { dest_url: link, .. } | Tag::Image { dest_url: link, .. }) = event else {
                continue;
            };
            if link.contains("://") {
                continue;
            }
            let (file, anchor) = link.split_once('#').unwrap_or((&link, ""));
            let target = if file.is_empty() { name.into() } else { Path::new(name).with_file_name(file) };
            let is_sound = fs::canonicalize(target)
                .is_ok_and(|target| anchor.is_empty() || anchors.get(&target).is_some_and(|all| all.contains(anchor)));
            if !is_sound {
                broken.push(format!("{name}: the link to {link} leads nowhere"));
            }
        }
    }
    Ok(broken)
}

/// The anchors that GitHub gives to a page's headings.
fn anchors_of(text: &str) -> BTreeSet<String> {
    let mut anchors = BTreeSet::new();
    let mut heading = String::new();
    for event in Parser::new_ext(text, Options::ENABLE_TABLES) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(words) | Event::Code(words) => heading.push_str(&words),
            Event::End(TagEnd::Heading(_)) => {
                let mut stem = heading.to_lowercase().replace(' ', "-");
                stem.retain(|letter| letter.is_alphanumeric() || matches!(letter, '-' | '_'));
                let (mut anchor, mut repeats) = (stem.clone(), 0);
                while !anchors.insert(anchor) {
                    repeats += 1;
                    anchor = format!("{stem}-{repeats}");
                }
            }
            _ => {}
        }
    }
    anchors
}

fn faults_of_manual_page(name: &str, text: &str) -> Result<Vec<String>> {
    let mut faults = Vec::new();
    for (what, pattern) in HISTORY {
        let pattern = Regex::new(pattern)?;
        let is_number = |found: &&str| found.bytes().all(|byte| byte.is_ascii_digit());
        for found in pattern.find_iter(text).map(|found| found.as_str()).filter(|found| !is_number(found)) {
            faults.push(format!("{name}: `{found}` is {what}, which belongs in the journal"));
        }
    }
    Ok(faults)
}

/// What follows a heading of the second level, up to the next.
fn section<'a>(text: &'a str, heading: &str) -> &'a str {
    text.split_once(heading).and_then(|(_, rest)| rest.split("\n## ").next()).unwrap_or_default()
}

/// The bold sentences with which entries begin.
fn bugs_in(text: &str) -> BTreeSet<&str> {
    text.lines().filter_map(|line| Some(line.strip_prefix("- **")?.split_once("**")?.0)).collect()
}

/// The README counts the open bugs, and names each by its bold sentence.
fn differences_in_known_issues(readme: &str, known_issues: &str) -> Vec<String> {
    let summary = section(readme, KNOWN_ISSUES_IN_README);
    let named = BTreeSet::from_iter(summary.lines().filter_map(|line| line.strip_prefix("- ")));
    let open = bugs_in(known_issues.split("\n## Limits\n").next().unwrap_or_default());

    let mut faults = Vec::from_iter(named.difference(&open).map(|bug| format!("{KNOWN_ISSUES} lacks \"{bug}\"")));
    faults.extend(open.difference(&named).map(|bug| format!("README.md lacks \"{bug}\"")));
    let count = format!("[{} open bugs]", open.len());
    if !summary.contains(&count) {
        faults.push(format!("README.md should say \"{count}\""));
    }
    faults
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_needs_its_file_and_its_heading() {
        let folder = tempfile::tempdir().unwrap();
        let mut pages = BTreeMap::new();
        for (name, text) in [
            ("a.md", "# Top\n[1](b.md#get-v1why) [2](b.md#x-1) [3](#top) [4](b.md#top) [5](c.md) `[6](d.md)`"),
            ("b.md", "# `GET /v1/why`\n## X\n## X\n```sh\n# top\n```"),
        ] {
            let path = folder.path().join(name);
            fs::write(&path, text).unwrap();
            pages.insert(path.display().to_string(), text.to_owned());
        }
        let broken = broken_links(&pages).unwrap();
        assert!(matches!(&broken[..], [first, second] if first.contains("b.md#top") && second.contains("c.md")));
    }

    #[test]
    fn a_page_of_the_manual_has_no_history() {
        let count = |name, text: &str| faults_of_manual_page(name, text).unwrap().len();
        assert_eq!(count("README.md", "Shard 9a41c07733e10100 has the letter /shop:1@8410327, by SHA-256."), 0);
        for text in ["at f884216", "on 2027-01-02", "in May 2027", "see raft-12", "[why](journal/bugs/a.md)"] {
            assert_eq!(count("README.md", text), 1, "{text}");
        }
    }

    #[test]
    fn the_readme_names_every_open_bug_and_no_other() {
        let known =
            "\n## Wrong answers\n- **Grave.** How.\n## Waits\n- **Slow.**\n- **Rare.**\n## Limits\n- **A limit.**";
        let faults =
            |summary: &str| differences_in_known_issues(&format!("- Other.\n## Known issues\n{summary}"), known);
        let all = "[3 open bugs]\n- Grave.\n- Slow.\n- Rare.";
        assert!(faults(&format!("{all}\n## Licence\n- Other.")).is_empty());
        for (wrong, named) in [
            (all.replace("- Rare.", ""), "Rare."),
            (format!("{all}\n- Fixed."), "Fixed."),
            (format!("{all}\n- A limit."), "A limit."),
            (all.replace("[3", "[13"), "[3 open bugs]"),
        ] {
            assert!(matches!(&faults(&wrong)[..], [fault] if fault.contains(named)), "{wrong}");
        }
    }
}
