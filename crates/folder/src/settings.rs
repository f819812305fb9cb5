//! Reads and writes `node.toml`.

use super::Folder;
use crate::{Config, Error, files};
use tidewater_api::{FORMAT, check_format};

impl Folder {
    /// The settings.
    pub fn config(&self) -> Result<Config, Error> {
        let path = self.config_path();
        if !files::exists(&path)? {
            return Err(Error::file(&self.path, "it has no node.toml, so it is no bank's folder"));
        }
        let parsed = parse_config(&files::read_text(&path)?);
        let mut config = parsed.map_err(|cause| Error::file(&path, cause))?;
        if config.network.proxy_credentials_command.is_some() {
            config.network.source = path;
        }
        Ok(config)
    }

    /// Replaces the settings. A running node reads them at its next start.
    pub fn set_config(&self, config: &Config) -> Result<(), Error> {
        config.check().map_err(|cause| Error::file(self.config_path(), cause))?;
        let body = toml::to_string(config).expect("settings are plain values");
        files::write_text(&self.config_path(), &format!("format = {FORMAT}\n{body}"))
    }
}

/// Names the faulty line without quoting it, as a proxy's password may have been written there.
fn describe_syntax(text: &str, cause: &toml::de::Error) -> String {
    let start = cause.span().map_or(0, |span| span.start);
    let line = 1 + text.bytes().take(start).filter(|byte| *byte == b'\n').count();
    format!("line {line} is not valid TOML: {}", cause.message().trim_end())
}

fn parse_config(text: &str) -> Result<Config, String> {
    let mut table: toml::Table = text.parse().map_err(|cause| describe_syntax(text, &cause))?;
    let format = table.remove("format").and_then(|format| format.as_integer()?.try_into().ok());
    check_format(format.ok_or("it must start with `format = 1`")?)?;
    // A retired setting. No migration removes it, since the file may be read-only.
    table.remove("handover_grace_s");
    let config: Config = table.try_into().map_err(|cause| format!("{cause}"))?;
    config.check()?;
    Ok(config)
}
