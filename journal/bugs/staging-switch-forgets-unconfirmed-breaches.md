# The switch forgot an unconfirmed breach whose night was discarded

- **Found by** a tester (a model), on real processes.
- **How it showed.** A breach's holder stayed absent until that night was discarded. After the switch no report listed it.
- **Cause.** The upgrade drops every saved report, since some were wrong. Only those still had such a breach.
- **Fix.** It keeps their unconfirmed breaches. A report whose night before is gone starts from them.
- **Test.** `test_a_breach_stays_unconfirmed_although_its_night_is_discarded`.
- **Cost.** Release 5 did not save such a breach's terms. So when its holder is back it shows as `unconfirmed` once more, and never as `cured`.
