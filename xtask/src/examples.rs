//! `cargo xtask examples`: finds the public types whose documentation has no example.
//!
//! A type is public if a public module defines it or exports it by name or by a glob. It is found by that name among
//! its crate's sources. So a type that another crate or a macro defines is not checked here.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use syn::{Attribute, Item, Meta, UseTree, Visibility};

/// The libraries in `crates/` that are meant for use from outside.
const PUBLIC_CRATES: [&str; 5] = ["client", "keys", "local", "protocol", "runtime"];

pub(crate) fn check() -> Result<()> {
    let mut lacking = Vec::new();
    for name in PUBLIC_CRATES {
        lacking.extend(lacking_in(&Path::new("crates").join(name).join("src"))?);
    }
    ensure!(lacking.is_empty(), "these public types have no example:\n{}", lacking.join("\n"));
    Ok(())
}

fn lacking_in(sources: &Path) -> Result<Vec<String>> {
    let mut exported = BTreeSet::new();
    collect_exports(&sources.join("lib.rs"), sources, &mut exported)?;

    // An inner type may have a public one's name, so an example on either counts.
    let mut defined = Vec::new();
    for file in files_in(sources)? {
        for item in items_of(&file)? {
            let Some((name, attributes)) = public_type(&item) else { continue };
            if attributes.iter().any(has_example) {
                exported.remove(&name);
            }
            defined.push((file.clone(), name));
        }
    }
    defined.retain(|(_, name)| exported.contains(name));
    defined.sort();
    Ok(defined.iter().map(|(file, name)| format!("{}: {name}", file.display())).collect())
}

/// Adds the names that the module in `file` makes public. Its submodules are in `folder`.
fn collect_exports(file: &Path, folder: &Path, names: &mut BTreeSet<String>) -> Result<()> {
    for item in items_of(file)? {
        match &item {
            Item::Mod(module) if is_shown(&module.vis, &module.attrs) && module.content.is_none() => {
                collect_submodule(&folder.join(module.ident.to_string()), names)?;
            }
            Item::Use(export) if is_shown(&export.vis, &export.attrs) => collect_uses(&export.tree, folder, names)?,
            _ => names.extend(public_type(&item).map(|(name, _)| name)),
        }
    }
    Ok(())
}

fn collect_submodule(folder: &Path, names: &mut BTreeSet<String>) -> Result<()> {
    for file in [folder.with_extension("rs"), folder.join("mod.rs")] {
        if file.exists() {
            collect_exports(&file, folder, names)?;
        }
    }
    Ok(())
}

fn collect_uses(tree: &UseTree, folder: &Path, names: &mut BTreeSet<String>) -> Result<()> {
    match tree {
        UseTree::Path(path) => collect_uses(&path.tree, &folder.join(path.ident.to_string()), names)?,
        UseTree::Name(name) => names.extend([name.ident.to_string()]),
        UseTree::Rename(rename) => names.extend([rename.ident.to_string()]),
        UseTree::Glob(_) => collect_submodule(folder, names)?,
        UseTree::Group(group) => {
            for tree in &group.items {
                collect_uses(tree, folder, names)?;
            }
        }
    }
    Ok(())
}

fn public_type(item: &Item) -> Option<(String, &[Attribute])> {
    let (name, visibility, attributes) = match item {
        Item::Struct(item) => (&item.ident, &item.vis, &item.attrs),
        Item::Enum(item) => (&item.ident, &item.vis, &item.attrs),
        Item::Trait(item) => (&item.ident, &item.vis, &item.attrs),
        Item::Type(item) => (&item.ident, &item.vis, &item.attrs),
        _ => return None,
    };
    if is_shown(visibility, attributes) { Some((name.to_string(), attributes)) } else { None }
}

fn is_shown(visibility: &Visibility, attributes: &[Attribute]) -> bool {
    let hides = |attribute: &Attribute| match &attribute.meta {
        Meta::List(list) => list.path.is_ident("doc") && list.tokens.to_string() == "hidden",
        _ => false,
    };
    matches!(visibility, Visibility::Public(_)) && !attributes.iter().any(hides)
}

fn has_example(attribute: &Attribute) -> bool {
    let Meta::NameValue(doc) = &attribute.meta else { return false };
    let syn::Expr::Lit(syn::ExprLit { lit: syn::Lit::Str(line), .. }) = &doc.value else { return false };
    doc.path.is_ident("doc") && line.value().trim().starts_with("```")
}

fn items_of(file: &Path) -> Result<Vec<Item>> {
    Ok(syn::parse_file(&fs::read_to_string(file)?)?.items)
}

fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            files.extend(files_in(&path)?);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            files.push(path);
        }
    }
    Ok(files)
}

#[test]
fn only_types_that_a_user_can_see_need_an_example() {
    let sources = tempfile::tempdir().unwrap();
    for (file, text) in [
        ("lib.rs", "mod all; mod some; pub mod open; pub use all::*; pub use some::{Named, Shown};"),
        ("all.rs", "pub enum Globbed {} #[doc(hidden)] pub struct Hidden;"),
        ("some.rs", "pub trait Named {} pub struct Unexported; /// ```\n/// ```\npub struct Shown;"),
        ("open.rs", "pub type Defined = u8; struct Private;"),
    ] {
        fs::write(sources.path().join(file), text).unwrap();
    }
    let lacking = lacking_in(sources.path()).unwrap();
    let names = Vec::from_iter(lacking.iter().map(|line| line.rsplit(' ').next().unwrap()));
    assert_eq!(names, ["Globbed", "Defined", "Named"]);
}
