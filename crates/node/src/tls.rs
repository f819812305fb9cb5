//! TLS for a listener, with a certificate that can be renewed while the node runs.

use crate::{
    Error, Folder,
    api::ApiCertificate,
    ciphers::{ciphers, validity},
    config::Tls,
    files,
    hub::{Hub, NodeView},
    secrets::read_secret,
};
use std::{
    collections::BTreeSet,
    fs,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    ops::RangeInclusive,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};
use tidewater_base::Digest;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        RootCertStore, ServerConfig,
        pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject},
        server::{WebPkiClientVerifier, danger::ClientCertVerifier},
    },
};
use zeroize::Zeroizing;

/// The certificate in service, and the files that may hold the next.
pub(crate) struct Certified {
    files: PemFiles,
    pair: Pair,
    /// Why the pair in the files is not the one in service.
    refusal: Option<String>,
}

struct PemFiles {
    certificate: PathBuf,
    key: PathBuf,
    /// Checks the clients' certificates, if the port asks for any.
    clients: Arc<dyn ClientCertVerifier>,
}

struct Pair {
    /// Of both files, so that what the next start would refuse is refused now.
    digest: Digest,
    valid: RangeInclusive<u64>,
    acceptor: TlsAcceptor,
}

/// How often the certificate's files are looked at while nobody connects.
const RENEWAL_PERIOD: Duration = Duration::from_secs(1);

/// Keeps this `field` of the view true of the certificate in service.
pub(crate) async fn watch_certificate(
    tls: Option<&Mutex<Certified>>,
    hub: &Hub,
    field: fn(&mut NodeView) -> &mut Option<ApiCertificate>,
) {
    let Some(tls) = tls else { return };
    loop {
        let report = Some(renewed(tls).report());
        if *field(&mut hub.view()) != report {
            hub.update(|view| *field(view) = report);
        }
        tokio::time::sleep(RENEWAL_PERIOD).await;
    }
}

/// The certificate, after a look at its files.
pub(crate) fn renewed(tls: &Mutex<Certified>) -> MutexGuard<'_, Certified> {
    let mut tls = tls.lock().expect("the lock is not poisoned");
    tls.renew(tidewater_clock::unix().as_secs());
    tls
}

impl Certified {
    /// A certificate that is out of date does not stop the node, since its peers do not use it.
    pub fn open(folder: &Folder, tls: &Tls) -> Result<Self, Error> {
        let certificate = folder.path().join(&tls.certificate);
        let files = PemFiles {
            certificate,
            key: folder.path().join(&tls.key),
            clients: WebPkiClientVerifier::no_client_auth(),
        };
        Ok(Self { pair: files.load(&files.read()?)?, files, refusal: None })
    }

    /// The API's own certificate, which is made at the first start. Clients pin it, so it does not expire.
    pub fn self_made(folder: &Folder, ip: IpAddr) -> Result<Self, Error> {
        let tls = Tls { certificate: "api.crt".into(), key: "api.key".into() };
        let path = folder.path().join(&tls.certificate);
        if !files::exists(&path)? {
            let made = rcgen::generate_simple_self_signed(host_names(folder, ip)?);
            let made = made.map_err(Error::start)?;
            // The certificate comes last, so that one which exists has its key.
            let key = Zeroizing::new(made.signing_key.serialize_pem());
            files::write_text(&folder.path().join(&tls.key), &key)?;
            files::write_text(&path, &made.cert.pem())?;
            tracing::info!(path = %path.display(), "made a certificate for the API's clients to trust");
        }
        Self::open(folder, &tls)
    }

