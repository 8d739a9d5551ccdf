//! Clocks need not agree, so a node takes a certificate that, by its own clock, is yet to be issued.
//!
//! That lets in nobody whom the authority has not vouched for. One that has run out is still refused. Anybody can show a
//! chain, so the work that one may take is bounded here too.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

/// A verifier that does all that the inner one does, but no earlier than a chain is valid.
#[derive(Debug)]
pub(super) struct AcceptsEarly<V: ?Sized> {
    inner: Arc<V>,
    max_intermediates: usize,
}

/// A verifier tries them in every order, and reads each anew at every step. A dozen take it seconds.
const MAX_INTERMEDIATES: usize = 3;

impl<V: ?Sized> AcceptsEarly<V> {
    /// Other nodes' chains may be as long as this one's own.
    pub fn new(inner: Arc<V>, own_intermediates: usize) -> Arc<Self> {
        Arc::new(AcceptsEarly { inner, max_intermediates: own_intermediates.max(MAX_INTERMEDIATES) })
    }

    fn first_few<'a, T>(&self, intermediates: &'a [T]) -> &'a [T] {
        &intermediates[..intermediates.len().min(self.max_intermediates)]
    }
}

/// Enough for a node's certificate and an intermediate one. Anybody can send a chain that is costly to check, with hundreds
/// of beginnings.
const MAX_POSTPONEMENTS: usize = 2;

fn once_valid<T>(mut time: UnixTime, verify: impl Fn(UnixTime) -> Result<T, Error>) -> Result<T, Error> {
    for _ in 0..MAX_POSTPONEMENTS {
        match verify(time) {
            Err(Error::InvalidCertificate(CertificateError::NotValidYetContext { not_before, .. }))
                if not_before > time =>
            {
                time = not_before;
            }
            verdict => return verdict,
        }
    }
    verify(time)
}

macro_rules! verify_signatures_alike {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.inner.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.inner.verify_tls13_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.inner.supported_verify_schemes()
        }
    };
}

impl<V: ServerCertVerifier + ?Sized> ServerCertVerifier for AcceptsEarly<V> {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let intermediates = self.first_few(intermediates);
        once_valid(now, |time| self.inner.verify_server_cert(certificate, intermediates, name, ocsp_response, time))
    }

    verify_signatures_alike!();
}

impl<V: ClientCertVerifier + ?Sized> ClientCertVerifier for AcceptsEarly<V> {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.inner.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let intermediates = self.first_few(intermediates);
        once_valid(now, |time| self.inner.verify_client_cert(certificate, intermediates, time))
    }

    verify_signatures_alike!();
}

#[test]
fn a_chain_of_many_beginnings_is_not_checked_at_each() {
    let at = |seconds| UnixTime::since_unix_epoch(std::time::Duration::from_secs(seconds));
    let judge = |beginnings| {
        let checks = std::cell::Cell::new(0);
        let verdict = once_valid(at(0), |time| {
            checks.set(checks.get() + 1);
            let early = CertificateError::NotValidYetContext { time, not_before: at(time.as_secs() + 1) };
            if time < at(beginnings) { Err(early.into()) } else { Ok(()) }
        });
        (verdict.is_ok(), checks.get())
    };
    assert_eq!([0, 2, 150].map(judge), [(true, 1), (true, 3), (false, 3)]);
}

/// Each of them could have issued any other, so there are more paths than a verifier tries before it gives up.
#[test]
fn a_knot_of_forged_certificates_is_not_searched() {
    use rcgen::{BasicConstraints, CertificateParams, CustomExtension, DnType, IsCa, Issuer, KeyPair};

    let named = |name: &str, is_ca| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = if is_ca { IsCa::Ca(BasicConstraints::Unconstrained) } else { IsCa::NoCa };
        params.custom_extensions = (0..400).map(|i| CustomExtension::from_oid_content(&[1, 2, i], vec![])).collect();
        params
    };
    let key = || KeyPair::generate().unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(named("authority", true).self_signed(&key()).unwrap().into()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let verifier = rustls::server::WebPkiClientVerifier::builder_with_provider(roots.into(), provider).build().unwrap();

    let forger = Issuer::new(named("knot", true), key());
    let forge = |name, is_ca| CertificateDer::from(named(name, is_ca).signed_by(&key(), &forger).unwrap());
    let (own, knot) = (forge("node", false), Vec::from_iter((0..12).map(|_| forge("knot", true))));
    let verdict = AcceptsEarly::new(verifier, 0).verify_client_cert(&own, &knot, UnixTime::now());
    assert_eq!(verdict.err(), Some(CertificateError::UnknownIssuer.into()));
}
