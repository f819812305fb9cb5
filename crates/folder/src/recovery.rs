//! The recovery keys, to which the node seals the bank's records. They are [age](https://age-encryption.org) keys.
//!
//! The node reads only the public halves. Only the command `recover` reads a secret one.

use crate::{Error, Folder, files};
use age::{
    Decryptor, Encryptor, IdentityFile,
    pq::{self, Identity},
    secrecy::ExposeSecret,
    x25519,
};
use std::{
    fmt,
    io::{Read, Write},
    path::{Path, PathBuf},
    str::FromStr,
    sync::Arc,
};
use tidewater_base::Digest;
use zeroize::Zeroizing;

/// Each adds 100 bytes to every record, or 1.5 kB if it is post-quantum.
const MAX_KEYS: usize = 16;

/// The public half of a recovery key.
#[derive(Clone)]
pub struct RecoveryKey(Arc<dyn Recipient>);

trait Recipient: age::Recipient + fmt::Display + Send + Sync {}
#[expect(deprecated, reason = "age-keygen makes such keys")]
impl Recipient for x25519::Recipient {}
impl Recipient for pq::Recipient {}

impl FromStr for RecoveryKey {
    type Err = &'static str;

    /// The error never quotes the text, which may be a secret key.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let advice =
            "give the public half of an age key, as in age1..., which age-keygen -y prints";
        #[expect(deprecated, reason = "age-keygen makes such keys")]
        let classic = text.parse().map(|key: x25519::Recipient| Self(Arc::new(key)));
        classic
            .or_else(|_| text.parse().map(|key: pq::Recipient| Self(Arc::new(key))))
            .map_err(|_| advice)
    }
}

impl fmt::Display for RecoveryKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The keys of a bank's custodians. Any one of them opens its records.
#[derive(Clone)]
pub struct RecoveryKeys(Vec<RecoveryKey>);

impl RecoveryKeys {
    /// Makes a key, and adds its secret half to a file. It is post-quantum, as others keep the bank's
    /// records for years.
    pub fn generate(secret_path: &Path) -> Result<Self, Error> {
        // A secret that is there may open older records, so it stays in the file.
        let before = files::exists(secret_path)?.then(|| files::read_text(secret_path));
        let before =
            Zeroizing::new(before.transpose()?.map_or_else(String::new, |text| text + "\n"));
        let key = Identity::generate();
        let (public, secret) = (key.to_public(), key.to_string());
        let text = format!("{}# public key: {public}\n{}\n", *before, secret.expose_secret());
        files::write_text(secret_path, &Zeroizing::new(text))?;
        Ok(Self(vec![RecoveryKey(Arc::new(public))]))
    }

    /// One to sixteen keys, in any order.
    pub fn new(mut keys: Vec<RecoveryKey>) -> Result<Self, String> {
        keys.sort_by_key(RecoveryKey::to_string);
        keys.dedup_by_key(|key| key.to_string());
        if !(1..=MAX_KEYS).contains(&keys.len()) {
            return Err(format!("a bank has 1 to {MAX_KEYS} recovery keys, not {}", keys.len()));
        }
        let keys = Self(keys);
        let mixed = "age does not mix post-quantum keys with others; give keys of one kind";
        keys.encryptor().ok_or(mixed)?;
        Ok(keys)
    }

    fn encryptor(&self) -> Option<Encryptor> {
        Encryptor::with_recipients(self.0.iter().map(|key| &*key.0 as &dyn age::Recipient)).ok()
    }

    /// Reads a file of age recipients: one a line, with comments after `#`.
    fn parse(text: &str) -> Result<Self, String> {
        let lines = text.lines().map(str::trim).zip(1..);
        let lines = lines.filter(|(line, _)| !line.is_empty() && !line.starts_with('#'));
        let key =
            |(line, at): (&str, u32)| line.parse().map_err(|cause| format!("line {at}: {cause}"));
        Self::new(lines.map(key).collect::<Result<_, _>>()?)
    }

    /// Names them.
    pub fn digest(&self) -> Digest {
        Digest::of("tidewater 1 recovery keys", &self.to_string())
    }

    /// An age file that each of the keys opens.
    pub fn seal(&self, plain: &[u8]) -> Vec<u8> {
        let encryptor = self.encryptor().expect("there are keys, of one kind");
        let sealed = encryptor.wrap_output(Vec::new()).and_then(|mut file| {
            file.write_all(plain)?;
            file.finish()
        });
        sealed.expect("memory takes every write")
    }
}

impl fmt::Display for RecoveryKeys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|key| writeln!(f, "{key}"))
    }
}

/// The secret halves of some recovery keys.
pub struct RecoverySecrets(Vec<Box<dyn age::Identity + Send + Sync>>);

impl RecoverySecrets {
    /// Reads a file as `age-keygen` writes it.
    pub fn read(path: &Path) -> Result<Self, Error> {
        let text = crate::secrets::read_secret(path)?;
        let file = IdentityFile::from_buffer(text.as_bytes()).ok();
        let keys =
            file.and_then(|file| file.into_identities().ok()).filter(|keys| !keys.is_empty());
        let advice = "it is no file of secret age keys, whose lines start with AGE-SECRET-KEY-. If \
                      it has a passphrase, pipe `age -d FILE` into `recover --key /dev/stdin`";
        keys.map(Self).ok_or_else(|| Error::file(path, advice))
    }

    /// What an age file holds, if one of the keys opens it.
    pub fn open(&self, sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let keys = self.0.iter().map(|key| &**key as &dyn age::Identity);
        let mut plain = Zeroizing::new(Vec::with_capacity(sealed.len()));
        let mut file = Decryptor::new_buffered(sealed).ok()?.decrypt(keys).ok()?;
        file.read_to_end(&mut plain).ok().map(|_| plain)
    }
}

