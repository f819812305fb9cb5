//! A publisher with a key and no node, through real listeners.

use crate::{
    filers::{anywhere, listen},
    harness::*,
    orders::*,
    series::{far, keep_terms},
};
use std::{net::TcpListener, time::Instant};
use tidewater_base::Revision;
use tidewater_filer::{Carrier, FilingError, Publisher, Wishes};
use tidewater_node::{ClientError, api::*};
use tidewater_program::library::Disclosure;
use tidewater_protocol::series::{Document, Publication};
use tidewater_tables::{Source, read_catalogue};

struct Office {
    publisher: Publisher,
    consortium: Consortium,
}

impl Office {
    /// Four banks whose orders name a secretariat, and have no catalogue.
    fn open() -> Self {
        let mut consortium = Consortium::create(4);
        consortium.banks.iter().for_each(|bank| listen(bank, anywhere()));
        consortium.banks.iter_mut().for_each(Bank::start);
        consortium.banks.iter().for_each(Bank::ready);
        let path = consortium.root.path().join("sec");
        let mut request = order(far(), "", None);
        request.timetable.publisher = Publisher::create(&path, "sec", consortium.roster.id()).ok();
        request.timetable.allow = Some(vec!["limits".into(), "cells".into()]);
        if let Program::Clearing { catalogue, disclose, concentrated_above, .. } =
            &mut request.program
        {
            *concentrated_above = Some(tidewater_program::library::Floor::None);
            (*catalogue, *disclose) = (TextFile::default(), Some(Disclosure::Groups));
        }
        let summary = consortium.banks[0].client().preview_schedule(&request).unwrap().explanation;
        assert!(summary.contains("probe any cell that banks set aside"), "{summary}");
        consortium.running().for_each(|bank| drop(bank.client().set_schedule(&request).unwrap()));
        Self { publisher: Publisher::open(&path).unwrap(), consortium }
    }

    /// The same, with a first publication that two banks have reviewed.
    fn reviewed() -> Self {
        let office = Self::open();
        let refused = office.refusal(1, &catalogue());
        assert!(refused.code == Code::Conflict && refused.message.contains("schedule review"));
        office.review(1);
        office
    }

    fn via(&self, bank: usize) -> Carrier {
        let address = self.consortium.banks[bank].node.as_ref().unwrap().filers_address().unwrap();
        Carrier::new(&format!("http://{address}"), None).unwrap()
    }

    fn send(
        &self,
        via: &[Carrier],
        it: (Publication, Document),
    ) -> Result<SeriesState, FilingError> {
        let start = Instant::now();
        let gives_up = || start.elapsed() > WAIT;
        self.publisher.publish(
            via,
            "night",
            &it,
            Wishes { gives_up: Some(&gives_up), ..Wishes::default() },
        )
    }

    fn publish(&self, revision: u64, catalogue: &str) -> Result<SeriesState, FilingError> {
        self.send(&[self.via(revision as usize % 4)], tables(revision, catalogue))
    }

    fn refusal(&self, revision: u64, catalogue: &str) -> Problem {
        match self.publish(revision, catalogue) {
            Err(FilingError::Carrier(ClientError::Refused(problem))) => problem,
            other => panic!("expected a refusal, and got {other:?}"),
        }
    }

    fn review(&self, revision: u64) {
        for client in self.consortium.running().take(2).map(Bank::client) {
            eventually("it has the tables", || {
                client.publication("night", revision, false).is_ok()
            });
            client.review("night", &client.publication("night", revision, false).unwrap()).unwrap();
        }
        let is_in_force =
            |bank: &Bank| bank.client().series("night", None).unwrap().reviewed == Some(revision);
        eventually("the review is in force", || self.consortium.running().all(is_in_force));
    }
}

fn tables(revision: u64, catalogue: &str) -> (Publication, Document) {
    let job = read_catalogue(&Source::new("today.csv", catalogue.to_owned()), Disclosure::Alerts);
    Publication::of(Revision::new(revision).unwrap(), &job.unwrap(), &[]).unwrap()
}

