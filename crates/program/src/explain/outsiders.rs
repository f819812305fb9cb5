//! What filers and readers learn.

use crate::{Plan, library::split_outsiders};

const PROBING: &str = "Each filer can now probe a threshold with its own figure, as a bank can. It \
                       learns every entry of these, whichever cells it holds.";
const NETS: &str =
    "These nets are exact. A cell or group with one holder shows that bank's figure.";

impl Plan {
    pub(super) fn describe_report(&self) -> Vec<String> {
        let names = self.declarations().reported().join(", ");
        let heading = "Each counted filer gets a report of:".into();
        let lines = vec![heading, format!("  {names}"), format!("  {PROBING}")];
        if names.is_empty() { Vec::new() } else { lines }
    }

    pub(super) fn describe_readers(&self) -> Vec<String> {
        let with_nets = split_outsiders(&self.job().source).1.nets;
        let mut lines = Vec::new();
        let judged = self.judged().split_off(self.declarations().outputs.len());
        for reader in &self.circuit().readers {
            lines.push(format!("The reader {:?}, with the key {}, gets:", reader.name, reader.key));
            lines.push("  all that is revealed to all".into());
            let all = judged.iter().zip(&self.circuit().withheld);
            for (it, held) in all.filter(|(it, _)| it.output.readers.contains(&reader.name)) {
                let output = &it.output;
                let more = match output.conditional {
                    true => " where its condition holds, and the condition itself",
                    false => "",
                };
                let array = self.describe(&output.array);
                lines.push(format!("  {array}{more} (line {})", held.line));
                lines.push(format!("    {}", self.sources(it)));
                lines.extend(it.warnings().iter().map(|it| format!("    WARNING: {it}")));
            }
            let gets_nets = with_nets.iter().any(|(name, _)| *name == reader.name);
            lines.extend(gets_nets.then(|| format!("  {NETS}")));
        }
        lines
    }
}
