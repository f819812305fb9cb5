//! A bank's own folder: making it, joining a roster, rotating its key and running its node.

use crate::{binary, context::Context, failure::Kind, roster};
use anyhow::Result;
use clap::Args;
use serde_json::json;
use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{self, Path, PathBuf},
    sync::Arc,
};
use tidewater_folder::{RecoveryKeys, RecoverySecrets, advice_to_move, port_of, release};
use tidewater_net::NO_ADDRESS;
use tidewater_node::{Config, Folder};
use tidewater_protocol::release_number;

/// The arguments of `init`.
#[derive(Args)]
pub struct Init {
    /// The bank's name, as results will show it
    #[arg(long, value_parser = name)]
    name: String,
    /// The address that the other banks dial, over UDP and else TCP; `none` if this bank only dials out
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    address: Address,
    /// The UDP socket to listen on [default: every interface, at the port of --address]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The --inside address of this bank's gateway, which the node then dials; repeat it for a spare
    #[arg(long, value_name = "HOST:PORT", value_parser = gateway)]
    gateway: Vec<String>,
    /// Also serve the API on this TCP port, with TLS [default: only on the folder's Unix sockets]
    #[arg(long, value_name = "IP:PORT")]
    api: Option<SocketAddr>,
    /// Speak plain HTTP on that port, which must be on loopback of a host with no other users
    #[arg(long, requires = "api")]
    plain: bool,
    /// A shell command that prints the bank's key, which then is never written to the folder
    #[arg(long, value_name = "COMMAND")]
    key_command: Option<String>,
    /// The public half of an age key that opens the bank's records; repeat it for each custodian
    #[arg(long, value_name = "AGE_PUBLIC_KEY")]
    recovery: Vec<String>,
    /// Make such a key, and save its secret half in this file, outside the folder. A new bank needs this or
    /// --recovery, unless its address is on loopback
    #[arg(long, value_name = "FILE", conflicts_with = "recovery")]
    recovery_secret: Option<PathBuf>,
}