#[test]
fn a_lying_publisher_gets_no_banks_figure_out_of_a_total() {
    let office = Office::reviewed();
    let consortium = &office.consortium;
    let house_on = |name: &str| {
        let program = Program::Order("night".into());
        consortium.approve(&SessionRequest { program, ..clearing(name, "") });
        let books = [
            "swap,5000\nloan,123.45\nbond,678.90\n",
            "swap,5000\n",
            "swap,-5000\n",
            "swap,-5000\n",
        ];
        consortium.running().zip(books).for_each(|(bank, rows)| drop(bank.file(name, rows)));
        consortium.finish(name);
        let table = consortium.banks[1].table(name, "groups");
        assert!(
            table.starts_with("group,alert,concentrated,net,sum_squares,reviewed\n"),
            "{table}"
        );
        table.lines().nth(1).unwrap().to_owned()
    };
    office.publish(2, &catalogue().replace("loan,zenith,900\nfx,zenith,900\n", "")).unwrap();
    office.publish(3, &(regrouped() + "bond,house,1\n")).unwrap();
    let has_it = |bank: &Bank| bank.client().series("night", None).unwrap().in_force == Some(3);
    eventually("all have it", || consortium.running().all(has_it));
    consortium.running().for_each(Bank::ready);
    assert_eq!(house_on("attacked"), "house,0,,,,0");
    office.review(3);
    assert_eq!(house_on("careless"), "house,0,1,802.35,,1");
}

#[test]
fn an_equivocating_publisher_is_shown_and_stops_no_night() {
    let office = Office::reviewed();
    let [one, other] = ["901", "902"].map(|it| catalogue().replacen("900", it, 1));
    let outcomes = std::thread::scope(|scope| {
        let send = |(bank, text)| {
            let (via, publisher) = ([office.via(bank)], &office.publisher);
            scope.spawn(move || {
                publisher.publish(&via, "night", &tables(2, text), Wishes::default())
            })
        };
        [(0, &*one), (1, &*other)].map(send).map(|it| it.join().unwrap().is_ok())
    });
    assert_ne!(outcomes[0], outcomes[1]);
    let cutoff = due();
    let name =
        Vec::from_iter(office.consortium.running().map(|bank| keep_terms(bank, cutoff))).remove(0);
    let opened = opened_on(&office.consortium, &name);
    assert!(
        opened.contains(if outcomes[0] { "swap,house,901" } else { "swap,house,902" }),
        "{opened}"
    );
    let submitted = office.consortium.banks[2].client().submit_csv(&name, &book(""), None).unwrap();
    assert_eq!(submitted.publication.map(|it| (it.revision, it.age)), Some((2, 0)));
    office.consortium.banks[2].file(&name, "");

    eventually("the publisher sees it all", || {
        let state =
            office.publisher.status(&[office.via(2)], "night", None, false).remove(0).unwrap();
        let night = state.night.unwrap();
        assert_eq!((&night.name, night.accepted), (&name, vec!["bank-002".into()]));
        (state.orders.len(), night.approved.len(), state.equivocation.len()) == (4, 4, 2)
    });
}

#[test]
fn a_listener_that_keeps_a_publication_holds_up_no_other_and_none_carries_other_tables() {
    let office = Office::reviewed();
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    let keeper = Carrier::new(&format!("http://{}", mute.local_addr().unwrap()), None).unwrap();
    let today = catalogue().replacen("900", "901", 1);
    let state = office.send(&[keeper, office.via(2), office.via(3)], tables(2, &today)).unwrap();
    assert_eq!(state.in_force, Some(2));

    let swapped = office.send(&[office.via(0)], (tables(3, &today).0, tables(3, &regrouped()).1));
    assert!(swapped.unwrap_err().to_string().contains("not the tables"));
    assert_eq!(office.refusal(1, &catalogue()).code, Code::Taken);
    assert!(office.publisher.status(&[office.via(3)], "other", None, false)[0].is_err());
}
