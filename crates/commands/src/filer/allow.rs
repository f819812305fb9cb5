//! What a filer allows beyond the public result: readers, keeping, and the floor under `concentrated`.

use crate::context::Context;
use anyhow::Result;
use clap::Args;
use serde_json::json;
use std::path::PathBuf;
use tidewater_filer::Filer;
use tidewater_program::{
    kept::Period,
    library::{Floor, Gets},
};
use tidewater_tables::Source;

/// The arguments of `filer allow`.
#[derive(Args)]
#[group(required = true, multiple = true)]
pub struct Allow {
    /// The readers, with the columns reader,key,gets. The list replaces any earlier one
    #[arg(long, value_name = "FILE")]
    readers: Option<PathBuf>,
    /// The longest time, such as 7d, or none. This allows every query in that time, and its readers
    #[arg(long, value_name = "TIME")]
    keep: Option<Longest>,
    /// The floor under `concentrated`, or none. Repeat it to allow several, while the members change theirs
    #[arg(long, value_name = "AMOUNT")]
    concentrated_above: Vec<Floor>,
}

/// For how long a night with a filer's book may be kept, if at all.
#[derive(Clone, Copy)]
pub(super) struct Longest(pub Option<Period>);

impl std::str::FromStr for Longest {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        (text != "none").then(|| text.parse()).transpose().map(Self)
    }
}

impl Longest {
    pub fn describe(self) -> String {
        let Some(period) = self.0 else {
            return "No night with this filer's book may be kept.".into();
        };
        format!(
            "A night with this filer's book may be kept for {period}. That also allows every later \
             query that a quorum of banks approves, and its readers: this filer is not asked again."
        )
    }
}

impl Allow {
    pub(super) fn run(self, context: &Context) -> Result<()> {
        let filer = Filer::open(context.folder().path())?;
        let (mut facts, mut texts) = (json!({}), Vec::new());
        if let Some(path) = &self.readers {
            let (readers, text) = allow_readers(&filer, &Source::open(path)?)?;
            facts["readers"] = readers.into();
            texts.push(text);
        }
        if let Some(keep) = self.keep {
            filer.allow_keeping(keep.0)?;
            facts["keep_seconds"] = json!(keep.0.map(Period::seconds));
            texts.push(keep.describe());
        }
        if !self.concentrated_above.is_empty() {
            filer.allow_floors(&self.concentrated_above)?;
            facts["concentrated_above"] = json!(self.concentrated_above);
            let floors = Vec::from_iter(self.concentrated_above.iter().map(Floor::to_string));
            texts.push(format!("The floor under `concentrated` must be {}.", floors.join(" or ")));
        }
        context.print(&facts, texts.join("\n"))
    }
}

fn allow_readers(filer: &Filer, file: &Source) -> Result<(Vec<serde_json::Value>, String)> {
    let mut list = tidewater_tables::ReaderList::read(file)?;
    list.0.retain(|(_, gets)| *gets != Some(Gets::Public));
    filer.allow(&list)?;
    let (mut facts, mut text) = (Vec::new(), String::new());
    for (reader, gets) in &list.0 {
        facts.push(json!({ "reader": reader.name, "key": reader.key.to_string(), "gets": gets }));
        let what = match gets {
            Some(Gets::GroupNets) => {
                "the groups' exact nets, which show this filer's position in any group that it alone holds"
            }
            Some(_) => {
                "the exact nets, which show this filer's figure in any cell that it alone holds"
            }
            None => "what the pinned program gives it",
        };
        text += &format!("{:?} may get {what}.\n", reader.name);
    }
    Ok((facts, text + "Any other reader may get only the public result."))
}
