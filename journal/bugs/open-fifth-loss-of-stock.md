# A fifth loss of stock or of filers' data in one night is not made good

**Outdated:** [such a loss is now made good before the seal](rations-kept-a-restored-node-waiting.md).

**It stayed open at first.** `a_fifth_loss_of_stock_in_one_night_brings_a_new_attempt` and `a_fifth_loss_of_filers_data_in_one_night_is_taken` show the cause in the ledger, and are expected to fail. The stall has not been run.

**Found by** reading, by a model. [The same for banks' books is fixed](core-K28-fifth-lost-disk.md).

**How it shows.** After a fifth loss a node gets its stock again only from dealers that are up, and its filers' data not at all. It counts among the t until the night ends, and then takes the result from its peers.

**Cause.** The ledger takes a party's word for such a loss four times in a session. Nobody can tell it from a liar's.

**Why it stays.** A repair only costs work, so it could be limited by rate. But each of these losses lets an attempt be replaced. With no limit on their number, one liar and a network that is slow for long enough each time
could keep a night from ever ending, within the t faults. A wait that doubles would help only if delays have a bound, which the protocol does not assume. So any limit leaves some loss out. No other fix was tried in code.

**Narrowed.** A node [no longer spends its four on a slow repair](core-slow-repair-remade-the-stock.md), so each now takes a loss of its own.
