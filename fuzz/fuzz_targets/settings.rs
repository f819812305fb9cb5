//! A `node.toml`, to its reader, and the clearing job's text, edited, to the policy in it.

#![no_main]

use libfuzzer_sys::fuzz_target;
use std::{fs, sync::LazyLock};
use tidewater_folder::Folder;
use tidewater_fuzz::{Script, scratch};
use tidewater_program::{
    Job,
    library::{ClearingText, Disclosure, Floor, with_currency, with_window},
};

/// Reading the settings runs none of their commands, and opens none of their addresses.
static FOLDER: LazyLock<Folder> = LazyLock::new(|| Folder::at(scratch()));

const SETTINGS: &str = r#"format = 1
gateways = ["dmz.example:8443"]
keep_results = "400d"
[filers]
address = "filers.example:443"
balancers = ["10.1.0.0/24", "::1"]
tls = { certificate = "a.crt", key = "a.key" }
[network]
door = "none"
proxy = "http://proxy.example:3128"
[policy]
approvers = 2
disclose = ["alerts"]
readers = []
keep = "7d"
token_days = 90
[addresses]
birch = "10.20.0.2:7400"
"#;

fuzz_target!(|data: &[u8]| {
    let mut script = Script(data);
    let edited = script.edit(SETTINGS.as_bytes());
    fs::write(FOLDER.config_path(), &edited).unwrap();
    let Ok(config) = FOLDER.config() else { return assert_ne!(edited, SETTINGS) };
    FOLDER.set_config(&config).unwrap();
    assert!(FOLDER.config().unwrap() == config);

    let form = ClearingText {
        level: Disclosure::ALL[script.below(3)],
        is_long: script.below(2) == 1,
        floor: [Floor::None, Floor::Above(100_050)][script.below(2)],
        ..ClearingText::default()
    };
    let source = with_currency(&with_window(&form.source(), Some(64)), Some("USD"));
    let source = String::from_utf8_lossy(&script.edit(source.as_bytes())).into_owned();
    let floor = Floor::of(&source);
    assert_eq!(floor.to_string().parse(), Ok(floor));
    _ = ClearingText::of_source(&source);
    let job = Job { source, ..Job::default() };
    if config.policy.objection_to(&job).is_none() && config.policy.programs.is_none() {
        let is_listed = |levels: &Vec<_>| {
            ClearingText::of(&job).is_some_and(|form| levels.contains(&form.level))
        };
        assert!(config.policy.disclose.as_ref().is_none_or(is_listed));
    }
});
