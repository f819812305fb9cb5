//! The two commands that a node of an earlier release runs. Their input, output and exit codes never change.

use crate::{
    context::{Context, write_out},
    failure::Kind,
};
use anyhow::Result;
use serde::Serialize;
use std::{
    io::{self, Read, stdin},
    path::Path,
    process, thread,
};
use tidewater_node::Probed;

fn say(value: &impl Serialize) -> Result<()> {
    write_out((serde_json::to_string(value)? + "\n").as_bytes())
}

pub fn probe(context: &Context, state_on_stdin: bool) -> Result<()> {
    let mut state = Vec::new();
    if state_on_stdin {
        stdin().read_to_end(&mut state)?;
    }
    let checked = match state_on_stdin || context.folder().config_path().exists() {
        true => tidewater_node::probe(&context.folder(), state_on_stdin.then_some(&state)),
        // Outside a bank's folder it only says what it is.
        false => tidewater_protocol::this_manifest()
            .map(|manifest| (Probed { manifest, conditions: Vec::new() }, Vec::new()))
            .map_err(Into::into),
    };
    let (probed, advice) = checked.map_err(|cause| Kind::Unsound.because(cause))?;
    advice.iter().for_each(|line| eprintln!("{line}"));
    say(&probed)
}

pub fn test_run(context: &Context, scratch: &Path) -> Result<()> {
    let mut line = String::new();
    stdin().read_line(&mut line)?;
    let unread = |cause| {
        Kind::Invalid.because(format!("standard input has no order for a test run: {cause}"))
    };
    let order = serde_json::from_str(&line).map_err(unread)?;
    // The parent has ended, and its next start needs the port.
    thread::spawn(|| {
        drop(io::copy(&mut stdin(), &mut io::sink()));
        process::exit(Kind::Unsound as i32);
    });
    tidewater_node::init_logs(false);
    let run =
        tidewater_node::test_run(&context.folder(), scratch, &order, |event| drop(say(&event)));
    tidewater_node::flush_logs();
    run.map_err(|cause| Kind::Unsound.because(cause))
}