impl Folder {
    /// The file of the bank's recovery keys.
    pub fn recovery_keys_path(&self) -> PathBuf {
        self.keys_path().join("recovery.pub")
    }

    /// Where a recovery key that was made here lies, until the operator moves it off the host.
    pub fn recovery_secret_path(&self) -> PathBuf {
        self.keys_path().join("recovery.secret")
    }

    /// The bank's recovery keys, unless it has none yet.
    pub fn recovery_keys(&self) -> Result<Option<RecoveryKeys>, Error> {
        let path = self.recovery_keys_path();
        let read =
            || RecoveryKeys::parse(&files::read_text(&path)?).map_err(|it| Error::file(&path, it));
        files::exists(&path)?.then(read).transpose()
    }

    /// Replaces them. A running node reads them at its next start or reseal.
    pub fn set_recovery_keys(&self, keys: &RecoveryKeys) -> Result<(), Error> {
        self.make_keys_folder()?;
        files::write_text(&self.recovery_keys_path(), &keys.to_string())
    }

    /// The bank's recovery keys. If it has none, this makes one, and saves its secret half in the folder.
    pub fn ensure_recovery_keys(&self) -> Result<RecoveryKeys, Error> {
        if let Some(keys) = self.recovery_keys()? {
            return Ok(keys);
        }
        self.check_for_recovery_keys()?;
        self.make_keys_folder()?;
        let keys = RecoveryKeys::generate(&self.recovery_secret_path())?;
        self.set_recovery_keys(&keys).map(|()| keys)
    }

    /// Refuses a folder that has no recovery key, and in which none may be saved. It changes nothing.
    pub fn check_for_recovery_keys(&self) -> Result<(), Error> {
        let keys = self.keys_path();
        let place = if files::exists(&keys)? { &keys } else { self.path() };
        match (self.recovery_keys()?, rustix::fs::access(place, rustix::fs::Access::WRITE_OK)) {
            (None, Err(cause)) => {
                let advice = "the bank needs a recovery key, and none can be saved here. Make one \
                              with age-keygen, and put its public half in this file";
                Err(Error::file(self.recovery_keys_path(), format_args!("{advice} ({cause})")))
            }
            _ => Ok(()),
        }
    }

    /// What the operator must still do, if the secret half of a recovery key is in the folder.
    pub fn recovery_advice(&self) -> Result<Option<String>, Error> {
        let path = self.recovery_secret_path();
        if !files::exists(&path)? {
            return Ok(None);
        }
        let both = self.recovery_keys().ok().flatten().zip(RecoverySecrets::read(&path).ok());
        let is_stray = both.is_some_and(|(keys, secrets)| secrets.open(&keys.seal(b"")).is_none());
        Ok(Some(if is_stray {
            let path = path.display();
            format!(
                "{path} is not the secret half of keys/recovery.pub. Take it out of the folder, and \
                 do not put it in the place of the bank's recovery key."
            )
        } else {
            advice_to_move(&path)
        }))
    }
}

/// What the operator must do with the secret half of a recovery key that was made on this host.
pub fn advice_to_move(secret_path: &Path) -> String {
    format!(
        "Move {} off this host, and overwrite no earlier key. After a lost disk, \
         `tidewater recover` needs it to bring back the bank's records.",
        secret_path.display()
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn folder() -> (tempfile::TempDir, Folder) {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::at(root.path());
        (root, folder)
    }

    #[test]
    fn each_custodian_opens_a_record_and_nobody_else() {
        let banks = [folder(), folder(), folder()];
        let keys = banks.each_ref().map(|(_, it)| it.ensure_recovery_keys().unwrap().to_string());
        let sealed = RecoveryKeys::parse(&format!("# two\n{}\n{}", keys[0], keys[1]))
            .unwrap()
            .seal(b"gross");
        let opened = banks.each_ref().map(|(_, it)| {
            let secrets = RecoverySecrets::read(&it.recovery_secret_path()).unwrap();
            secrets.open(&sealed).map(|plain| plain.to_vec())
        });
        assert_eq!(opened, [Some(b"gross".to_vec()), Some(b"gross".to_vec()), None]);
    }

    #[test]
    fn a_new_key_never_takes_the_place_of_a_secret() {
        let (_root, folder) = folder();
        let first = folder.ensure_recovery_keys().unwrap();
        assert_eq!(folder.ensure_recovery_keys().unwrap().to_string(), first.to_string());
        std::fs::remove_file(folder.recovery_keys_path()).unwrap();
        let second = folder.ensure_recovery_keys().unwrap();
        let secrets = RecoverySecrets::read(&folder.recovery_secret_path()).unwrap();
        assert!([first, second].iter().all(|keys| secrets.open(&keys.seal(b"")).is_some()));
    }

    #[test]
    fn a_secret_that_fits_no_recovery_key_is_not_said_to_be_needed() {
        let [(_root, restored), (_other, before)] = [folder(), folder()];
        restored.ensure_recovery_keys().unwrap();
        let advice = || restored.recovery_advice().unwrap().unwrap();
        assert!(advice().starts_with("Move"));
        restored.set_recovery_keys(&before.ensure_recovery_keys().unwrap()).unwrap();
        assert!(advice().contains("is not the secret half"), "{}", advice());
    }

    #[test]
    fn a_secret_in_the_place_of_a_public_key_is_refused_and_not_quoted() {
        let secret = Identity::generate().to_string();
        let refusal = RecoveryKeys::parse(secret.expose_secret()).err().unwrap();
        assert!(refusal.starts_with("line 1: give the public half") && !refusal.contains("SECRET"));
        assert!(RecoveryKeys::parse("# none\n").is_err());
    }
}
