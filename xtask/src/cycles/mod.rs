//! Finds cycles between sibling modules.
//!
//! A module depends on its sibling if any code in it, or beneath it, names something in or beneath that sibling. Names
//! are followed through imports and re-exports to where they are defined. A module and its own submodules are one unit,
//! so they may name each other. Code under `#[cfg(test)]` does not count, and neither does a method call, since only the
//! compiler knows where that leads.

mod parse;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;

use parse::{Module, ModulePath, Modules};

/// For each module and each sibling that it depends on, the first place that shows it.
type Dependencies = BTreeMap<(ModulePath, ModulePath), String>;

/// Describes each dependency that is part of a cycle, in the crate whose root is this file.
pub(crate) fn find(root: &Path) -> Result<Vec<String>> {
    let dependencies = dependencies(&parse::read_crate(root)?);
    let mut found = Vec::new();
    for ((from, to), place) in &dependencies {
        if reaches(&dependencies, to, from) {
            found.push(format!("{place}: {} -> {}", from.join("::"), to.join("::")));
        }
    }
    Ok(found)
}

fn dependencies(modules: &Modules) -> Dependencies {
    let mut dependencies = Dependencies::new();
    for (from, module) in modules {
        for path in &module.paths {
            for to in Resolver::new(modules).resolve(from, path).route {
                let common = from.iter().zip(&to).take_while(|(ours, theirs)| ours == theirs).count();
                if common < from.len() && common < to.len() {
                    let siblings = (from[..=common].to_vec(), to[..=common].to_vec());
                    let place = format!("{} names `{}`", module.file.display(), path.join("::"));
                    dependencies.entry(siblings).or_insert(place);
                }
            }
        }
    }
    dependencies
}

fn reaches(dependencies: &Dependencies, start: &ModulePath, goal: &ModulePath) -> bool {
    let mut seen = BTreeSet::from([start]);
    let mut open = vec![start];
    while let Some(module) = open.pop() {
        for (from, to) in dependencies.keys() {
            if from == module && seen.insert(to) {
                open.push(to);
            }
        }
    }
    seen.contains(goal)
}

/// Where a path leads.
#[derive(Default)]
struct Target {
    /// The modules that it passes through, re-exports included.
    route: Vec<ModulePath>,
    /// The module that it names, if it names one of this crate.
    module: Option<ModulePath>,
}

struct Resolver<'a> {
    modules: &'a Modules,
    /// The names being looked up just now, with their modules. Imports may refer to each other.
    pending: Vec<(ModulePath, String)>,
}

impl<'a> Resolver<'a> {
    fn new(modules: &'a Modules) -> Self {
        Self { modules, pending: Vec::new() }
    }

    fn resolve(&mut self, from: &ModulePath, path: &[String]) -> Target {
        let mut target = Target { route: Vec::new(), module: Some(from.clone()) };
        for (at, segment) in path.iter().enumerate() {
            let Some(mut module) = target.module.take() else { break };
            match segment.as_str() {
                "crate" => module.clear(),
                "super" => drop(module.pop()),
                "self" => {}
                name => {
                    let Some(next) = self.look_up(&module, name, at + 1 < path.len()) else { break };
                    target.route.extend(next.route);
                    target.module = next.module;
                    continue;
                }
            }
            target.module = Some(module);
        }
        target
    }

    fn look_up(&mut self, within: &ModulePath, name: &str, is_prefix: bool) -> Option<Target> {
        let child = [within.as_slice(), &[name.to_owned()]].concat();
        let module = &self.modules[within];
        // A function may have the name of a module, as after `pub use dev::dev`. Only a module can be a prefix.
        let is_shadowed = module.items.contains(name) || module.imports.contains_key(name);
        if self.modules.contains_key(&child) && (is_prefix || !is_shadowed) {
            return Some(Target { route: vec![child.clone()], module: Some(child) });
        }
        if module.items.contains(name) {
            return Some(Target { route: vec![within.clone()], module: None });
        }
        let query = (within.clone(), name.to_owned());
        if self.pending.contains(&query) {
            return None;
        }
        self.pending.push(query);
        let target = self.look_up_import(within, module, name, is_prefix);
        self.pending.pop();
        target
    }

    fn look_up_import(&mut self, within: &ModulePath, module: &Module, name: &str, is_prefix: bool) -> Option<Target> {
        if let Some(path) = module.imports.get(name) {
            return Some(self.resolve(within, path));
        }
        for glob in &module.globs {
            if let Some(source) = self.resolve(within, glob).module
                && let Some(target) = self.look_up(&source, name, is_prefix)
                && !target.route.is_empty()
            {
                return Some(target);
            }
        }
        None
    }
}
