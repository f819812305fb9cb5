//! The bank's policy, which is `[policy]` in `node.toml`.

use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use tidewater_base::Digest;
use tidewater_program::{
    Job, Reader, ReaderKey, declarations,
    kept::Period,
    library::{Disclosure, level},
};

/// Limits on what the bank approves and files for. A setting that is left out limits nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// How many persons must agree to terms, an order, a publication, a roster, an upgrade or a token.
    pub approvers: Option<u8>,
    /// The disclosure levels at which the bank takes part in the clearing job.
    pub disclose: Option<Vec<Disclosure>>,
    /// The digests of the other programs that the bank takes part in. Any of those could show more
    /// than a level does, so with `disclose` set, the default is none.
    ///
    /// [`Self::digest_of`] gives a program's digest.
    pub programs: Option<Vec<Digest>>,
    /// The keys of the readers that a job may have. A name would not do, since any key can be given any name.
    pub readers: Option<Vec<String>>,
    /// The longest that a night may be kept for later queries, such as `7d`, or `none`.
    pub keep: Option<String>,
    /// The most days that a new token may last.
    pub token_days: Option<u32>,
    /// A PEM file, named from the bank's folder, with the authorities that issue its staff's client certificates.
    pub client_ca: Option<PathBuf>,
}

impl Policy {
    /// Whether it has no setting at all.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// How many persons a change needs.
    pub fn persons_needed(&self) -> usize {
        self.approvers.map_or(1, usize::from)
    }

    /// Whether it could forbid any job.
    pub fn limits_jobs(&self) -> bool {
        self.disclose.is_some()
            || self.programs.is_some()
            || self.readers.is_some()
            || self.keep.is_some()
    }

    /// The digest of a program's text, by which `programs` names it.
    pub fn digest_of(source: &str) -> Digest {
        Digest::of("tidewater 7 program in a policy", source)
    }

    /// Says what is wrong with the settings, if anything is.
    pub(crate) fn check(&self) -> Result<(), &'static str> {
        if self.approvers == Some(0) || self.token_days == Some(0) {
            return Err("`approvers` and `token_days` in [policy] must be at least 1");
        }
        if self.readers.iter().flatten().any(|key| key.parse::<ReaderKey>().is_err()) {
            return Err("`readers` in [policy] lists readers' keys, as in the file of readers");
        }
        if self.keep.as_ref().is_some_and(|keep| keep != "none" && keep.parse::<Period>().is_err())
        {
            return Err("`keep` in [policy] must be a period such as \"7d\", or \"none\"");
        }
        Ok(())
    }

    /// Why the policy forbids a job, if it does.
    pub fn objection_to(&self, job: &Job) -> Option<String> {
        if !self.limits_jobs() {
            return None;
        }
        self.objection_to_program(job)
            .or_else(|| self.objection_to_readers(job))
            .or_else(|| self.objection_to_keeping(job))
    }

    fn objection_to_program(&self, job: &Job) -> Option<String> {
        if let Some(level) = level(job) {
            let is_allowed = self.disclose.as_ref()?.contains(&level);
            return (!is_allowed).then(|| format!("`disclose` does not list the level `{level}`"));
        }
        let digest = Self::digest_of(&job.source);
        let is_allowed = match &self.programs {
            Some(programs) => programs.contains(&digest),
            None => self.disclose.is_none(),
        };
        (!is_allowed).then(|| format!("`programs` does not list its program, {digest}"))
    }

    fn objection_to_readers(&self, job: &Job) -> Option<String> {
        let allowed = self.readers.as_ref()?;
        let is_allowed = |reader: &Reader| {
            allowed.iter().any(|key| key.parse().is_ok_and(|key: ReaderKey| key == reader.key))
        };
        let Reader { name, key } = Reader::all_of(job).find(|reader| !is_allowed(reader))?;
        Some(format!("`readers` does not list the key of its reader {name:?}, {key}"))
    }

    fn objection_to_keeping(&self, job: &Job) -> Option<String> {
        let allowed = self.keep.as_ref()?;
        let most = allowed.parse().map_or(0, Period::seconds);
        // A text that cannot be parsed cannot run either.
        let asked = Period::new(declarations(&job.source).ok()?.keep_seconds?)?;
        (asked.seconds() > most)
            .then(|| format!("it keeps the night for {asked}, and `keep` is \"{allowed}\""))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_program::library::{clearing, with_keep};

    fn policy(text: &str) -> Policy {
        let policy: Policy = toml::from_str(text).unwrap();
        policy.check().unwrap();
        policy
    }

    fn at(level: Disclosure) -> Job {
        clearing(level, vec!["cell".into()], vec!["group".into()], vec![0], vec![1])
    }

    #[test]
    fn a_limit_on_levels_is_not_escaped_by_another_program() {
        let mut edited = at(Disclosure::Groups);
        edited.source += "output all[bank, cell]: decimal(2) = amount\n";
        let levels = policy("disclose = ['alerts', 'groups']");
        assert_eq!(levels.objection_to(&at(Disclosure::Groups)), None);
        assert!(levels.objection_to(&at(Disclosure::Cells)).unwrap().contains("`cells`"));
        let digest = Policy::digest_of(&edited.source).to_string();
        assert!(levels.objection_to(&edited).unwrap().contains(&digest));

        let listed = policy(&format!("disclose = []\nprograms = ['{digest}']"));
        assert_eq!(listed.objection_to(&edited), None);
        assert_eq!(policy("keep = '1d'").objection_to(&edited), None);
        assert_eq!(policy("programs = []").objection_to(&at(Disclosure::Cells)), None);
    }

    #[test]
    fn a_night_is_kept_no_longer_than_the_policy_says() {
        let is_allowed = |most: &str, asked: Option<&str>| {
            let job = with_keep(at(Disclosure::Groups), asked.map(|text| text.parse().unwrap()));
            policy(&format!("keep = '{most}'")).objection_to(&job).is_none()
        };
        assert!(is_allowed("7d", Some("7d")) && is_allowed("none", None));
        assert!(!is_allowed("7d", Some("169h")) && !is_allowed("none", Some("1s")));
    }

    #[test]
    fn a_setting_that_cannot_be_read_is_never_taken_for_no_limit() {
        for text in ["keep = 'a week'", "readers = ['supervisor']", "disclosure = []"] {
            let read = toml::from_str::<Policy>(text);
            assert!(!read.is_ok_and(|policy| policy.check().is_ok()), "{text}");
        }
    }
}
