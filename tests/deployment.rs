//! Follows the tutorial and the pages on rosters and upgrades with the packaged binary, and loads the sample configuration.

use std::{
    env, fs,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::Path,
    process::Command,
    thread,
    time::{Duration, Instant},
};
use tidewater_node::{Config, Folder, RELEASE};
use tidewater_ports::free_address;

const PATIENCE: Duration = Duration::from_secs(300);

/// A page's `sh` blocks.
fn blocks(page: &str) -> Vec<&str> {
    page.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0).collect()
}

/// A page's `sh` blocks, as the shell functions `NAME_1`, `NAME_2` and so on.
fn functions(name: &str, page: &str) -> String {
    let defined =
        (1..).zip(blocks(page)).map(|(number, block)| format!("{name}_{number}() {{\n{block}}}\n"));
    defined.collect::<String>().replace("FINGERPRINT", "$fingerprint")
}

/// The script, with ports that are free here in place of the manual's.
fn on_free_ports(mut script: String) -> String {
    for port in 7410..7415 {
        let free = free_address();
        script = script.replace(&format!("127.0.0.1:{port}\n"), &format!("{free}\n"));
    }
    script
}

/// Runs a script that stops at its first failure, and returns all that it printed.
fn run(script: &str, folder: &Path) -> String {
    let binaries = Path::new(env!("CARGO_BIN_EXE_tidewater")).parent().unwrap();
    let transcript = fs::File::create(folder.join("transcript")).unwrap();
    let mut shell = Command::new("bash")
        .args(["-euxo", "pipefail", "-c", script])
        .env("PATH", format!("{}:{}", binaries.display(), env::var("PATH").unwrap()))
        .env_remove("TIDEWATER_FOLDER")
        .current_dir(folder)
        .stdout(transcript.try_clone().unwrap())
        .stderr(transcript)
        .process_group(0)
        .spawn()
        .unwrap();
    let start = Instant::now();
    while shell.try_wait().unwrap().is_none() && start.elapsed() < PATIENCE {
        thread::sleep(Duration::from_millis(100));
    }
    let succeeded = shell.try_wait().unwrap().is_some_and(|status| status.success());
    let read = |name: &str| fs::read_to_string(folder.join(name)).unwrap_or_default();
    if !succeeded {
        // The nodes are in the shell's process group.
        let kill = format!("kill -KILL -- -{}", shell.id());
        Command::new("bash").args(["-c", &kill]).output().unwrap();
    }
    shell.wait().unwrap();
    assert!(succeeded, "{}\nalder's log:\n{}", read("transcript"), read("alder.log"));
    read("transcript")
}

/// Packages this build, and puts the package's binary first on the path. Without `dpkg` that is the
/// tarball's. A new consortium never runs the package's earlier releases, so scripts stand in for those.
const INSTALL: &str = r#"
for number in $(seq 5 $((release - 1))); do
    printf '#!/bin/sh\n[ "$2" = probe ] && echo %q\n' "{\"release\": $number}" >earlier-$number
