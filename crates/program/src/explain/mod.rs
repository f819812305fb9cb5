//! A plan in words, for a bank that is about to approve it.

mod kept;
mod keys;
mod outputs;
mod outsiders;
mod verdict;

pub use verdict::{unaggregated, unmarked_keeps, warnings_without_tables};

use crate::syntax::Decimal;
use crate::{ArrayDeclaration, Footprint, InputDeclaration, LotSizes, Plan};

impl Plan {
    /// Says what each bank submits, what is revealed to whom, and what a run costs.
    pub fn explain(&self) -> String {
        self.explain_until(None)
    }

    /// The same, with the time until which anything is kept.
    pub fn explain_until(&self, until: Option<String>) -> String {
        let currency = self.declarations().currency.iter();
        let mut lines = Vec::from_iter(currency.map(|code| format!("All amounts are in {code}.")));
        let mib = self.window_mib();
        if self.is_cold() {
            lines.push(format!("It runs cold, and makes {mib} MiB of stock ahead."));
        } else if self.declarations().window_mib.is_some() {
            lines.push(format!("If cold, it makes {mib} MiB of stock ahead."));
        }
        if self.declarations().allows_lookalikes {
            lines.push("Groups that only look alike count as two.".into());
        }
        lines.extend(self.describe_reads());
        lines.push(match self.declarations().is_query() {
            true => "Nobody submits anything. Approving or refusing changes no figure.".into(),
            false => format!("Each of the {} banks submits:", self.banks()),
        });
        lines.extend(self.describe_keys());
        lines.extend(self.declarations().inputs.iter().map(|input| self.describe_input(input)));
        if let Some(filers) = self.for_filers() {
            lines.push(format!("Each of up to {} filers submits:", self.register().len()));
            lines.extend(filers.inputs().iter().map(|input| self.describe_input(input)));
            if filers.is_encrypted() {
                lines.push(
                    "  A filer encrypts its book, and shares only the key. So its privacy also rests on Ring-LWE.".into(),
                );
            }
        }
        lines.push("Revealed:".into());
        lines.push("  which banks were counted or absent".into());
        if !self.register().is_empty() {
            lines.push("  the same of the filers, and when each filed".into());
        }
        lines.push(self.explain_outputs());
        lines.extend(self.describe_keeps(until));
        lines.extend(self.describe_cost());
        lines.join("\n")
    }

    fn describe_cost(&self) -> Vec<String> {
        let cost = self.cost();
        let Footprint { memory, disk, cold_disk, sent, result, .. } = self.footprint();
        let if_cold = if cold_disk < disk {
            format!(" ({} if cold)", size(cold_disk))
        } else {
            String::new()
        };
        let if_relayed = match self.sent_whole() {
            whole if whole > sent / 6 => {
                format!(" ({} on thin or short links)", size(sent - whole))
            }
            _ => String::new(),
        };
        let screens = self.describe_screens();
        let likely = Some(self.healthy_use(LotSizes::USUAL, false).disk).filter(|it| *it < disk);
        let likely = likely.map(|likely| {
            let flags = if screens.is_empty() { "" } else { " and few flags are 1" };
            format!("  if nobody fails{flags}, it uses about {} of that disk", size(likely))
        });
        let dealt = self.part_bytes() as u64;
        let [dealt, memory, disk, sent, result] = [dealt, memory, disk, sent, result].map(size);
        let mut lines = vec![
            "Estimated cost for each node:".into(),
            format!(
                "  {memory} of memory, {disk} of disk{if_cold}, {sent} sent{if_relayed}, and a \
                 result of at most {result}"
            ),
        ];
        lines.extend(likely);
        lines.push(format!("  its input is {dealt} with its proof of {} products", cost.proved));
        lines.push(format!("  preprocessing: {} multiplications", cost.multiplications()));
        lines.extend(screens);
        lines.push(format!("  layers of openings after the cut-off: {}\n", cost.layers));
        lines
    }

    /// Says how much of the most that a node sends depends on opened flags.
    fn describe_screens(&self) -> Vec<String> {
        let screens = self.sent_for_each_flag();
        if screens.is_empty() {
            return Vec::new();
        }
        let sure = size(self.sent_with_flags(&vec![0; screens.len()]));
        let heading = format!(
            "  that is the most, as some work runs only where flags are 1; it sends {sure}, and"
        );
        let head_starts = self.head_starts();
        let each = screens.iter().map(|(screen, &sent)| {
            let flags = &self.nodes()[*screen];
            let beyond = match head_starts[screen] {
                0 => String::new(),
                first => format!(", after the first {first}"),
            };
            let (sent, len, line) = (size(sent), flags.len, flags.line);
            format!("    {sent} more for each 1 among the {len} flags of line {line}{beyond}")
        });
        [heading].into_iter().chain(each).collect()
    }

    fn describe(&self, array: &ArrayDeclaration) -> String {
        let axis = |name: &String| format!("{name}: {}", self.axis_len(name).unwrap_or_default());
        let axes: Vec<String> = array.axes.iter().map(axis).collect();
        if axes.is_empty() {
            array.name.clone()
        } else {
            format!("{}[{}]", array.name, axes.join(", "))
        }
    }

    fn describe_input(&self, input: &InputDeclaration) -> String {
        let decimal = |units| Decimal { units, scale: input.array.scale };
        let gross =
            input.gross.map(|gross| format!(", with a gross of at most {}", decimal(gross)));
        let array = self.describe(&input.array);
        let min = decimal(input.min);
        let max = decimal(input.max);
        let rows = match (input.rows.unique, input.rows.required) {
            (true, true) => "; exactly one row for each entry",
            (true, false) => "; at most one row for each entry",
            (false, true) => "; at least one row for each entry",
            (false, false) => "",
        };
        format!("  {array}: from {min} to {max}{}{rows}", gross.unwrap_or_default())
    }
}

/// Bytes in a decimal unit, rounded up to one place.
fn size(bytes: u64) -> String {
    // Each unit is three decimal places, and they run from kB to PB.
    let power = (bytes.max(1000).ilog10() / 3).min(5);
    let tenths = (10 * u128::from(bytes)).div_ceil(1000u128.pow(power));
    format!(
        "{}.{} {}",
        tenths / 10,
        tenths % 10,
        ["kB", "MB", "GB", "TB", "PB"][power as usize - 1]
    )
}
