# When a night that nobody files for ends

A tester (a model) left one night unfiled, and ran two more. The empty one stayed open, and kept two critical alerts on at every bank until a quorum cancelled it. It lapsed only once nine sessions were open, or its disk was needed.

The ledger cannot tell a holiday from a feed that is late everywhere, or from an outage. A late night must still run in those.

| Option | Outcome |
| --- | --- |
| Members vote to end it some time after its cut-off | After a long outage all would vote as they return, before any bank could file |
| It lapses once one or two later nights have run | An hourly series would end the nightly one whose feed is two hours late. So would the backlog of an outage |
| It lapses after later nights of its own series | The ledger knows no timetable, and nights by hand have no series |
| Only silence the alerts | It would never end |
| **Silence the alerts once a later night has run, and end it once later nights have run on time for 23 hours** | Chosen |

Only nights count that opened after its cut-off had passed. Our first sketch counted any that was sealed on time. But a night that had its books before an outage is sealed "on time" after it, with an old cut-off, and the first night after the outage would then have ended the empty one.
Late nights do not count, and neither do queries. A receipt, a book on its way, or t+1 banks' word that they have one keeps the night, as before. An extension starts the count again.

At first any later night silenced the alerts. A second reader (a model) saw that an hourly series would then hide, within two hours, a nightly feed that had failed at every bank. Now only a night of the same series does, by the part of its name before the date. Nights of any series still count towards the lapse, or the last night of a series that has stopped would never end.

The count is part of the open session. So a change of roster starts it again too, and the alerts are then back until one more night has run. To carry it over would have changed the lasting state for a rare day.

The ending is noted just before the seal that causes it. Otherwise `status` would say for a day that the last night ended with no result.
