//! Pins the layout of every stored value and message to a file in `tests/golden/formats`.
//!
//! The encoding is positional, so a field or variant that is added, dropped or moved changes what
//! old bytes mean. Each file lists them all in order, as the type's own decoder asks for them. After
//! a deliberate change, record the files again and say why in the commit:
//!
//! ```text
//! GOLDEN=record cargo test --workspace --lib golden
//! ```
//!
//! A table that a release has written also needs a higher version, and a migration.
//!
//! [`page`] does the same for the manual's pages that are generated from the code.

mod layout;

use serde::de::DeserializeOwned;
use std::{any::type_name, fs, path::PathBuf};
use tidewater_base::{Key, Raw, Table};

/// Makes a test of calls to [`table`], [`raw`], [`format()`] and [`frozen`], beside the private items they name.
#[macro_export]
macro_rules! pin {
    ($($check:ident $(::<$of:ty>)? ($subject:expr)),+ $(,)?) => {
        #[test]
        fn golden_layouts_are_unchanged() {
            $($crate::$check $(::<$of>)? ($subject);)+
        }
    };
}

/// Checks a table's name, version, secrecy, key and value.
pub fn table<K: Key, V: DeserializeOwned, D>(table: Table<K, V, D>) {
    check_table(table, &layout::of::<V>());
}

/// [`table`] for one whose values are bytes.
pub fn raw<K: Key, D>(table: Table<K, Raw, D>) {
    check_table(table, "raw bytes\n");
}

/// Checks a message, or a value that lies within raw bytes.
pub fn format<T: DeserializeOwned>(name: &str) {
    check(&format!("{name}.txt"), &layout::of::<T>());
}

/// Checks a type that reads a release's bytes. Its file is in `tests/golden/frozen`, and is never recorded again.
pub fn frozen<T: DeserializeOwned>(name: &str) {
    let released = fs::read_to_string(path(&format!("../frozen/{name}.txt"))).unwrap_or_default();
    assert_eq!(
        layout::of::<T>(),
        released,
        "a frozen type has changed; change only its conversion"
    );
}

fn check_table<K: Key, V, D>(table: Table<K, V, D>, value: &str) {
    let words = type_name::<K>().split_inclusive(['(', ' ']);
    let key: String = words.filter_map(|path| path.rsplit("::").next()).collect();
    check(&table_file(table.name()), &format!("{table}, by {key}\n{value}"));
}

fn table_file(name: &str) -> String {
    format!("table-{}.txt", name.replace('/', "-"))
}

fn path(file: &str) -> PathBuf {
    repository().join("tests/golden/formats").join(file)
}

fn check(file: &str, now: &str) {
    compare(&format!("tests/golden/formats/{file}"), now, "--workspace --lib golden");
}

/// Checks the generated part of a page in `docs/reference`. The text above its marker is written by hand.
pub fn page(name: &str, generated: &str) {
    const MARKER: &str =
        "<!-- The rest of this page is generated from the code. See CONTRIBUTING.md. -->";
    let file = format!("docs/reference/{name}.md");
    let recorded = fs::read_to_string(repository().join(&file)).expect("the page exists");
    let (introduction, _) = recorded.split_once(MARKER).expect("the page has the marker");
    let now = format!("{introduction}{MARKER}\n\n{}\n", generated.trim());
    compare(&file, &now, "--workspace --lib --test consortium golden_page");
}

/// A table in Markdown.
pub fn markdown_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let lines = [header.map(String::from), [(); N].map(|()| "---".into())].into_iter().chain(rows);
    lines
        .map(|cells| format!("| {} |\n", cells.map(|cell| cell.replace('|', r"\|")).join(" | ")))
        .collect()
}

/// The root of the checkout.
pub fn repository() -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../.."].iter().collect()
}

/// Compares a file of the repository with what it should hold, or records that. `tests` are the
/// arguments with which `cargo test` runs the caller.
fn compare(file: &str, now: &str, tests: &str) {
    let path = repository().join(file);
    if std::env::var_os("GOLDEN").is_some_and(|mode| mode == "record") {
        return fs::write(path, now).expect("the checkout is writable");
    }
    let recorded = fs::read_to_string(path).unwrap_or_default();
    let (was, is) = (recorded.lines().chain(["nothing"]), now.lines().chain(["nothing"]));
    if let Some((line, (was, is))) = (1..).zip(was.zip(is)).find(|(_, (was, is))| was != is) {
        panic!(
            "{file}:{line} was `{}` and is `{}`. If that is meant, run\n\
             GOLDEN=record cargo test {tests}",
            was.trim(),
            is.trim()
        );
    }
}

/// Every file in a folder, at any depth.
pub fn sources(folder: PathBuf) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { sources(path) } else { vec![path] }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_table_is_pinned_under_a_name_of_its_own() {
        let files = sources([env!("CARGO_MANIFEST_DIR"), ".."].iter().collect());
        let is_product = |file: &PathBuf| {
            let has = |name: &str| file.iter().any(|part| part == name);
            // These read earlier releases' tables, which the golden folders pin.
            let is_migration = file.ends_with("migrations.rs")
                || file.ends_with("upgrade/orders.rs")
                || file.to_string_lossy().contains("upgrade/src/");
            file.extension() == Some("rs".as_ref()) && has("src") && !has("base") && !is_migration
        };
        let mut names = Vec::new();
        for text in files.into_iter().filter(is_product).flat_map(fs::read_to_string) {
            for start in ["public", "secret"].map(|kind| format!("Table::{kind}(\"")) {
                let quoted = text.split(&start).skip(1).filter_map(|rest| rest.split('"').next());
                names.extend(quoted.map(table_file));
            }
        }
        assert!(names.len() > 20);
        for (at, name) in names.iter().enumerate() {
            assert!(path(name).exists(), "{name} is missing: add its table to a `pin!`");
            assert!(!names[..at].contains(name), "two tables share {name}");
        }
    }
}
