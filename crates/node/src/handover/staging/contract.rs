//! What a node and a later release's binary say to each other. It may only gain what the other can ignore.
//!
//! | Command | Standard input | Standard output | Exit |
//! | --- | --- | --- | --- |
//! | [`probe`] | The encoded lasting state | A [`Probed`] | 0, or 6. Standard error has the cause, or any advice |
//! | [`test_run`] | A [`TestOrder`] on one line. The run stops when the input ends | A [`TestEvent`] on each line | The same |
//!
//! Both are told the [`CONDITIONS`] that this build can keep to before it votes for a switch. The probe finds them in the
//! environment variable [`CONDITIONS_VARIABLE`], with commas between them. Its output names those that its release
//! needs. The node keeps to these, and refuses to stage a release that names one which it does not know.

use serde::{Deserialize, Serialize};
use std::{ffi::OsStr, path::Path};
use tidewater_base::{Digest, Manifest};

/// The condition that every member holds every kept night, which the [gate](tidewater_protocol::membership::Obstacle) sees to.
pub(crate) const KEPT_SHARES: &str = "kept-shares";
/// The conditions that this build can keep to.
pub(super) const CONDITIONS: [&str; 1] = [KEPT_SHARES];
/// An earlier build would not know to set an argument, and a probe that predates it would refuse one.
pub(super) const CONDITIONS_VARIABLE: &str = "TIDEWATER_SWITCH_CONDITIONS";

/// The arguments that check a folder.
pub(super) fn probe(folder: &Path) -> Vec<&OsStr> {
    let words = ["upgrade", "probe", "--state-on-stdin", "--folder"].map(OsStr::new);
    [&words[..], &[folder.as_ref()]].concat()
}

/// The arguments that make a test run for a folder, in a scratch folder that does not exist yet.
pub(super) fn test_run<'a>(folder: &'a Path, scratch: &'a Path) -> Vec<&'a OsStr> {
    let words = ["upgrade", "test-run", "--folder"].map(OsStr::new);
    [&words[..], &[folder.as_ref(), "--scratch".as_ref(), scratch.as_ref()]].concat()
}

/// What a release says of itself once it has passed its check.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probed {
    /// The release.
    #[serde(flatten)]
    pub manifest: Manifest,
    /// The conditions that must hold when the folder's release ends.
    #[serde(default)]
    pub conditions: Vec<String>,
}

/// What a test run is to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TestOrder {
    /// The digest of the approval, which covers the roster.
    pub approval: Digest,
    /// The members that have staged the release.
    pub members: Vec<String>,
    /// The prefixes for which a quorum has a standing order.
    pub series: Vec<String>,
    /// How long it has.
    pub seconds: u64,
    /// The conditions that the node can keep to before it votes for the switch. Versions 0.4.0, 0.4.1 and 0.5.0 name none.
    #[serde(default)]
    pub conditions: Vec<String>,
}

/// How far a test run has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "kebab-case")]
pub enum TestEvent {
    /// The test run serves with a quorum.
    Linked,
    /// The test run has every result, and stays for the others for a minute at most.
    Passed,
    /// The test run gives up, as too few members are in it.
    Alone,
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde::de::DeserializeOwned;
    use serde_json::{Value, json};

    fn is_kept<T: Serialize + DeserializeOwned>(golden: &Value) -> bool {
        let mut grown = golden.clone();
        grown["added"] = true.into();
        json!(serde_json::from_value::<T>(grown).unwrap()) == *golden
    }

    #[test]
    fn the_golden_contract_holds_also_with_fields_added() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/golden/frozen/commands.json");
        let golden: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        let words = |all: Vec<&OsStr>| json!(Vec::from_iter(all.iter().map(|it| it.to_str())));
        let (checks, runs) = (&golden["probe"], &golden["test-run"]);
        assert_eq!(words(probe("FOLDER".as_ref())), checks["arguments"]);
        assert_eq!(words(test_run("FOLDER".as_ref(), "SCRATCH".as_ref())), runs["arguments"]);
        assert!(is_kept::<Probed>(&checks["output"]) && is_kept::<TestOrder>(&runs["input"]));
        assert_eq!(checks["environment"], json!([CONDITIONS_VARIABLE]));
        assert_eq!(json!([TestEvent::Linked, TestEvent::Passed]), runs["output"]);
        assert!(is_kept::<TestEvent>(&runs["output"][1]));
    }
}