impl Init {
    /// Makes the folder. A repeat changes nothing, and finishes one that was cut short.
    pub fn run(self, context: &Context) -> Result<()> {
        let anywhere: IpAddr = match self.address.text.starts_with('[') {
            true => Ipv6Addr::UNSPECIFIED.into(),
            false => Ipv4Addr::UNSPECIFIED.into(),
        };
        let listen = self.listen.unwrap_or(SocketAddr::new(anywhere, self.address.port));
        // The parser of arguments would quote a secret key that was given by mistake.
        let refused = |cause: &str| Kind::Invalid.because(format!("--recovery: {cause}"));
        let keys = self.recovery.iter().map(|key| key.parse().map_err(refused));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let keys = (!keys.is_empty()).then(|| RecoveryKeys::new(keys)).transpose();
        let keys = keys.map_err(|cause| refused(&cause))?;
        let Self { api, plain, key_command, gateway: gateways, .. } = self;
        let config = Config { listen, gateways, api, plain, key_command, ..Config::default() };
        let folder = context.folder();
        let is_repeat = folder.card_path().try_exists()?;
        let needs_key = keys.is_none() && folder.recovery_keys()?.is_none();
        match &self.recovery_secret {
            Some(path) if needs_key => check_secret_path(path, &folder)?,
            None if needs_key && !self.address.is_loopback() => {
                return Err(Kind::Invalid.because(NEEDS_RECOVERY));
            }
            _ => {}
        }
        // The options that documented steps change later, as the first run had them.
        let first_path = folder.path().join("init.txt");
        let options = format!(
            "{}\n{}",
            self.address.text,
            keys.as_ref().map(ToString::to_string).unwrap_or_default()
        );
        if is_repeat {
            let is_as_first = std::fs::read(&first_path).is_ok_and(|it| it == options.as_bytes());
            let (card, own) = (folder.card()?, folder.config()?);
            let recovery = keys.as_ref().zip(folder.recovery_keys()?);
            let is_replaced = recovery.is_some_and(|(new, old)| new.to_string() != old.to_string());
            // A member's folder may lack that file, or its command may have followed one such step.
            let joined = folder.roster_path().try_exists()?.then(|| folder.roster()).transpose()?;
            let has_joined = joined.is_some();
            let earlier = folder.history()?.into_iter().flat_map(|epoch| epoch.roster.roster());
            let mut cards = earlier.chain(joined).flat_map(|roster| roster.cards().to_vec());
            let had_address =
                cards.any(|it| it.name == self.name && it.address == self.address.text);
            // What the command leaves open, the operator may have set since. A member's settings are the operator's
            // alone, since a pod runs this command at each start.
            let settings = [
                ("--listen", self.listen.is_some_and(|it| it != own.listen)),
                ("--gateway", !config.gateways.iter().all(|it| own.gateways.contains(it))),
                ("--api", api.is_some() && (api, plain) != (own.api, own.plain)),
            ];
            let differences = [
                ("--name", card.name != self.name),
                ("--address", card.address != self.address.text && !had_address && !is_as_first),
                (
                    "--key-command",
                    config.key_command.is_some() && config.key_command != own.key_command,
                ),
                ("--recovery", is_replaced && !has_joined && !is_as_first),
            ];
            let mut binding = differences.iter().chain(settings.iter().filter(|_| !has_joined));
            if let Some((option, _)) = binding.find(|(_, differs)| *differs) {
                let path = folder.path().display();
                let cause = format!(
                    "{path} already holds a bank, with another {option}; name a new folder"
                );
                return Err(Kind::Invalid.because(cause));
            }
            for (option, _) in settings.iter().filter(|(_, differs)| *differs) {
                eprintln!(
                    "warning: node.toml has another setting than {option}, and that stays in use"
                );
            }
            if is_replaced {
                eprintln!(
                    "warning: keys/recovery.pub has other keys than --recovery, and they stay in use"
                );
            }
        } else {
            Folder::create(folder.path(), &self.name, &self.address.text, &config)?;
            crate::context::write_file(
                &first_path,
                options.as_bytes(),
                tidewater_tables::Readers::Owner,
            )?;
        }
        if let (Some(keys), None) = (keys, folder.recovery_keys()?) {
            folder.set_recovery_keys(&keys)?;
        }
        let made_secret = self.recovery_secret.as_deref().filter(|_| needs_key);
        if let Some(path) = made_secret {
            folder.set_recovery_keys(&RecoveryKeys::generate(path)?)?;
        } else if let Some(path) = self.recovery_secret.as_deref().filter(|path| !path.exists()) {
            let path = path.display();
            eprintln!("warning: the folder has a recovery key, so no secret was saved in {path}");
        }
        folder.ensure_recovery_keys()?;
        // The data of an earlier release is claimed only by its upgrade.
        if !folder.data_path().try_exists()? {
            binary::claim(folder.path())?;
        }
        let advice = made_secret.map(advice_to_move).or(folder.recovery_advice()?);
        let advice = advice.unwrap_or_default();
        let next = "Send it to the other banks. All else in the folder is secret.";
        let made = if is_repeat { "This folder already has" } else { "Made" };
        print_card(context, &folder, made, &format!("{next}\n{advice}"), made_secret)
    }
}

const NEEDS_RECOVERY: &str = "the bank needs a recovery key whose secret half is not in its folder, \
    since a lost disk would take both. Give `--recovery AGE_PUBLIC_KEY`, or `--recovery-secret FILE` to \
    have one made";

/// Refuses a place for the recovery key's secret that is in the bank's folder, or that holds something else.
fn check_secret_path(path: &Path, folder: &Folder) -> Result<()> {
    let refused = |cause: &str| {
        Err(Kind::Invalid.because(format!("--recovery-secret {}: {cause}", path.display())))
    };
    if resolved(path)?.starts_with(resolved(folder.path())?) {
        return refused("that is in the bank's folder; name a file outside it");
    }
    if !path::absolute(path)?.parent().is_some_and(Path::is_dir) {
        return refused("its folder does not exist");
    }
    if path.try_exists()? && !(path.is_file() && RecoverySecrets::read(path).is_ok()) {
        return refused("that exists, and is no private file of age keys; name a new file");
    }
    Ok(())
}

/// A path without links, as far as it exists.
fn resolved(path: &Path) -> Result<PathBuf> {
    let path = path::absolute(path)?;
    let mut ancestors = path.ancestors();
    let real = ancestors
        .find_map(|base| Some(base.canonicalize().ok()?.join(path.strip_prefix(base).ok()?)));
    Ok(real.unwrap_or(path))
}

/// The arguments of `rotate-key`.
#[derive(Args)]
pub struct RotateKey {
    /// A new address for the other banks to dial [default: the present one]
    #[arg(long, value_name = "HOST:PORT", value_parser = address)]
    address: Option<Address>,
}

