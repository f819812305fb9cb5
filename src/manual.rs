//! Generates the manual's pages of commands, exit codes and settings, and checks the commands that
//! the other pages show.

use crate::{
    Cli,
    failure::{EXIT_CODES, Kind, exit_code},
};
use clap::{Arg, Command, CommandFactory, error::ErrorKind};
use serde_json::{Value, json};
use std::{collections::BTreeMap, fs, process::ExitCode};
use syn::{Attribute, Expr, Item, Lit};
use tidewater_folder::{Config, NetworkConfig, config::FilersConfig};
use tidewater_golden::{markdown_table, page, repository, sources};

/// `clap-markdown` does not fit here, as it panics on options that conflict with a global one.
#[test]
fn golden_page_of_commands_is_current() {
    let mut root = Cli::command().disable_help_subcommand(true);
    root.build();
    let common = arguments(root.get_arguments());
    let mut commands = Vec::new();
    collect(&root, &mut commands);
    let name = |command: &Command| command.get_bin_name().unwrap().to_owned();
    let about = |command: &Command| format!("{}.", command.get_about().unwrap());
    let index = commands.iter().map(|command| {
        let anchor = name(command).replace(' ', "-");
        [
            format!("[`{}`](#{anchor})", name(command).trim_start_matches("tidewater ")),
            about(command),
        ]
    });
    let index = markdown_table(["Command", "What it does"], index);
    let mut text = format!("{index}\n## Common options\n\n{common}");
    for command in commands {
        let usage = command
            .clone()
            .render_usage()
            .to_string()
            .replace("Usage: ", "")
            .replace("\n       ", "\n");
        let own = arguments(command.get_arguments().filter(|argument| !argument.is_global_set()));
        text += &format!(
            "\n## `{}`\n\n{}\n\n```text\n{usage}\n```\n\n{own}",
            name(command),
            about(command)
        );
    }
    page("commands", &text.replace("\n\n\n", "\n\n"));
}

/// Adds each subcommand that can be run, at any depth.
fn collect<'a>(parent: &'a Command, commands: &mut Vec<&'a Command>) {
    for command in parent
        .get_subcommands()
        .filter(|command| !command.is_hide_set() && command.get_name() != "help")
    {
        if !command.is_subcommand_required_set() {
            commands.push(command);
        }
        collect(command, commands);
    }
}

/// A table of the arguments that `--help` lists, or nothing if there are none.
fn arguments<'a>(arguments: impl Iterator<Item = &'a Arg>) -> String {
    let listed =
        arguments.filter(|argument| !argument.is_hide_set() && argument.get_id() != "help");
    let rows = listed.map(|argument| {
        let help = argument.get_help().map(ToString::to_string).unwrap_or_default();
        let mut meaning =
            format!("{}.", help.replace(" [default: ", ". Default: ").trim_end_matches(']'));
        if argument.get_action().takes_values() {
            let values = argument.get_possible_values();
            if !values.is_empty() {
                let names: Vec<_> = values.iter().map(|value| value.get_name()).collect();
                meaning += &format!(" One of `{}`.", names.join("`, `"));
            }
            for default in argument.get_default_values() {
                meaning += &format!(" Default: `{}`.", default.display());
            }
        }
        if let Some(variable) = argument.get_env() {
            meaning += &format!(" Also read from `{}`.", variable.display());
        }
        let short = argument.get_short().map(|letter| format!("`-{letter}`, ")).unwrap_or_default();
        [format!("{short}`{argument}`"), meaning]
    });
    let rows: Vec<_> = rows.collect();
    if rows.is_empty() { String::new() } else { markdown_table(["Argument", "Meaning"], rows) }
}

#[test]
fn golden_page_of_exit_codes_is_current() {
    use Kind::{Failed, Invalid, Outdated, Refused, Timeout, Unavailable, Unconfirmed, Unsound};
    let kinds = [Failed, Invalid, Unavailable, Unconfirmed, Refused, Timeout, Unsound, Outdated];
    let rows = EXIT_CODES.lines().skip(1).map(|line| {
        let (code, meaning) = line.trim().split_once("  ").unwrap();
        let names = kinds.iter().filter(|kind| {
            exit_code(&kind.because("")) == ExitCode::from(code.parse::<u8>().unwrap())
        });
        let names: Vec<_> = names.map(|kind| json!(kind).to_string().replace('"', "`")).collect();
        [
            code.into(),
            names.join(" or "),
            format!("{}{}.", meaning[..1].to_uppercase(), &meaning[1..]),
        ]
    });
    page("exit-codes", &markdown_table(["Code", "`error`", "Meaning"], rows));
}

