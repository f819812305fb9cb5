# Liars can slow a night

**Still open.** `liars_cannot_slow_a_night` shows it among 7 parties, and is expected to fail.

- **Found by** the lab, when the lies were first written.
- **How it showed.** With 100 banks on one machine, 33 liars that took turns made a night six times as long. Among 25 parties in the simulator, the first night takes up to 39 s in place of 21, and later ones no longer than healthy ones.
- **Cause.** A liar is named only after it has spoilt a lot, and that lot must be made again. [Spoilt lots](../spoilt-lots.md) has the designs that were tried.
- **Why it stays.** It costs only time, and each liar can do it once for each roster. We made no new attempt.
