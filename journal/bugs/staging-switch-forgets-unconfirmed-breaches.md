# The switch forgot an unconfirmed breach whose night was discarded

- **Found by** a tester (a model), on real processes.
- **How it showed.** A breach's holder stayed absent until that night was discarded. After the switch, or a lost disk, no report listed it.
- **Cause.** The upgrade drops every saved report, since some were wrong. Only those still had such a breach.
- **Fix.** It keeps their unconfirmed breaches. A report whose night before is gone starts from them. A discard also notes them on the next night, whose record `recover` brings back.
- **Test.** `test_a_breach_stays_unconfirmed_although_its_night_is_discarded`, `test_a_breach_whose_night_is_discarded_stays_unconfirmed_after_a_lost_disk`.
- **Cost.** Release 5 did not save such a breach's terms. So when its holder is back it shows as `unconfirmed` once more, and never as `cured`.