    /// The same, which asks each client for a certificate from one of the authorities in this PEM file. A client
    /// may show none, since only some tokens need one.
    pub fn asking_clients(mut self, authorities: &Path) -> Result<Self, Error> {
        let pem = fs::read(authorities).map_err(|cause| Error::io(authorities, cause))?;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(&pem).flatten());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), ciphers());
        self.files.clients = (verifier.allow_unauthenticated().build())
            .map_err(|_| Error::file(authorities, "it holds no certificate in PEM form"))?;
        Ok(Self { pair: self.files.load(&self.files.read()?)?, ..self })
    }

    pub fn acceptor(&self) -> TlsAcceptor {
        self.pair.acceptor.clone()
    }

    pub fn report(&self) -> ApiCertificate {
        ApiCertificate { expires_unix_s: *self.pair.valid.end(), refused: self.refusal.clone() }
    }

    /// Takes up a new pair from the files. One that was refused is tried again each time, since a
    /// `chmod` or the clock can mend it.
    pub fn renew(&mut self, now_unix_s: u64) {
        let refusal = self.try_renew(now_unix_s).err().map(|cause| cause.to_string());
        if let Some(cause) = refusal.as_ref().filter(|_| refusal != self.refusal) {
            tracing::warn!(cause, "a listener keeps its earlier certificate");
        }
        self.refusal = refusal;
    }

    fn try_renew(&mut self, now_unix_s: u64) -> Result<(), Error> {
        let pem = self.files.read()?;
        if pem.digest() == self.pair.digest {
            return Ok(());
        }
        let pair = self.files.load(&pem)?;
        if !pair.valid.contains(&now_unix_s) {
            let cause = match now_unix_s < *pair.valid.start() {
                true => "it is not valid yet",
                false => "it has expired",
            };
            return Err(Error::file(&self.files.certificate, cause));
        }
        tracing::info!(expires_unix_s = pair.valid.end(), "a listener has a new certificate");
        self.pair = pair;
        Ok(())
    }
}

/// What a client may call this host: loopback, the port's address, the host's name and that on the card.
fn host_names(folder: &Folder, ip: IpAddr) -> Result<Vec<String>, Error> {
    let ips = [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into(), ip];
    let ips = ips.into_iter().filter(|ip| !ip.is_unspecified()).map(|ip| ip.to_string());
    let own = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let card = folder.card()?.address;
    let dialled = card.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
    let names = ips.chain(["localhost".into(), own, dialled.into()]);
    let names = BTreeSet::from_iter(names.filter(|name| ServerName::try_from(&**name).is_ok()));
    Ok(names.into_iter().collect())
}

/// What the files hold.
struct Pem {
    certificate: Vec<u8>,
    key: Zeroizing<String>,
}

impl Pem {
    fn digest(&self) -> Digest {
        let key = Digest::of_bytes("tidewater 1 api key", self.key.as_bytes());
        Digest::of("tidewater 1 api certificate", &(&self.certificate, key))
    }
}

impl PemFiles {
    fn read(&self) -> Result<Pem, Error> {
        let certificate =
            fs::read(&self.certificate).map_err(|cause| Error::io(&self.certificate, cause))?;
        Ok(Pem { certificate, key: read_secret(&self.key)? })
    }

    fn load(&self, pem: &Pem) -> Result<Pair, Error> {
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&pem.certificate).collect();
        let chain = chain.map_err(|cause| Error::file(&self.certificate, cause))?;
        let valid = (chain.first().and_then(|own| validity(own)))
            .ok_or_else(|| Error::file(&self.certificate, "it holds no certificate in PEM form"))?;
        let secret = PrivateKeyDer::from_pem_slice(pem.key.as_bytes())
            .map_err(|_| Error::file(&self.key, "it holds no private key in PEM form"))?;
        let config = ServerConfig::builder_with_provider(ciphers())
            .with_safe_default_protocol_versions()
            .and_then(|config| {
                config
                    .with_client_cert_verifier(self.clients.clone())
                    .with_single_cert(chain, secret)
            })
            .map_err(|cause| Error::file(&self.certificate, cause))?;
        Ok(Pair { digest: pem.digest(), valid, acceptor: Arc::new(config).into() })
    }
}
