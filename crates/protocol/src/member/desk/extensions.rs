//! Extensions that cross a switch with their night.
//!
//! The ledger ties an extension to a proposal. An order that chooses its kept nights again after a switch gives its
//! night another one. So the node notes each extension of a night that has crossed, and asks for it again.

use super::{Desk, EXTENSIONS};
use crate::{
    Cutoff, Refusal,
    context::cx::Cx,
    decisions::{Decision, Subject},
};
use tidewater_base::{Digest, Revision};

impl Desk {
    /// Notes the time that a quorum or this bank has asked for, and votes for it once the bank's order has new terms.
    pub(super) fn follow_extensions(&mut self, cx: &mut Cx) {
        let mut all = self.extensions.clone();
        for (name, night) in cx.ledger.names.waiting() {
            let own = cx.decisions().latest(&Subject::Extension(name.clone()));
            let own = own.filter(|vote| vote.in_force() == Some(night.proposal));
            let noted = all.get(name).map(|(_, until)| *until);
            let until = night.extended_to.max(own.map(|vote| vote.revision.get())).max(noted);
            all.extend(until.map(|until| (name.clone(), (night.proposal, until))));
        }
        all.retain(|name, (crossed, until)| self.renew_extension(cx, name, *crossed, *until));
        if all != self.extensions {
            match all.is_empty() {
                true => EXTENSIONS.remove(cx.disk, &()),
                false => EXTENSIONS.put(cx.disk, &(), &all),
            }
            self.extensions = all;
        }
    }

    /// Casts the vote if it is due. Says whether it may still be needed.
    fn renew_extension(&self, cx: &mut Cx, name: &str, crossed: Digest, until: u64) -> bool {
        let has_it = match cx.ledger.session_named(name) {
            Some(open) => !matches!(open.closing.cutoff, Cutoff::At(at) if at < until),
            None => false,
        };
        if has_it || self.closure(cx, name).is_some() {
            return false;
        }
        let own = cx.decisions();
        let approval = own.latest(&Subject::Approval(name.to_owned()));
        // Terms that a person approves have the cut-off which that person gave.
        let by_order = approval.filter(|it| it.revision == Revision::BY_ORDER);
        let Some(terms) = by_order.and_then(Decision::in_force).filter(|it| *it != crossed) else {
            return true;
        };
        let asked = own.latest(&Subject::Extension(name.to_owned()));
        let is_ours = cx.ledger.session_named(name).is_none_or(|it| it.terms.proposal == terms);
        if !is_ours || asked.is_some_and(|it| it.revision.get() >= until) {
            return true;
        }
        let cast = self.extend(cx, name.to_owned(), until);
        cast.inspect(|_| cx.again()).err().is_none_or(|it| !matches!(it, Refusal::Conflict(_)))
    }
}
