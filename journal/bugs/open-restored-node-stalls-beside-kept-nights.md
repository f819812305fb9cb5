# A restored node never catches up beside kept nights

- **Found by** the simulator, on new seeds.
- **How it showed.** `seeds kept --handover --largest 7 --count 1` stalls with `--from 3101002` and `--from 3101037`. In each, a party that lost its disk is active and has as many results as the others, but never catches up. In the first, one of seven is down, and both kept nights have a base, with no loss reported. In the second all four run, and one night has no base after a switch, with a fold that does not end.
- **Cause.** Not traced.
- **Fix.** None yet.
- **Tests.** None but those seeds.
