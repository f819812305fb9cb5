//! A bank's policy, its persons' tokens, and the changes that need two of them.

use crate::{harness::*, orders::*, series::*};
use serde_json::{Value, json};
use std::{collections::BTreeMap, fs};
use tidewater_base::{Digest, Roster};
use tidewater_node::{Client, Config, Policy, api::*};
use tidewater_program::library::Disclosure;

/// Starts a bank's node again with this policy.
pub fn impose(bank: &mut Bank, policy: Policy) {
    bank.stop();
    bank.folder.set_config(&Config { policy, ..bank.folder.config().unwrap() }).unwrap();
    bank.start();
    bank.ready();
}

pub fn two_persons() -> Policy {
    Policy { approvers: Some(2), ..Policy::default() }
}

pub fn only_groups() -> Policy {
    Policy { disclose: Some(vec![Disclosure::Groups]), ..Policy::default() }
}

fn request_for(name: &str, person: &str) -> TokenRequest {
    let (rights, token) = (Right::ALL.into(), Some(new_token()));
    TokenRequest {
        name: name.into(),
        rights,
        token,
        person: Some(person.into()),
        ..Default::default()
    }
}

/// The secret of a new token with every right.
pub fn secret_of(bank: &Bank, name: &str, person: &str) -> String {
    bank.client().request_token(&request_for(name, person)).unwrap().token
}

fn person(bank: &Bank, name: &str) -> Client {
    Client::for_token(&bank.folder, &secret_of(bank, name, name))
}

fn pending<T>(answer: Result<T, tidewater_node::ClientError>) -> Digest {
    let problem = refusal(answer);
    assert_eq!(problem.code, Code::Unconfirmed, "{problem}");
    *problem.pending.unwrap()
}

#[test]
fn a_book_that_was_saved_before_the_policy_is_not_dealt_when_a_quorum_opens_its_night() {
    let mut consortium = Consortium::found(4);
    let request = clearing("night", CATALOGUE);
    consortium.banks[0].client().approve(&request).unwrap();
    consortium.banks[0].client().submit_csv("night", &book("acme-fx,1000\n"), None).unwrap();
    impose(&mut consortium.banks[0], only_groups());

    let (careful, others) = consortium.banks.split_first().unwrap();
    others.iter().for_each(|bank| drop(bank.client().approve(&request).unwrap()));
    others.iter().for_each(|bank| drop(bank.file("night", "acme-fx,1\n")));
    careful.reach("night", Milestone::Stocked);
    let waited = refusal(careful.client().wait_submission("night", 1, WAIT));
    assert!(waited.code == Code::Policy && waited.message.contains("`cells`"), "{waited}");
    assert_eq!(code(careful.numbered(2).approve(&request)), Code::Policy);
    consortium.finish("night");
    assert!(others[0].table("night", "contributors").contains("bank-000,absent"));
    assert!(others[0].table("night", "cells").contains(",3.00,"));
}

#[test]
fn an_order_approves_no_night_that_the_policy_forbids() {
    let mut consortium = Consortium::found(4);
    let cutoff = due();
    consortium.banks[0].stop();
    let name = Vec::from_iter(consortium.running().map(|bank| set(bank, cutoff, CATALOGUE, None)))
        .remove(0);
    opened_on(&consortium, &name);
    consortium.banks[0].start();
    impose(&mut consortium.banks[0], only_groups());
    let careful = &consortium.banks[0];
    assert_eq!(code(careful.client().set_schedule(&order(cutoff, CATALOGUE, None))), Code::Policy);
    eventually("the job is told why", || {
        code(careful.client().submit_csv(&name, &book("acme-fx,1\n"), None)) == Code::Policy
    });

    // This order is older than the policy, and its night becomes due under it.
    let (other, soon) = (&mut consortium.banks[1], now() + 600 + SOON_S);
    let mut request = order(soon, CATALOGUE, None);
    request.timetable.prefix = "other".into();
    other.client().set_schedule(&request).unwrap();
    impose(other, only_groups());
    eventually("the order says why", || {
        let orders = other.client().status().unwrap().orders;
        let own = orders.iter().find(|night| night.prefix == "other").unwrap();
        own.error.as_ref().is_some_and(|error| error.contains("[policy]"))
    });
}

/// The requests that one person may make, beside every `GET` and `DELETE`.
const FOR_ONE: [&str; 17] = [
    "POST /v1/preview",
    "POST /v1/layout",
    "POST /v1/schedule/preview",
    "POST /v1/sessions/{name}/terms",
    "POST /v1/sessions/{name}/check",
    "POST /v1/sessions/{name}/submissions",
    "POST /v1/sessions/{name}/cutoff",
    "POST /v1/sessions/{name}/extend",
    "POST /v1/sessions/{name}/cancel",
    "POST /v1/sessions/{name}/abandon",
    "POST /v1/sessions/{name}/forget",
    "POST /v1/results/{name}/tables",
    "POST /v1/results/{name}/tables/{table}",
    "POST /v1/results/{name}/columns",
    "POST /v1/results/{name}/private",
    "POST /v1/records",
    "POST /v1/records/reseal",
];

