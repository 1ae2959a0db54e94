//! Within a crate, imports run one way. Cargo sees to that between crates.
//!
//! A path from one module into another is an edge between their two ancestors that are siblings. Tests may import anything.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use syn::visit::{self, Visit};

type Module = Vec<String>;

struct Imports {
    source: PathBuf,
    here: Module,
    edges: BTreeMap<Module, BTreeSet<Module>>,
}

impl Imports {
    fn read(&mut self, file: &Path) {
        self.visit_file(&syn::parse_file(&std::fs::read_to_string(file).unwrap()).unwrap());
    }

    fn add(&mut self, path: &[String]) {
        let ups = path.iter().take_while(|it| *it == "super").count();
        let to = match ups {
            0 if path.first().is_some_and(|it| it == "crate") => path[1..].to_vec(),
            _ => [&self.here[..self.here.len() - ups], &path[ups..]].concat(),
        };
        if let Some(fork) = self.here.iter().zip(&to).position(|(ours, its)| ours != its) {
            self.edges.entry(self.here[..=fork].to_vec()).or_default().insert(to[..=fork].to_vec());
        }
    }

    fn add_tree(&mut self, path: &[String], tree: &syn::UseTree) {
        let with = |name: &syn::Ident| [path, &[name.to_string()]].concat();
        match tree {
            syn::UseTree::Path(it) => self.add_tree(&with(&it.ident), &it.tree),
            syn::UseTree::Group(it) => it.items.iter().for_each(|tree| self.add_tree(path, tree)),
            syn::UseTree::Name(it) => self.add(&with(&it.ident)),
            syn::UseTree::Rename(it) => self.add(&with(&it.ident)),
            syn::UseTree::Glob(_) => self.add(path),
        }
    }
}

fn is_test(attributes: &[syn::Attribute]) -> bool {
    let is_cfg = |it: &syn::Attribute| it.parse_args::<syn::Ident>().is_ok_and(|it| it == "test");
    attributes.iter().any(|it| it.path().is_ident("test") || is_cfg(it))
}

impl Visit<'_> for Imports {
    fn visit_item(&mut self, item: &syn::Item) {
        match item {
            syn::Item::Mod(syn::ItemMod { attrs, .. })
            | syn::Item::Use(syn::ItemUse { attrs, .. })
            | syn::Item::Impl(syn::ItemImpl { attrs, .. })
            | syn::Item::Fn(syn::ItemFn { attrs, .. })
                if is_test(attrs) => {}
            syn::Item::Use(it) => self.add_tree(&[], &it.tree),
            _ => visit::visit_item(self, item),
        }
    }

    fn visit_item_mod(&mut self, module: &syn::ItemMod) {
        self.here.push(module.ident.to_string());
        let stem = self.source.join(self.here.join("/"));
        match [stem.with_extension("rs"), stem.join("mod.rs")].iter().find(|it| it.exists()) {
            Some(file) => self.read(file),
            None => visit::visit_item_mod(self, module),
        }
        self.here.pop();
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.add(&Vec::from_iter(path.segments.iter().map(|it| it.ident.to_string())));
        visit::visit_path(self, path);
    }
}

/// The modules of the crate at `root` whose imports lead back to them.
fn in_circles(root: &Path) -> Vec<String> {
    let mut imports = Imports { source: root.parent().unwrap().into(), here: vec![], edges: BTreeMap::new() };
    imports.read(root);
    let returns = |start: &&Module| {
        let (mut seen, mut next) = (BTreeSet::new(), vec![*start]);
        while let Some(module) = next.pop() {
            next.extend(imports.edges.get(module).into_iter().flatten().filter(|it| seen.insert(*it)));
        }
        seen.contains(start)
    };
    imports.edges.keys().filter(returns).map(|it| it.join("::")).collect()
}

#[test]
fn no_imports_run_in_a_circle() {
    let sh = xshell::Shell::new().unwrap();
    let metadata = sh.cmd(env!("CARGO")).args(["metadata", "--no-deps", "--format-version=1"]).read();
    let metadata: serde_json::Value = serde_json::from_str(&metadata.unwrap()).unwrap();
    let targets =
        metadata["packages"].as_array().unwrap().iter().flat_map(|it| it["targets"].as_array().unwrap());
    let roots = targets.map(|it| Path::new(it["src_path"].as_str().unwrap()));
    let roots = roots.filter(|it| it.parent().unwrap().ends_with("src"));
    let mut found = BTreeMap::from_iter(roots.map(|root| (root, in_circles(root))));
    assert!(found.len() > 10, "most crates were not found");
    found.retain(|_, modules| !modules.is_empty());
    assert!(found.is_empty(), "these modules import each other: {found:#?}");
}

#[test]
fn a_circle_is_found_unless_a_test_closes_it() {
    let folder = tempfile::tempdir().unwrap();
    let root = folder.path().join("lib.rs");
    for (attribute, expected) in [("", &["a", "b"][..]), ("#[cfg(test)]", &[])] {
        let back = format!("mod b {{ {attribute} mod inner {{ fn f() {{ super::super::a::g() }} }} }}");
        std::fs::write(&root, back + "mod a { use crate::{b::B, c::*}; } mod c {}").unwrap();
        assert_eq!(in_circles(&root), expected);
    }
}
