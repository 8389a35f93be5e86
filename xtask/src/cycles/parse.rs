//! Reads a crate's modules: what each defines, what it imports, and every path that it names.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use proc_macro2::{Ident, TokenStream, TokenTree};
use syn::visit::{self, Visit};
use syn::{Attribute, Item, Meta, UseTree};

/// A module's names from the crate's root down. The root's is empty.
pub(super) type ModulePath = Vec<String>;

pub(super) type Modules = BTreeMap<ModulePath, Module>;

#[derive(Default)]
pub(super) struct Module {
    pub(super) file: PathBuf,
    /// The names that it defines, other than submodules.
    pub(super) items: BTreeSet<String>,
    /// The names that it imports, each with its path as written.
    pub(super) imports: BTreeMap<String, Vec<String>>,
    /// The paths before each `::*`.
    pub(super) globs: Vec<Vec<String>>,
    /// Every path in it, as written.
    pub(super) paths: BTreeSet<Vec<String>>,
}

pub(super) fn read_crate(root: &Path) -> Result<Modules> {
    let mut modules = Modules::new();
    let folder = root.parent().context("a crate's root is in a folder")?;
    read_module(&mut modules, ModulePath::new(), root, folder, &read_file(root)?)?;
    Ok(modules)
}

fn read_file(file: &Path) -> Result<Vec<Item>> {
    let text = std::fs::read_to_string(file).with_context(|| format!("can't read {}", file.display()))?;
    Ok(syn::parse_file(&text).with_context(|| format!("can't parse {}", file.display()))?.items)
}

/// Adds the module that has these items, and its submodules, whose files are in `folder`.
fn read_module(modules: &mut Modules, path: ModulePath, file: &Path, folder: &Path, items: &[Item]) -> Result<()> {
    let mut module = Module { file: file.to_owned(), ..Module::default() };
    for item in items {
        let (name, attributes) = name_and_attributes(item);
        if attributes.iter().any(is_for_tests) {
            continue;
        }
        let Item::Mod(child) = item else {
            module.items.extend(name.map(Ident::to_string));
            module.visit_item(item);
            continue;
        };
        let name = child.ident.to_string();
        let folder = folder.join(&name);
        let path = [path.as_slice(), &[name]].concat();
        if let Some((_, items)) = &child.content {
            read_module(modules, path, file, &folder, items)?;
        } else {
            let beside = folder.with_extension("rs");
            let file = if beside.exists() { beside } else { folder.join("mod.rs") };
            read_module(modules, path, &file, &folder, &read_file(&file)?)?;
        }
    }
    modules.insert(path, module);
    Ok(())
}

fn name_and_attributes(item: &Item) -> (Option<&Ident>, &[Attribute]) {
    match item {
        Item::Const(item) => (Some(&item.ident), &item.attrs),
        Item::Enum(item) => (Some(&item.ident), &item.attrs),
        Item::Fn(item) => (Some(&item.sig.ident), &item.attrs),
        Item::Impl(item) => (None, &item.attrs),
        Item::Macro(item) => (item.ident.as_ref(), &item.attrs),
        Item::Mod(item) => (None, &item.attrs),
        Item::Static(item) => (Some(&item.ident), &item.attrs),
        Item::Struct(item) => (Some(&item.ident), &item.attrs),
        Item::Trait(item) => (Some(&item.ident), &item.attrs),
        Item::Type(item) => (Some(&item.ident), &item.attrs),
        Item::Union(item) => (Some(&item.ident), &item.attrs),
        Item::Use(item) => (None, &item.attrs),
        _ => (None, &[]),
    }
}

fn is_for_tests(attribute: &Attribute) -> bool {
    match &attribute.meta {
        Meta::List(list) => list.path.is_ident("cfg") && list.tokens.to_string() == "test",
        meta => meta.path().is_ident("test"),
    }
}

impl Module {
    fn add_use(&mut self, mut path: Vec<String>, tree: &UseTree) {
        let (name, alias) = match tree {
            UseTree::Name(leaf) => (&leaf.ident, None),
            UseTree::Rename(leaf) => (&leaf.ident, Some(leaf.rename.to_string())),
            UseTree::Path(step) => {
                path.push(step.ident.to_string());
                return self.add_use(path, &step.tree);
            }
            UseTree::Group(group) => {
                for tree in &group.items {
                    self.add_use(path.clone(), tree);
                }
                return;
            }
            UseTree::Glob(_) => {
                self.paths.insert(path.clone());
                return self.globs.push(path);
            }
        };
        if name != "self" {
            path.push(name.to_string());
        }
        if let Some(name) = alias.or_else(|| path.last().cloned()) {
            self.imports.insert(name, path.clone());
        }
        self.paths.insert(path);
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.add_use(Vec::new(), &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.paths.insert(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        visit::visit_path(self, path);
    }

    /// `pub(in crate::a)` uses nothing.
    fn visit_visibility(&mut self, _: &syn::Visibility) {}

    /// The arguments of macros and attributes are not parsed, so any names with `::` between them count as a path.
    fn visit_token_stream(&mut self, tokens: &TokenStream) {
        let mut path = Vec::new();
        let mut colons = 0;
        for token in tokens.clone() {
            match token {
                TokenTree::Punct(punct) if punct.as_char() == ':' => {
                    colons += 1;
                    continue;
                }
                TokenTree::Ident(name) if colons == 2 => {
                    path.push(name.to_string());
                    self.paths.insert(path.clone());
                }
                TokenTree::Ident(name) => path = vec![name.to_string()],
                TokenTree::Group(group) => {
                    path.clear();
                    self.visit_token_stream(&group.stream());
                }
                TokenTree::Punct(_) | TokenTree::Literal(_) => path.clear(),
            }
            colons = 0;
        }
    }
}