fn send(bank: &Bank, token: &str, method: &str, target: &str, body: &Value) -> u16 {
    let request = ureq::http::Request::builder().method(method).uri(bank.url() + target);
    let request = request.header("authorization", format!("Bearer {token}"));
    agent().run(request.body(body.to_string()).unwrap()).unwrap().status().as_u16()
}

#[test]
fn no_route_lets_one_person_give_the_banks_vote() {
    let mut consortium = Consortium::found(4);
    consortium.running().for_each(|bank| drop(set(bank, far(), &catalogue(), Some("bank-000"))));
    await_tables(&consortium, &catalogue());
    let bank = &consortium.banks[0];
    let [anna, annas_other, ben] = [("anna", "anna"), ("laptop", "Anna"), ("ben", "ben")]
        .map(|(name, person)| secret_of(bank, name, person));
    let nobodys = bank.folder.token().unwrap();
    let revision = bank.client().series("night", None).unwrap().in_force.unwrap();
    impose(&mut consortium.banks[0], two_persons());
    let bank = &consortium.banks[0];
    let (owner, holder) = (bank.client(), |secret: &str| Client::for_token(&bank.folder, secret));

    let mut cards = consortium.roster.cards().to_vec();
    cards.push(Bank::create(&consortium.root, "bank-004").folder.card().unwrap());
    let roster = Roster::new("harbour", Some(consortium.roster.id()), cards).unwrap();
    let next = Epoch { roster: (&roster).into(), succession: None };
    let mut other_order = order(far(), CATALOGUE, None);
    other_order.timetable.prefix = "other".into();
    let tables = catalogue().replace("c3,g3,1", "c3,g3,2");
    let publication = json!({"program": clearing("", &tables).program, "holidays": []});
    let upgrade = UpgradeRequest {
        release: 99,
        at_unix_s: far() + 86_400,
        need: None,
        test_only: false,
        force: true,
    };
    let (review, publish) = (
        format!("/v1/series/night/publications/{revision}/review"),
        format!("/v1/series/night/publications?revision={}", revision + 1),
    );
    let requests = BTreeMap::from([
        ("POST /v1/sessions", ("/v1/sessions", json!(clearing("by-hand", CATALOGUE)))),
        ("PUT /v1/schedule", ("/v1/schedule", json!(other_order))),
        ("POST /v1/series/{prefix}/publications", (&*publish, publication)),
        ("POST /v1/series/{prefix}/publications/{revision}/review", (&*review, json!(null))),
        ("POST /v1/rosters", ("/v1/rosters", json!(next))),
        ("PUT /v1/upgrade/approval", ("/v1/upgrade/approval", json!(upgrade))),
        ("PUT /v1/upgrade/staging", ("/v1/upgrade/staging", json!({"release": 99}))),
        ("POST /v1/tokens", ("/v1/tokens", json!(request_for("carl", "carl")))),
    ]);
    let state = || {
        let series = owner.series("night", None).unwrap();
        (owner.decisions().unwrap(), owner.tokens().unwrap(), json!(series.publications))
    };
    let before = state();

    let mut answer = agent().get(bank.url() + "/v1/openapi.json").call().unwrap();
    let description: Value =
        serde_json::from_slice(&answer.body_mut().read_to_vec().unwrap()).unwrap();
    for (path, methods) in description["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys().map(|method| method.to_uppercase()) {
            let route = format!("{method} {path}");
            let is_confirmation = route == "POST /v1/confirmations/{digest}";
            if matches!(&*method, "GET" | "DELETE") || FOR_ONE.contains(&&*route) || is_confirmation
            {
                continue;
            }
            let (target, body) = requests.get(&*route).unwrap_or_else(|| panic!("{route} is new"));
            let is_owners = matches!(&**path, "/v1/tokens" | "/v1/upgrade/staging");
            for token in [&anna, &annas_other, &nobodys] {
                assert_eq!(
                    send(bank, token, &method, target, body),
                    if is_owners { 403 } else { 428 },
                    "{route}"
                );
            }
        }
    }
    let carl = request_for("carl", "carl");
    let by_owner = [pending(owner.request_token(&carl)), pending(owner.stage(99))];
    by_owner.into_iter().for_each(|digest| assert_eq!(code(owner.confirm(digest)), Code::Policy));
    let waiting = owner.confirmations().unwrap();
    assert_eq!(waiting.len(), 6 * 3 + 2);
    for change in &waiting {
        assert_eq!(code(holder(&nobodys).confirm(change.digest)), Code::Policy);
        for token in [&anna, &annas_other].into_iter().filter(|_| change.asked_by != "owner") {
            let expected = if change.person.is_some() { Code::Policy } else { Code::Unconfirmed };
            assert_eq!(code(holder(token).confirm(change.digest)), expected, "{}", change.summary);
        }
    }
    assert!(state() == before);
    let secret = carl.token.as_deref().unwrap();
    assert_eq!(code(holder(secret).status()), Code::Unauthorized);
    for file in fs::read_dir(bank.folder.path().join("waiting")).unwrap() {
        assert!(!fs::read_to_string(file.unwrap().path()).unwrap().contains(secret));
    }

    // A second person carries each out. No release 99 is installed, so those two get as far as that refusal.
    let mut own = Vec::from_iter(
        waiting.iter().filter(|change| matches!(&*change.asked_by, "anna" | "owner")),
    );
    own.sort_by_key(|change| !change.summary.starts_with("review"));
    for change in own {
        match holder(&ben).confirm(change.digest) {
            Ok(confirmed) => assert!(confirmed.done),
            Err(cause) => assert!(
                change.summary.contains("release 99") && cause.to_string().contains("99"),
                "{}: {cause}",
                change.summary
            ),
        }
    }
    assert_eq!(owner.decisions().unwrap().len(), before.0.len() + 4);
    holder(secret).audit(1).unwrap();
    await_tables(&consortium, &tables);
}

