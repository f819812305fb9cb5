//! No files of `protocol`, `node` or `net` import each other in a circle.
//!
//! A file imports another if it names something that the other defines, directly or through
//! re-exports. Tests are left out, and so are method calls and the insides of macros.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};
use syn::{Attribute, Item, UseTree, Visibility, visit::Visit};

/// A path in the code, such as `crate::ledger::Session`. A module is named by its path from the root.
type Names = Vec<String>;

/// One name that a `use` brings in.
struct Import {
    /// `*` for a glob.
    name: String,
    path: Names,
    is_public: bool,
}

#[derive(Default)]
struct File {
    children: Names,
    defines: Names,
    imports: Vec<Import>,
    /// The paths in its code and in its private imports.
    mentions: BTreeSet<Names>,
}

fn is_for_tests(attributes: &[Attribute]) -> bool {
    let mut lists = attributes.iter().filter_map(|attribute| attribute.meta.require_list().ok());
    lists.any(|list| list.path.is_ident("cfg") && list.tokens.to_string() == "test")
}

impl File {
    fn import(&mut self, tree: &UseTree, mut path: Names, is_public: bool) {
        let (last, name) = match tree {
            UseTree::Group(group) => {
                return group.items.iter().for_each(|t| self.import(t, path.clone(), is_public));
            }
            UseTree::Path(step) => {
                path.push(step.ident.to_string());
                return self.import(&step.tree, path, is_public);
            }
            UseTree::Name(leaf) => (Some(&leaf.ident), None),
            UseTree::Rename(leaf) => (Some(&leaf.ident), Some(leaf.rename.to_string())),
            UseTree::Glob(_) => (None, Some("*".into())),
        };
        path.extend(last.filter(|last| *last != "self").map(ToString::to_string));
        if !is_public {
            self.mentions.insert(path.clone());
        }
        let name = name.unwrap_or_else(|| path.last().unwrap().clone());
        self.imports.push(Import { name, path, is_public });
    }
}

impl Visit<'_> for File {
    fn visit_item(&mut self, item: &Item) {
        let defined = match item {
            Item::Mod(module) if is_for_tests(&module.attrs) => return,
            Item::Mod(module) if module.content.is_none() => {
                return self.children.push(module.ident.to_string());
            }
            Item::Use(item) => {
                return self.import(
                    &item.tree,
                    Names::new(),
                    !matches!(item.vis, Visibility::Inherited),
                );
            }
            Item::Const(item) => Some(&item.ident),
            Item::Enum(item) => Some(&item.ident),
            Item::Fn(item) => Some(&item.sig.ident),
            Item::Static(item) => Some(&item.ident),
            Item::Struct(item) => Some(&item.ident),
            Item::Trait(item) => Some(&item.ident),
            Item::Type(item) => Some(&item.ident),
            _ => None,
        };
        self.defines.extend(defined.map(ToString::to_string));
        syn::visit::visit_item(self, item);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        self.mentions.insert(path.segments.iter().map(|part| part.ident.to_string()).collect());
        syn::visit::visit_path(self, path);
    }
}

struct Crate(BTreeMap<Names, File>);

impl Crate {
    fn read(source: &Path) -> Self {
        let (mut files, mut unread) = (BTreeMap::new(), vec![Names::new()]);
        while let Some(module) = unread.pop() {
            let folder = source.join(module.iter().collect::<PathBuf>());
            let places =
                [folder.join("lib.rs"), folder.join("mod.rs"), folder.with_extension("rs")];
            let text = places.iter().find_map(|place| fs::read_to_string(place).ok()).unwrap();
            let mut file = File::default();
            file.visit_file(&syn::parse_file(&text).unwrap());
            unread.extend(
                file.children.iter().map(|child| [&module, std::slice::from_ref(child)].concat()),
            );
            files.insert(module, file);
        }
        Self(files)
    }

    /// The module that defines what `path` names in `module`. A glob shows only public imports.
    fn definer(&self, module: &[String], path: &[String], in_glob: bool) -> Option<Names> {
        let ((first, rest), file) = (path.split_first()?, self.0.get(module)?);
        match first.as_str() {
            "crate" => return self.definer(&[], rest, in_glob),
            "self" => return self.definer(module, rest, in_glob),
            "super" => return self.definer(module.split_last()?.1, rest, in_glob),
            _ if file.children.contains(first) && !rest.is_empty() => {
                return self.definer(&[module, &path[..1]].concat(), rest, in_glob);
            }
            _ if file.defines.contains(first) => return Some(module.to_vec()),
            _ => {}
        }
        let shown = |import: &&Import| import.path[0] != *first && (import.is_public || !in_glob);
        let mut imports = file.imports.iter().filter(shown);
        if let Some(import) = imports.clone().find(|import| import.name == *first) {
            return self.definer(module, &[&import.path, rest].concat(), in_glob);
        }
        imports.find_map(|import| {
            let is_own_glob = import.name == "*" && file.children.contains(&import.path[0]);
            is_own_glob.then(|| self.definer(module, &[&import.path, path].concat(), true))?
        })
    }

    /// The imports that lie on a circle, or between two.
    fn circles(&self) -> Vec<String> {
        let mut arrows = BTreeMap::new();
        for (module, file) in &self.0 {
            for path in &file.mentions {
                if let Some(other) = self.definer(module, path, false).filter(|to| to != module) {
                    arrows.insert((module.join("::"), other.join("::")), path.join("::"));
                }
            }
        }
        loop {
            let (starts, ends): (BTreeSet<_>, BTreeSet<_>) = arrows.keys().cloned().unzip();
            let before = arrows.len();
            arrows.retain(|(from, to), _| ends.contains(from) && starts.contains(to));
            if arrows.len() == before {
                return arrows
                    .iter()
                    .map(|((a, b), path)| format!("{a} -> {b} ({path})"))
                    .collect();
            }
        }
    }
}

#[test]
fn no_files_import_each_other_in_a_circle() {
    for name in ["protocol", "net", "node", "api", "folder", "client", "filer"] {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src");
        let circles = Crate::read(&source).circles();
        assert!(circles.is_empty(), "in {name}:\n{}", circles.join("\n"));
    }
}

#[test]
fn a_circle_through_re_exports_is_found() {
    let source = Path::new(env!("CARGO_TARGET_TMPDIR")).join("circle");
    fs::create_dir_all(&source).unwrap();
    for (name, text) in [
        ("lib.rs", "mod a; mod b; mod c; pub use a::*; pub use b::B;"),
        ("a.rs", "use crate::B; pub struct A(B);"),
        ("b.rs", "pub struct B(Box<crate::A>);"),
        ("c.rs", "use super::a; pub struct C(a::A);"),
    ] {
        fs::write(source.join(name), text).unwrap();
    }
    assert_eq!(Crate::read(&source).circles(), ["a -> b (crate::B)", "b -> a (crate::A)"]);
}
