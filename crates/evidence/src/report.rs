//! What a session reports to each of its counted filers.

use crate::{Outcome, Output};
use serde::{Deserialize, Serialize};
use tidewater_base::Digest;

/// Some outputs of a result. The [root of its seats](crate::SeatsRoot) names their digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reported {
    /// A filer that gets no report still gets the root, and could otherwise test guesses against it.
    salt: Digest,
    /// Each output. One that has only flags has no values, but their number and a bit for each.
    outputs: Vec<(Output, Option<Flags>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Flags {
    len: u64,
    /// From the lowest bit of the first byte.
    bits: Vec<u8>,
}

impl Reported {
    /// The hash domain of its encoding.
    pub const DOMAIN: &'static str = "tidewater 1 filers' report";

    /// The outputs with these names.
    pub fn new(salt: Digest, outcome: Outcome, names: &[String]) -> Self {
        let packed = |output: Output| {
            if !output.values.iter().all(|value| matches!(value, Some(0 | 1))) {
                return (output, None);
            }
            let byte = |flags: &[_]| {
                flags.iter().rev().fold(0, |byte, flag| byte << 1 | u8::from(*flag == Some(1)))
            };
            let bits = output.values.chunks(8).map(byte).collect();
            let flags = Flags { len: output.values.len() as u64, bits };
            (Output { values: Vec::new(), ..output }, Some(flags))
        };
        let named = outcome.outputs.into_iter().filter(|output| names.contains(&output.name));
        Self { salt, outputs: named.map(packed).collect() }
    }

    /// What the root names.
    pub fn digest(&self) -> Digest {
        Digest::of(Self::DOMAIN, self)
    }

    /// The report's outputs, as the result has them.
    pub fn outputs(self) -> Vec<Output> {
        let unpacked = |(output, flags)| {
            let Some(Flags { len, bits }) = flags else { return output };
            let flags = |byte: u8| (0..8).map(move |at| Some((byte >> at & 1).into()));
            Output {
                values: bits.into_iter().flat_map(flags).take(len as usize).collect(),
                ..output
            }
        };
        self.outputs.into_iter().map(unpacked).collect()
    }
}

#[cfg(test)]
tidewater_golden::pin!(format::<Reported>("evidence-report"));

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_report_has_only_its_outputs_and_an_alert_takes_a_bit() {
        let output = |name: &str, values| Output {
            name: name.into(),
            axes: Vec::new(),
            scale: 0,
            private: false,
            values,
        };
        let outputs = vec![
            output("alert", (0..200_003).map(|at| Some((at % 7 == 1).into())).collect()),
            output("net", vec![Some(1), None, Some(0)]),
            output("other", vec![Some(5)]),
        ];
        let outcome = Outcome { statuses: Vec::new(), outputs: outputs.clone() };
        let report = Reported::new(Digest::default(), outcome, &["alert".into(), "net".into()]);
        assert!(tidewater_base::codec::encode(&report).len() < 25_100);
        assert_eq!(report.outputs(), outputs[..2]);
    }
}