#[test]
fn a_confirmation_counts_only_for_the_terms_that_were_shown_and_tokens_that_stand() {
    let mut consortium = Consortium::found(4);
    set(&consortium.banks[0], far(), CATALOGUE, None);
    let [anna, ben, carl] = ["anna", "ben", "carl"].map(|name| person(&consortium.banks[0], name));
    impose(&mut consortium.banks[0], two_persons());
    let owner = consortium.banks[0].client();

    // This request names the order, whose job then changes.
    let as_ordered =
        SessionRequest { program: Program::Order("night".into()), ..clearing("extra", "") };
    let shown = pending(anna.approve(&as_ordered));
    let other_order = order(far(), &catalogue(), None);
    ben.confirm(pending(anna.anew().set_schedule(&other_order))).unwrap();
    assert_eq!(code(ben.confirm(shown)), Code::Conflict);
    assert_eq!(code(owner.session("extra")), Code::NotFound);

    // What is done can be repeated by either person, but undoes no ending.
    let request = clearing("once", CATALOGUE);
    let digest = pending(anna.approve(&request));
    ben.confirm(digest).unwrap();
    anna.approve(&request).unwrap();
    ben.confirm(digest).unwrap();
    anna.cancel("once").unwrap();
    assert_eq!(
        (code(anna.approve(&request)), code(ben.confirm(digest))),
        (Code::Taken, Code::Taken)
    );
    pending(anna.anew().approve(&request));

    let rejected = pending(anna.approve(&clearing("rejected", CATALOGUE)));
    carl.reject(rejected).unwrap();
    assert_eq!(code(ben.confirm(rejected)), Code::NotFound);
    let orphaned = pending(carl.approve(&clearing("orphaned", CATALOGUE)));
    owner.revoke_token("carl").unwrap();
    assert_eq!(code(ben.confirm(orphaned)), Code::Policy);
}

#[test]
fn a_token_with_a_subject_needs_that_certificate_from_the_banks_authority() {
    let mut consortium = Consortium::found(4);
    let bank = &mut consortium.banks[0];
    let authority = |name: &str| {
        let mut params = rcgen::CertificateParams::default();
        params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
        params.distinguished_name.push(rcgen::DnType::CommonName, name);
        rcgen::CertifiedIssuer::self_signed(params, rcgen::KeyPair::generate().unwrap()).unwrap()
    };
    let (staff, stranger) = (authority("Staff"), authority("Stranger"));
    let issue = |name: &str, issuer| {
        let (mut params, key) =
            (rcgen::CertificateParams::default(), rcgen::KeyPair::generate().unwrap());
        params.distinguished_name.push(rcgen::DnType::CommonName, name);
        params.signed_by(&key, issuer).unwrap().pem() + &key.serialize_pem()
    };
    let request = TokenRequest { subject: Some("CN=Anna".into()), ..request_for("anna", "anna") };
    assert_eq!(code(bank.client().request_token(&request)), Code::Invalid);
    fs::write(bank.folder.path().join("staff.pem"), staff.pem()).unwrap();
    bank.folder.set_config(&Config { plain: false, ..bank.folder.config().unwrap() }).unwrap();
    impose(bank, Policy { client_ca: Some("staff.pem".into()), ..Policy::default() });
    let secret = bank.client().request_token(&request).unwrap().token;

    let url = format!("https://{}", bank.folder.endpoint().unwrap());
    let ca = fs::read(bank.folder.path().join("api.crt")).unwrap();
    let showing = |pem: String| Client::certified(&url, &secret, &ca, pem.as_bytes()).unwrap();
    showing(issue("Anna", &*staff)).audit(1).unwrap();
    assert_eq!(code(showing(issue("Ben", &*staff)).audit(1)), Code::Unauthorized);
    showing(issue("Anna", &*stranger)).audit(1).unwrap_err();
    let bare = |token: &str| Client::remote(&url, token, Some(&ca)).unwrap().audit(1);
    assert_eq!(code(bare(&secret)), Code::Unauthorized);
    assert_eq!(code(bank.client().with_token(&secret).audit(1)), Code::Unauthorized);
    bare(&bank.folder.token().unwrap()).unwrap();
}