impl RotateKey {
    /// Makes the key and the card.
    pub fn run(self, context: &Context) -> Result<()> {
        let folder = context.folder();
        let old = folder.card()?;
        folder.new_key(&old.name, &self.address.map_or(old.address, |address| address.text))?;
        let next = "The old key serves until the banks approve a roster made with \
                    `tidewater roster change --replace CARD`.";
        print_card(context, &folder, "Made", next, None)
    }
}

fn print_card(
    context: &Context,
    folder: &Folder,
    made: &str,
    next: &str,
    made_secret: Option<&Path>,
) -> Result<()> {
    let card = folder.card()?;
    let path = folder.card_path();
    let text =
        format!("{made} a key for {}. Its public card is {}.\n{next}", card.name, path.display());
    let in_folder = folder.recovery_advice()?.map(|_| folder.recovery_secret_path());
    let to_move = made_secret.or(in_folder.as_deref()).map(|path| path.display().to_string());
    let path = path.display().to_string();
    context.print(&json!({ "card": card, "path": path, "recovery_secret": to_move }), text)
}

/// The arguments of `join`.
#[derive(Args)]
pub struct Join {
    /// The roster file
    roster: PathBuf,
    /// Its fingerprint, as the other banks have confirmed it over another channel
    #[arg(long)]
    fingerprint: String,
}

impl Join {
    /// Installs the roster.
    pub fn run(self, context: &Context) -> Result<()> {
        let folder = context.folder();
        let roster = Arc::new(roster::read_confirmed(&self.roster, &self.fingerprint)?);
        let Some(identity) = folder.identity_in(roster.clone())? else {
            let path = self.roster.display();
            let card = folder.card_path();
            let message = format!("{path} lacks this bank; have it made with {}", card.display());
            return Err(Kind::Invalid.because(message));
        };
        if folder.roster_path().try_exists()? && folder.roster()?.id() != roster.id() {
            // Leaving a roster in service would abandon inputs that this node has vouched for.
            return Err(Kind::Refused.because(format!(
                "this bank has joined another roster; change it with `tidewater roster approve`, \
                 or delete {} if that roster never came into service",
                folder.roster_path().display()
            )));
        }
        // A newcomer's package may be ahead of the consortium, and its folder may be behind.
        if let Some(served) = release::of_roster(&self.roster)
            && !folder.roster_path().try_exists()?
        {
            match release::binary(served) {
                Ok(_) if served != release_number() => {
                    release::set(folder.path(), served)?;
                    return Err(binary::run(served, std::env::args_os().skip(1)));
                }
                Err(cause) if served > release_number() => {
                    return Err(Kind::Outdated
                        .because(format!("this roster needs release {served}: {cause}")));
                }
                _ => release::set(folder.path(), release_number())?,
            }
        }
        folder.set_roster(&roster)?;
        let bank = &roster.cards()[identity.me].name;
        context.print(
            &json!({ "bank": bank, "consortium": roster.name(), "fingerprint": roster.id() }),
            format!("{bank} has joined {}. Start it with `tidewater node`.", roster.name()),
        )
    }
}

#[derive(Clone)]
struct Address {
    text: String,
    port: u16,
}

impl Address {
    /// Whether only this host can dial it, as in a rehearsal.
    fn is_loopback(&self) -> bool {
        let is_local =
            self.text.parse::<SocketAddr>().is_ok_and(|socket| socket.ip().is_loopback());
        is_local || self.text.starts_with("localhost:")
    }
}

fn address(text: &str) -> Result<Address, &'static str> {
    // A bank that only dials out listens at any port.
    let port = if text == NO_ADDRESS { Some(0) } else { port_of(text) };
    port.map(|port| Address { text: text.into(), port })
        .ok_or("give a host and port that other banks can dial, such as mpc.bank.example:7400")
}

fn gateway(text: &str) -> Result<String, &'static str> {
    port_of(text).map(|_| text.into()).ok_or("give a host and port, such as dmz.bank.internal:8443")
}

/// Parses the name of a bank or a consortium. Names are labels in CSV files, which are trimmed.
pub fn name(text: &str) -> Result<String, &'static str> {
    let fits = (1..=64).contains(&text.chars().count());
    (fits && text.trim() == text && !text.contains(char::is_control))
        .then(|| text.into())
        .ok_or("a name has 1 to 64 printable characters, and no space at either end")
}
