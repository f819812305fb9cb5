# No tunnel opened on a path with round trips above five seconds

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A bank that only dials out had no link after 200 s at round trips of 5.5 s.

**Cause.** All of a tunnel's opening had 20 s.

**Fix.** Each of its three steps has 20 s. That needs no memory of failures, and a dead door is noticed as soon as before. TCP's own connection still has 8 s, and a link in a tunnel waits 12 s for its first answer, so round trips of 8 s or more still get no tunnel.

**Tests.** `a_tunnel_opens_on_a_path_with_round_trips_of_seven_seconds`, which fails on 0.6.0.
