# Registered filers that cheat together delay an honest one at a listener

**Now one of the README's limits,** with a test of its bound. Found by reading, by a model that [reviewed the listener](../filers-held-up.md).

**How it shows.** In the model of the listener's places, 2,000 filers that trickle come a second before an honest one. Its upload needs 66 s, and takes 84 s. With a worse place in the order of retries it could wait four minutes (calculated).

**Cause.** A newcomer gets 2 s to show its pace, and a quarter of the 64 places may be on trial. So each cheat uses up an eighth of a second.

**Tried.** That entry compares four rules for who makes way. The best puts a cheat behind honest filers from its second try on.

**Why no rule mends the first try.** Until it has had a place, a cheat has done nothing that an honest filer has not: both hold a registered key and have asked once. Any order of admission therefore puts some honest filer behind
the cheats. Shorter or more trials shrink the delay, but honest filers on a full link then push each other out. The remedy is the members': they choose the register, and more listeners share the crowd.

**Test.** `an_honest_filer_is_not_held_up_by_thousands_that_come_just_before_it`, which is expected to fail.