#[test]
fn golden_page_of_settings_is_current() {
    let structs = settings_by_struct();
    let mut filers = json!(FilersConfig::at(Config::default().listen));
    filers["listen"].take();
    let sections = [
        ("Top level", "Config", json!(Config::default())),
        ("`[tls]`", "Tls", Value::Null),
        ("`[filers]`", "FilersConfig", filers),
        ("`[network]`", "NetworkConfig", json!(NetworkConfig::default())),
        ("`[policy]`", "Policy", Value::Null),
    ];
    let sections = sections.map(|(title, name, defaults)| {
        let rows = structs[name].iter().map(|(key, meaning)| {
            let default = defaults.get(key).filter(|value| !value.is_null());
            [
                format!("`{key}`"),
                default.map_or(String::new(), |value| format!("`{value}`")),
                meaning.clone(),
            ]
        });
        format!("## {title}\n\n{}", markdown_table(["Setting", "Default", "Meaning"], rows))
    });
    page("settings", &sections.join("\n"));
}

/// The public fields of each struct in the crate that reads `node.toml`, with their summaries.
fn settings_by_struct() -> BTreeMap<String, Vec<(String, String)>> {
    let files = sources(repository().join("crates/folder/src"));
    let items = files
        .iter()
        .flat_map(|file| syn::parse_file(&fs::read_to_string(file).unwrap()).unwrap().items);
    let structs = items.filter_map(|item| {
        let Item::Struct(item) = item else { return None };
        let fields =
            item.fields.iter().filter(|field| matches!(field.vis, syn::Visibility::Public(_)));
        let fields = fields
            .filter_map(|field| Some((field.ident.as_ref()?.to_string(), summary(&field.attrs))));
        Some((item.ident.to_string(), fields.collect()))
    });
    structs.collect()
}

/// The first paragraph of a doc comment. Any later ones are for contributors.
fn summary(attributes: &[Attribute]) -> String {
    let lines = attributes.iter().filter_map(|attribute| {
        let Expr::Lit(value) = &attribute.meta.require_name_value().ok()?.value else {
            return None;
        };
        let Lit::Str(line) = &value.lit else { return None };
        Some(line.value().trim().to_owned())
    });
    lines.take_while(|line| !line.is_empty()).collect::<Vec<_>>().join(" ")
}

/// Other tests run the guides' commands. This one also covers those that need root, a secret store or
/// a second host.
#[test]
fn every_command_that_the_manual_shows_exists_with_its_options() {
    let mut count = 0;
    for path in sources(repository().join("docs")) {
        let is_for_users =
            !path.iter().any(|part| part == "internals") && !path.ends_with("upgrade-notes.md");
        if !is_for_users || path.extension() != Some("md".as_ref()) {
            continue;
        }
        let text = fs::read_to_string(&path).unwrap().replace("\\\n", "");
        let blocks = text
            .split("```")
            .filter(|block| block.starts_with("sh\n") || block.starts_with("console\n"));
        for line in
            blocks.flat_map(str::lines).map(str::trim).filter(|line| line.starts_with("tidewater "))
        {
            let words = shlex::split(&without_substitutions(line)).unwrap();
            let words = words
                .into_iter()
                .take_while(|word| !matches!(word.as_str(), ">" | "2>" | "||" | "$@"));
            if let Err(error) = Cli::command().try_get_matches_from(words) {
                // A placeholder such as FINGERPRINT is no valid value.
                assert_eq!(
                    error.kind(),
                    ErrorKind::ValueValidation,
                    "{}: {line}\n{error}",
                    path.display()
                );
            }
            count += 1;
        }
    }
    assert!(count > 100, "only {count} commands were found");
}

/// The line with a digit in place of each `$(...)`.
fn without_substitutions(line: &str) -> String {
    let mut parts = line.split("$(");
    let first = parts.next().unwrap_or_default().to_owned();
    parts.fold(first, |line, part| format!("{line}1{}", part.split_once(')').unwrap().1))
}
