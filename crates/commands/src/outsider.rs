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
use tidewater_client::{ClientError, Proxy};
use tidewater_filer::{Carrier, FilingError, KnownListener, Outsider, Stage, Wishes};

/// Whom to ask, and for how long.
#[derive(Args)]
pub struct Via {
    /// A member's listener, such as `https://filers.alder.example:7402`; give several [default: those that
    /// the folder knows]
    #[arg(long, value_name = "URL")]
    pub via: Vec<String>,
    /// Reach them through this proxy, such as `http://proxy.example:3128`, or `none` [default: HTTPS_PROXY,
    /// but for the hosts in NO_PROXY]
    #[arg(long, value_name = "URL", env = "TIDEWATER_PROXY", hide_env_values = true)]
    proxy: Option<String>,
    #[command(flatten)]
    pub patience: Patience,
    /// Whether it serves a daily job. That adds the listeners that members have announced to any that are
    /// given, and waits for as long as it takes.
    #[arg(skip)]
    is_job: bool,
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
    /// The same for one step of a daily job that began at `start`.
    pub(crate) fn for_job(&self, start: Instant) -> Self {
        let (via, proxy) = (self.via.clone(), self.proxy.clone());
        Self { via, proxy, patience: self.patience.since(start), is_job: true }
    }

    /// Runs `work`. If that ends with "not yet" once the timeout has passed, it has timed out.
    pub(crate) fn within_time<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let start = Instant::now();
        work().map_err(|error| match Kind::of(&error) {
            Kind::Unavailable if start.elapsed() >= self.patience.duration() => {
                Kind::Timeout.because(error)
            }
            _ => error,
        })
    }

    fn is_given(&self, listener: &Carrier) -> bool {
        self.via.iter().any(|url| url.trim_end_matches('/') == listener.url())
    }

    fn carriers(&self, context: &Context, outsider: &Outsider) -> Result<Vec<Carrier>> {
        let listeners = match self.is_job || self.via.is_empty() {
            true => outsider.listeners()?,
            false => Default::default(),
        };
        let known = listeners.with_given(&self.via);
        let listeners = known.all();
        if listeners.is_empty() {
            let cause = "this folder knows no listener yet; name some members' with --via, which it \
                         then remembers";
            return Err(Kind::Invalid.because(cause));
        }
        let proxy = match self.proxy.as_deref().filter(|url| !url.is_empty()) {
            Some(url) => Proxy::at(url),
            None => Proxy::from_environment(|name| std::env::var(name).ok()),
        };
        let proxy = proxy.map_err(|cause| Kind::Invalid.because(cause))?;
        let ca = context.authorities()?;
        let carrier = |KnownListener { url, is_spare }| {
            Ok(Carrier::through(&url, ca.as_deref(), &proxy, known.named_by(&url))?.spare(is_spare))
        };
        listeners.into_iter().map(carrier).collect()
    }

    /// Runs `work`, which is told whether to wait. If the members' release has moved on, so does the folder.
    pub fn ask<T>(
        &self,
        context: &Context,
        outsider: &Outsider,
        waits: bool,
        work: impl FnOnce(&[Carrier], (bool, Wishes)) -> Result<T, FilingError>,
    ) -> Result<T> {
        let work = |via: &[Carrier], wishes: Wishes| {
            work(via, (waits, wishes)).map_err(|cause| follow_or_classify(outsider, cause))
        };
        let ask = || self.reach(context, outsider, "Waiting", |_| (), work);
        if waits { self.within_time(ask) } else { ask() }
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
        let (start, via) = (Instant::now(), self.carriers(context, outsider)?);
        binary::claim(outsider.path())?;
        // A job has several steps, and one warning is enough.
        static ASKED_FOR_PLAN: Once = Once::new();
        if !context.json {
            ASKED_FOR_PLAN.call_once(|| outsider.ask_for_plan(&via, binary::warn_of));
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
        let is_own_patience = self.patience.duration() == Duration::MAX && !self.is_job;
        let gives_up = (!is_own_patience).then_some(&gives_up as _);
        let done = work(&via, Wishes { gives_up, watches: Some(&watches), ..Wishes::default() });
        // Addresses at which nobody has answered must not replace those that the folder has.
        if via.iter().any(|listener| listener.has_answered() && self.is_given(listener)) {
            // A folder that cannot be written to only fails to spare the next command its --via.
            drop(outsider.remember_listeners(&self.via));
        }
        done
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
        FilingError::Outdated(_) | FilingError::Ahead => Kind::Outdated.because(error),
        FilingError::Timeout(_) => Kind::Timeout.because(error),
    }
}

/// Reads a roster's fingerprint.
pub fn fingerprint(text: &str) -> Result<Digest, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "give all 64 hexadecimal digits")
}
