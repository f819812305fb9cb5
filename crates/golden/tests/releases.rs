//! Only the upgrade's code and the frozen types name an earlier release.
//!
//! Old data is converted once. What cannot be, since it is signed or a user holds it, is read by a
//! module called `released`.

use std::{fs, path::Path};

/// Parts of the paths that may name one.
const UPGRADE: [&str; 2] = ["/upgrade/", "/released.rs"];
const FROZEN: [&str; 4] =
    ["/evidence/", "/base/src/release.rs", "/api/src/formats.rs", "/api/src/forms.rs"];
const TESTS: [&str; 2] = ["/tests", "/history/"];

fn names_a_release(source: &str) -> Option<String> {
    let product = source.split("\nmod tests {").next().unwrap_or_default().to_lowercase();
    // A comment may break its line within a name.
    let text =
        Vec::from_iter(product.split_whitespace().filter(|it| !it.starts_with("//"))).join(" ");
    let ordinals = ["first", "first two", "first three", "first four", "second", "third", "fourth"];
    let ordinals = ordinals.into_iter().map(|it| format!("{it} release"));
    let numbers = (1..=4).flat_map(|it| [format!("release {it}"), format!("releases {it}")]);
    let versions = (1..=3).map(|minor| format!(" 0.{minor}.0"));
    ordinals.chain(numbers).chain(versions).find(|name| text.contains(name))
}

fn search(root: &Path, path: &str, found: &mut Vec<String>) {
    let place = root.join(path);
    if place.is_dir() {
        for entry in fs::read_dir(place).unwrap() {
            search(root, &format!("{path}/{}", entry.unwrap().file_name().display()), found);
        }
    } else if path.ends_with(".rs") || path.ends_with(".py") {
        let name = names_a_release(&fs::read_to_string(place).unwrap());
        found.extend(name.map(|name| format!("{path}: {name}")));
    }
}

#[test]
fn only_the_upgrade_and_the_frozen_types_name_an_earlier_release() {
    let (root, mut found) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."), Vec::new());
    for folder in ["crates", "src", "python/src"] {
        search(&root, folder, &mut found);
    }
    assert!(found.iter().any(|it| it.starts_with("crates/upgrade/")), "the search finds nothing");
    let allowed = [&UPGRADE[..], &FROZEN, &TESTS].concat();
    found.retain(|it| !allowed.iter().any(|part| it.contains(part)));
    assert!(found.is_empty(), "{found:#?}");
}
