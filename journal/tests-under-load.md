# Tests that failed once under load

## The problem

`no_node_outlives_the_lab_even_a_paused_one` and some test of the node's `consortium` suite had each failed once on a busy machine, and their output was lost.
So had one Python test.

We ran each in a loop and kept the output. The suite ran eight tests at a time on four cores. Six or eight copies of the lab's test shared two cores. Other builds and tests
kept the machine's load at 30 to 170 on 32 cores. The suite failed in 9 of 27 runs, and the lab's test in 5 of about 1,000.

## The causes

Three were faults of the product. We cannot tell which one the suite's original failure was.

| Seen | Times | Cause | Fix |
| --- | --- | --- | --- |
| A listener answered "cannot take books yet" for a night that had its result | 4 | It took any session that the ledger still had for one that would open to filers. The ledger keeps a sealed one for a while | It asks whether the session is unsealed |
| A client with too weak a token got "no answer from the node: broken pipe" | 3 | The node refuses from the request's head and hangs up, while the client is still writing. With a book of 40 MB that needs no load | The client sends `Expect: 100-continue` |
| A filer gave up, with "a filer may ask once a second" | 1 | A visit makes two requests, and the filer rested one second. Once its burst was spent, the first took each new allowance and the upload never got one | It rests longer after a failed visit |
| "Address already in use" at a node's start, in the suite | 5 | The lab claims a UDP port by holding the TCP port of that number. The suite chose from the same range, and neither made nor respected claims | It does both |
| The lab's test waited a minute for a paused node | 5 | The same, from the other side: the lab had ended at once. Only the last failure showed that, since the test had not printed the lab's error | The same. The test now prints it |

The Python tests passed 20 of 20 runs under that load. `test_a_generated_client_runs_a_night` fails if `openapi-python-client` is not on `PATH`, and it alone does. That fits the one failure.

We first suspected the lab's signals, because of the test's name, and a script that imitated the test passed 500 times. Making the test itself say why it failed found the cause at the next failure.

## Afterwards

The lab's test passed about 800 runs, and the suite 18 of 19. The one failure was again a port in use. A child process has a copy of every socket until it has started, also of the probe
that finds a port free, and the suite starts `cp` and `tar`. A small program under the same load found a closed port still taken for up to 38 ms. A test's node now waits for such children.
That this was the cause is inferred: a program that makes no claim could also have taken the port.

Inherited sockets also failed three tests of the commands, but only when the whole suite ran. A test of crowds at a listener made its sockets without close-on-exec. Nodes that other tests started
meanwhile got over a thousand of them, and under a limit of 1,024 files could accept nothing.

The tests of the commands and of Python still let the system choose a port, and release it before the node binds it. We have not seen that fail.

## Repeated under a load of 70 to 300

| Test | Runs | Failures |
| --- | --- | --- |
| `a_bank_that_upgrades_late_joins…` | 20 | None |
| `a_crowd_that_asks…` | 3 | None |
| `each_forged_delay…` | 12 | None |
| `one_member_cannot_open_a_night…` | 30, and 60 after [its fix](bugs/test-approved-before-the-offer-came.md) | 2, and then none |
| The transport's tests of narrow links | 110 | 1. After the sounding 8.5% were lost, where 8% may be. We did not trace it |
| `the_guide_founds…`, on two cores with a saturated disk | 8 | 5, of which we read two. The guide's timed night has 15 s, and was late. A late night gives an absent bank five minutes, which is the test's whole limit |
