//! What the node does for the orders in its engine.

use crate::{
    api::{AuditEntry, Problem},
    hub::Hub,
    proposals, results,
    tokens::SCHEDULE,
};
use std::sync::{Arc, Weak};
use tidewater_base::Digest;
use tidewater_protocol::{
    Input, Proposal, Resources,
    orders::{OrderApproval, OrderHost, Orders, Setback},
    series::Fixed,
};

/// The node. A chore may outlast it, and must not keep its folder open.
struct NodeHost(Weak<Hub>);

impl OrderHost for NodeHost {
    fn prepare(
        &self,
        proposal: &Proposal,
        digest: Digest,
        version: Option<&Fixed>,
    ) -> Result<Option<Resources>, Setback> {
        let hub = self.0.upgrade().ok_or_else(Problem::interrupted)?;
        super::check_night(&hub, &proposal.name, (digest, &proposal.job))?;
        if let Some(version) = version {
            results::note_edition(&hub, &proposal.name, digest, version.into())?;
        }
        Ok(Some(proposals::check_approval(&hub, proposal)?))
    }

    fn fault(&self, proposal: &Proposal, banks: &[String]) -> Option<Setback> {
        proposals::preview(proposal, banks).err().map(Into::into)
    }
}

/// The orders that one engine has been given.
#[derive(Default)]
pub(crate) struct OrderFeed(Option<Arc<Orders>>);

impl OrderFeed {
    /// What tells it of the node's, if they have changed. It has none once a quorum has switched to another release,
    /// as the ledger in service is then one that it will never see.
    pub fn news(&mut self, hub: &Arc<Hub>) -> Option<Input> {
        let view = hub.view();
        let orders = view.release.needed.is_none().then_some(view.orders.for_engine);
        let known = std::mem::replace(&mut self.0, orders.clone());
        (known.as_ref().map(Arc::as_ptr) != orders.as_ref().map(Arc::as_ptr)).then(|| {
            Input::Orders(orders.unwrap_or_default(), Arc::new(NodeHost(Arc::downgrade(hub))))
        })
    }
}

/// Writes an order's approval to the audit log, as if it had been a request.
pub(crate) fn audit(hub: &Hub, OrderApproval { session, proposal, replaced }: OrderApproval) {
    let replaced = replaced.map(|earlier| format!(", in place of {earlier}")).unwrap_or_default();
    hub.audit.write(AuditEntry {
        who: Some(SCHEDULE.into()),
        request: "POST /v1/sessions".into(),
        status: 200,
        detail: Some(format!("{session} on the terms {proposal}{replaced}")),
        ..AuditEntry::default()
    });
}
