//! Sending a packet.

use super::{Carrier, Night, race::Race};
use std::io::{self, Read};
use tidewater_api::filing::{Layout, encode};
use tidewater_base::Secrets;
use tidewater_client::ClientError;
use tidewater_protocol::filers::Upload;

impl Carrier {
    /// Hands over a packet. That is no receipt.
    pub fn upload(
        &self,
        secrets: &Secrets,
        night: &Night,
        upload: &Upload,
    ) -> Result<(), ClientError> {
        hand_over(std::slice::from_ref(self), 0, secrets, night, upload, &|_, _| true).map(drop)
    }
}

/// Sends a packet, to the carrier at `first` unless another is much faster. Returns the place of the one
/// that has it. `goes_on` is told how many bytes of how many are sent, and can break off.
pub(super) fn hand_over(
    via: &[Carrier],
    first: usize,
    secrets: &Secrets,
    night: &Night,
    upload: &Upload,
    goes_on: &dyn Fn(u64, u64) -> bool,
) -> Result<usize, ClientError> {
    let docket = &upload.book.docket;
    let replaces = docket.entry.replaces.map(|book| format!("&replaces={book}"));
    let query = format!("?revision={}{}", docket.entry.revision, replaces.unwrap_or_default());
    let path = format!("/v1/nights/{}/books/{}{query}", night.proposal(), docket.digest());
    let len = upload.packets().count() as u64 * Layout::of(night.form()).len();
    let put = |carrier: &Carrier| {
        let mut body: Box<dyn Read + Send> = Box::new(io::empty());
        for packet in upload.packets() {
            body = Box::new(body.chain(encode(night.form(), packet)));
        }
        carrier.put(secrets, &path, len, body)
    };
    goes_on(0, len);
    Ok(Race::new(via, first, len, &put).run(&|sent| goes_on(sent, len))?.0)
}
