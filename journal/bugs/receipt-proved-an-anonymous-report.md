# A bank's receipt proved who wrote an anonymous report

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** After `mix.read` had erased the seed, a token with `read` fetched the receipt's proof. Each published tag and text was given to `verify --book`, until one was valid.

**Cause.** The result publishes all of a book of `reports`, and the node keeps its label's salt. So the label hid nothing.

**Fix.** The program has three more figures that no output uses, and `mix.encode` draws them from the seed. They are `required`, so a client that omits them is refused. Books of earlier nights stay provable until those nights are discarded.

**Tests.** `test_only_the_seed_proves_who_wrote_an_anonymous_report`, which fails on 0.6.0.

**Cost.** `mix.encode` returns three tables, and `mix.submit` needs the new program. A tester of the fix found that its refusal of the old one named no cause, so it now does.
