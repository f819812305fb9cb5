//! What the commands share that fetch something from members' listeners.

use crate::{
    binary,
    context::{Context, Patience, printable},
    failure::Kind,
};
use anyhow::Result;
use clap::Args;
use std::{
    sync::Once,
    time::{Duration, Instant},
};
use tidewater_api::{Code, Problem};
use tidewater_base::Digest;
use tidewater_client::ClientError;
use tidewater_filer::{Carrier, FilingError, Outsider, Stage, Wishes};

/// Whom to ask, and for how long.
#[derive(Args)]
pub struct Via {
    /// A member's listener, such as `https://filers.alder.example:7402`; give several
    #[arg(long, value_name = "URL", required = true)]
    pub via: Vec<String>,
    #[command(flatten)]
    pub patience: Patience,
}

/// The same, for a command that waits only if it is told to.
#[derive(Args)]
pub struct Listeners {
    #[command(flatten)]
    via: Via,
    /// First wait until the night has its result
    #[arg(long)]
    wait: bool,
}

impl Listeners {
    /// [`Via::ask`].
    pub fn ask<T>(
        &self,
        context: &Context,
        outsider: &Outsider,
        work: impl FnOnce(&[Carrier], (bool, Wishes)) -> Result<T, FilingError>,
    ) -> Result<T> {
        self.via.ask(context, outsider, self.wait, work)
    }
}

impl Via {
    /// Runs `work`, which is told whether to wait. If the members' release has moved on, so does the folder.
    pub fn ask<T>(
        &self,
        context: &Context,
        outsider: &Outsider,
        waits: bool,
        work: impl FnOnce(&[Carrier], (bool, Wishes)) -> Result<T, FilingError>,
    ) -> Result<T> {
        self.reach(
            context,
            outsider,
            "Waiting",
            |_| (),
            |via, wishes| {
                work(via, (waits, wishes)).map_err(|cause| {
                    let error = follow_or_classify(outsider, cause);
                    let is_late = waits && wishes.gives_up.is_some_and(|gives_up| gives_up());
                    match Kind::of(&error) {
                        Kind::Unavailable if is_late => Kind::Timeout.because(error),
                        _ => error,
                    }
                })
            },
        )
    }

    /// Runs `work` with the listeners and the timeout. The first reason to wait is printed after
    /// `waiting`, and `shows` gets the other stages.
    pub(crate) fn reach<T>(
        &self,
        context: &Context,
        outsider: &Outsider,
        waiting: &str,
        shows: impl Fn(Stage) + Sync,
        work: impl FnOnce(&[Carrier], Wishes) -> Result<T>,
    ) -> Result<T> {
        let (start, ca) = (Instant::now(), context.authorities()?);
        let via = self.via.iter().map(|url| Carrier::new(url, ca.as_deref()));
        let via = via.collect::<Result<Vec<_>, _>>()?;
        binary::claim(outsider.path())?;
        if !context.json {
            outsider.ask_for_plan(&via, binary::warn_of);
        }
        let said_why = Once::new();
        let watches = |stage: Stage| match stage {
            Stage::Finding(news) if !context.json => {
                said_why.call_once(|| eprintln!("{waiting}: {}.", printable(news)));
            }
            _ => shows(stage),
        };
        let gives_up = || start.elapsed() >= self.patience.duration();
        // With no timeout, the outsider's own patience applies.
        let gives_up = (self.patience.duration() != Duration::MAX).then_some(&gives_up as _);
        work(&via, Wishes { gives_up, watches: Some(&watches), ..Wishes::default() })
    }
}

/// [`classify`], unless the members' release has moved on and the folder can follow it.
pub(crate) fn follow_or_classify(outsider: &Outsider, cause: FilingError) -> anyhow::Error {
    match cause {
        FilingError::Outdated(release) => {
            binary::follow(outsider.path(), release).unwrap_or_else(|| classify(cause))
        }
        _ => classify(cause),
    }
}

/// Gives an error its exit code.
pub(crate) fn classify(error: FilingError) -> anyhow::Error {
    match error {
        FilingError::Folder(cause) => cause.into(),
        FilingError::Carrier(ClientError::Unreachable { .. }) => Kind::Unavailable.because(error),
        FilingError::Carrier(cause) => cause.into(),
        FilingError::Untrusted(_) | FilingError::Foreign(_) => Kind::Unsound.because(error),
        FilingError::Invalid(_) => Kind::Invalid.because(error),
        FilingError::NotYet(_) | FilingError::HandedOver | FilingError::Unknown(_) => {
            Kind::Unavailable.because(error)
        }
        FilingError::Unfit(_) | FilingError::Refused(_) => Kind::Refused.because(error),
        FilingError::Taken { revision, message } => {
            let problem =
                Problem { revision: Some(revision.get()), ..Problem::new(Code::Taken, message) };
            ClientError::Refused(problem).into()
        }
        FilingError::Unprovable(_)
        | FilingError::Uncompared(..)
        | FilingError::OtherSalt(..)
        | FilingError::Withheld(_) => Kind::Failed.because(error),
        FilingError::Outdated(_) => Kind::Outdated.because(error),
        FilingError::Timeout(_) => Kind::Timeout.because(error),
    }
}

/// Reads a roster's fingerprint.
pub fn fingerprint(text: &str) -> Result<Digest, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "give all 64 hexadecimal digits")
}