done
chmod 755 earlier-*
"$repository/deploy/package" packages "$(command -v tidewater)" $(ls -vr earlier-*)
(cd packages && sha256sum --check SHA256SUMS)
mkdir unpacked
tar -xf packages/*.tar.gz -C unpacked --strip-components 1
cmp unpacked/deploy/tidewater.service "$repository/deploy/tidewater.service"
grep -q '^rustls v' unpacked/THIRD-PARTY.txt
python3 "$repository/.ci/links.py" unpacked
PATH=$PWD/unpacked:$PATH
if command -v dpkg; then
    dpkg-deb --field packages/*.deb Maintainer | grep -E '^.+ <.+@.+>$'
    dpkg-deb --extract packages/*.deb installed
    cmp installed/usr/lib/systemd/system/tidewater.service unpacked/deploy/tidewater.service
    cmp installed/usr/share/doc/tidewater/docs/start/tutorial.md "$repository/docs/start/tutorial.md"
    cmp installed/usr/bin/tidewater unpacked/tidewater
    [ "$(ls -v installed/usr/lib/tidewater)" = "$(seq 5 $release)" ]
    PATH=$PWD/installed/usr/bin:$PATH
fi
"#;

#[test]
fn the_guide_founds_runs_three_nights_and_changes_the_roster() {
    let root = tempfile::tempdir().unwrap();
    let repository = format!("repository='{}' release={RELEASE}", env!("CARGO_MANIFEST_DIR"));
    let mut tutorial = blocks(include_str!("../docs/start/tutorial.md"));
    let stop = tutorial.pop().unwrap();
    let script = [
        &repository,
        INSTALL,
        &tutorial.concat(),
        &functions("members", include_str!("../docs/guides/members.md")),
        &functions("rosters", include_str!("../docs/reference/rosters.md")),
        include_str!("roster_guide.sh"),
        stop,
    ];
    let transcript = run(&on_free_ports(script.concat()), root.path());
    let rows = |name: &str| {
        let text = fs::read_to_string(root.path().join(name)).unwrap();
        text.lines().skip(1).collect::<Vec<_>>().join(" ")
    };
    let stayers = "alder,counted birch,counted cedar,counted";

    assert_eq!(rows("monday/contributors.csv"), format!("{stayers} dogwood,counted"));
    // With dogwood's corrected 500.00, not its first 5000.00.
    assert_eq!(rows("monday/groups.csv"), "acme,0,1,300.15, zenith,0,1,,");
    assert_eq!(rows("monday/cells.csv"), "acme/fx,1 acme/rates,1 zenith/fx,0");

    assert_eq!(rows("tuesday/birch/contributors.csv"), format!("{stayers} dogwood,absent"));
    assert_eq!(rows("tuesday/birch/groups.csv"), "acme,0,1,, zenith,0,1,,");

    assert_eq!(rows("wednesday/contributors.csv"), format!("{stayers} elm,counted"));
    assert_eq!(rows("wednesday/groups.csv"), "acme,0,1,-200.00, zenith,1,1,,");

    let count = |start| transcript.lines().filter(|line| line.starts_with(start)).count();
    assert_eq!(count("Valid, with"), 4, "{transcript}");
    assert_eq!((count("This bank has left"), count("Stopped.")), (1, 4), "{transcript}");
    let keys = fs::read_dir(root.path().join("birch/keys")).unwrap().map(|it| it.unwrap().path());
    assert_eq!(keys.filter(|path| path.extension() == Some("key".as_ref())).count(), 1);
    for path in ["alder", "alder/keys", "alder/token", "alder/data"] {
        let mode = fs::metadata(root.path().join(path)).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{path} is open to other users");
    }
}

#[test]
fn the_page_on_staging_rehearses_a_whole_switch() {
    let root = tempfile::tempdir().unwrap();
    let page = on_free_ports(blocks(include_str!("../docs/reference/upgrades.md")).concat());
    let transcript = run(&format!("export TMPDIR=$PWD\n{page}"), root.path());
    for line in ["is staged at 3 of 4 members", "needs release 9", "Release 9 is in service."] {
        assert!(transcript.contains(line), "{line}\n{transcript}");
    }
    assert_eq!(transcript.lines().filter(|line| *line == "Stopped.").count(), 4);
}

#[test]
fn the_sample_configuration_states_the_defaults() {
    let deploy = Path::new(env!("CARGO_MANIFEST_DIR")).join("deploy");
    assert_eq!(Folder::at(deploy).config().unwrap(), Config::default());
}

#[test]
fn the_service_runs_a_valid_command() {
    for unit in [
        include_str!("../deploy/tidewater.service"),
        include_str!("../deploy/tidewater-gateway.service"),
    ] {
        let line = unit.lines().find_map(|line| line.strip_prefix("ExecStart=")).unwrap();
        let line = line.replace("${LISTEN}", "0.0.0.0:443").replace("${INSIDE}", "10.1.0.5:8443");
        let line = line.replace("$NEXT_CARD", "--card next.json");
        let line = line.replace("$FILERS", "--filers 0.0.0.0:7402");
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        assert!(
            command.args(line.split(' ').skip(1)).arg("--help").output().unwrap().status.success()
        );
    }
}

#[test]
fn the_gateways_manifest_runs_a_valid_command() {
    let manifest = include_str!("../deploy/kubernetes-gateway.yml");
    let line = manifest.lines().find_map(|line| line.trim().strip_prefix("args: ")).unwrap();
    let arguments: Vec<String> = serde_json::from_str(line).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    assert!(command.args(arguments).arg("--help").output().unwrap().status.success());
}

#[test]
fn a_consortium_is_founded_and_changed_with_members_away_and_under_kills() {
    let addresses = [(); 8].map(|()| free_address().to_string()).join(" ");
    let shim = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/processes/shim.c");
    let prelude = format!("addresses=({addresses})\ncc -shared -fPIC -o shim.so '{shim}' -ldl");
    let script = format!("{prelude}\n{}", include_str!("absentees.sh"));
    run(&script, tempfile::tempdir().unwrap().path());
}
