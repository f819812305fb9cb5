//! Reads and writes `node.toml`.

use super::Folder;
use crate::{
    Config, Error,
    api::{FORMAT, check_format},
    files,
};
use tidewater_protocol::RELEASE;
use tidewater_store::Owner;

/// Settings that earlier releases wrote, and that the upgrade drops.
const RETIRED_SETTINGS: [&str; 1] = ["handover_grace_s"];

impl Folder {
    /// The settings.
    pub fn config(&self) -> Result<Config, Error> {
        let path = self.config_path();
        if !files::exists(&path)? {
            return Err(Error::file(&self.path, "it has no node.toml, so it is no bank's folder"));
        }
        // An upgrade may begin in between, so the owner is read before the settings.
        let owner = Owner::of(&self.archive_path()).ok().flatten();
        let mut text = files::read_text(&path)?;
        if owner.is_none_or(|owner| owner.release.number < RELEASE) {
            text = without_retired_settings(&text);
        }
        parse_config(&text).map_err(|cause| Error::file(path, cause))
    }

    /// Takes the settings that only earlier releases had out of `node.toml`, and keeps its comments.
    pub(crate) fn drop_retired_settings(&self) -> Result<(), Error> {
        let text = files::read_text(&self.config_path())?;
        let kept = without_retired_settings(&text);
        if kept == text { Ok(()) } else { files::write_text(&self.config_path(), &kept) }
    }

    /// Replaces the settings. A running node reads them at its next start.
    pub fn set_config(&self, config: &Config) -> Result<(), Error> {
        config.check().map_err(|cause| Error::file(self.config_path(), cause))?;
        let body = toml::to_string(config).expect("settings are plain values");
        files::write_text(&self.config_path(), &format!("format = {FORMAT}\n{body}"))
    }
}

fn without_retired_settings(text: &str) -> String {
    let is_retired = |line: &str| {
        line.split_once('=').is_some_and(|(name, _)| RETIRED_SETTINGS.contains(&name.trim()))
    };
    text.split_inclusive('\n').filter(|line| !is_retired(line)).collect()
}

fn parse_config(text: &str) -> Result<Config, String> {
    let mut table: toml::Table = text.parse().map_err(|cause| format!("{cause}"))?;
    let format = table.remove("format").and_then(|format| format.as_integer()?.try_into().ok());
    check_format(format.ok_or("it must start with `format = 1`")?)?;
    let config: Config = table.try_into().map_err(|cause| format!("{cause}"))?;
    config.check()?;
    Ok(config)
}
