# A second reading of secret keys, and a test as a user

A model that wrote none of this code read the reader of keys, the endpoints, `tidewater.mix`, `build/counts.rs`, the quieter approval summary and the argument in the security model.
It then used secret keys and the faster restore on four real nodes, from the manual.

## Found and fixed

| Fault | Fix |
| --- | --- |
| The summary gave no warning for ten flags that were the ten bits of the largest bank's figure. Nor did it for one count of the steps that this figure is above. The need for `--allow-unaggregated` had not changed | At most three outputs go without the warning, and one count among them. A count must be of the banks' own flags, with no index or parameter along any axis |
| `4711.00`, `4711,0`, `1.23457e11` and a Parquet decimal with zeros after its point became other keys, which failed to match in silence. Only `4711.0` and `E+` were refused | All are refused. `4,000` is still the key `4000` |
| A seller called Total, or an invoice numbered `SUM`, had the book refused, whatever the options | `--subtotals none` makes it a name, unless `--footer skip` is given too |
| `mix.submit` answered a long report, or one too many, with "unknown word; spell it as the catalogue does" | It names the cause |
| Python's daily job saved rows without labels, and with no warning, if a revision with other keys had counted | It warns, as the command does. This was fixed later |

A limit on the bits of all such outputs was the first thought. But `contagion` among 256 banks needs ten bits, as many as the program that showed the fault.
One count can still show a figure of up to 256 if the program is written to that end. The summary says that one bank's figures can decide it.

## What held

- Four nights with an axis of 8 were exact against a dictionary, by the command. One was also filed and labelled by the API, and with a data frame in Python. The banks spelled keys in other case, spacing and Unicode forms, and saved them with other separators and encodings.
- Those nights had a correction, an empty book, a bank whose `[policy]` forbade the program, an old disk in mid-session and another after the result, and a change of members that was approved while a session was open.
- `mules` refused a wrong check digit without quoting it, set it aside when told to, and was exact. Reports in several scripts came back whole.
- A draft, an empty book and another bank's book labelled no row. A token without `read` was refused. A key such as `=X(1)` came back guarded.
- The supervisor got just the keys that two banks held. Their numbers were those of the manual's recipe.
- No key was in any node's folder, log, metrics or status, or in an error, while the books were filed or afterwards. Nor were the first night's numbers, as eight bytes or as digits.
- Of 61 ways to save one book, none changed a total unless it changed a key or dropped the rows.
- After 50 nights a node lost its disk. It was killed twice as it started, and `recover` was killed six times, three of them with the node. Every result, report and receipt of those nights and the order then came back as they were, but for the times of delivery. The open night's receipt had another quorum's signatures. It is not known how far each killed run had come.

## Left as it is

- A key that a spreadsheet has turned into a date, or whose leading zeros it has dropped, is another key. So is a placeholder such as `unknown`, which then matches at every bank. No reader can tell those from names.
- A file with its keys across the top has them quoted to its sender, in the message that names the columns found.
- A result's warning says that rows were set aside "for cells that the catalogue lacks", also where it was for their keys.

## Not tried

Liars, more than four nodes, a tight disk, a staged upgrade, and LEIs on real nodes. The first three fixes have tests in their crates, and have not run on real nodes.
