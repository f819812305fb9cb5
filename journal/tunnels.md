# Tunnels, doors and gateways

## The problem

A member needed UDP to and from all the others, on the host that holds its key. With four of seven banks only dialling out, a consortium was never founded.

## The decision

The QUIC links stay. Where UDP fails, their datagrams travel in a WebSocket over TLS. A bank's own gateway is the recommended set-up, because TCP then covers only the short way to the DMZ. TCP across the WAN is a fallback.

A trial with a plain forwarder came first, and decided these.

| Candidate | Why it lost |
| --- | --- |
| Unchanged links through a forwarder | Rate control took TCP's stalls for a queue, and fell to 2 Mbit/s even over BBR. A night was not done in 310 s |
| A second kind of link, of TLS streams | Bare streams were no faster than tunnelled datagrams: 12 to 14 s for 9.5 MB to each peer, against 8.5 to 9.0. They need lanes, bounds, twins and notices a second time, and cannot become UDP at a gateway |
| All peers over a few relays, as DERP and iroh do | One connection carries a node's 940 MB, which by calculation takes nine minutes with Cubic at 10 ms and 1% loss. A few relays are also fewer than t+1 |
| MASQUE or TURN | They send to any address, so the guards would be ours to write anyway |
| Several connections for a pair | Four with BBR gained nothing, and eight with Cubic broke links |

## Why budgets fell behind gateways

In the trial, budgets behind gateways fell as far as 39 Mbit/s, and nobody knew why. The build has three remedies, so each was switched off in turn. Every row is `night.py --tcp 7 --way gateway --cc cubic`, with the seven budgets after the first night and the second. The load average was 90 to 160.

| Switched off | Budgets after one night, Mbit/s | After two | After the cut-off, s | In total, s |
| --- | --- | --- | --- | --- |
| Nothing | All 1,000 | All 1,000 | 3.8, 4.1 | 17.4, 16.8 |
| Back-pressure from the leg | All 1,000 | All 1,000 | 4.2, 3.9 | 18.9, 16.4 |
| The gateway's stamps on what arrives | All 1,000 | 238, 348 and five of 1,000 | 3.9, 3.8 | 17.8, 17.1 |
| The gateway's word on what reached it late | 167 to 443 | 112 to 278 | 3.8, 3.8 | 14.9, 16.8 |
| All three | 77 to 193 | 21 to 78 | 3.8, 4.5 | 16.3, 22.9 |

**The cause is the delay that TCP adds between the node and its own gateway, mainly on the way out.** A link sends a burst at hundreds of Mbit/s, and the leg lets it through only as its window opens. Every link's one-way delay rises at the same moment. More than t links with a growing delay and no loss is exactly what a full uplink looks like, so the budget is cut, and cut again at the next burst. That the window is the source of the delay is inferred: the experiment shows only that the delay arises on the leg. The way in adds to it, since a receiver no longer has the kernel's time of arrival.

The first guess was the forwarder's queue of 1 MB, and its drops. Back-pressure alone changes nothing here. It stays, because it keeps a slow leg's queue out of the way of urgent lanes.

A real narrow uplink is still learnt, since its queue is beyond the gateway. A test holds that.

## Figures

Seven banks, 20,000 cells, 50 to 400 ms one way and 1% loss, in an unoptimised build. The machine's 32 cores had a load of 80 to 220, and up to 24% of packets were delivered over 25 ms late. Times are seconds, after the cut-off and in total. Every night was exact.

| Set-up | Required | Nights |
| --- | --- | --- |
| UDP, with doors open. No link was tunnelled | 3.6 / 18 | 4.5 / 21.0, 3.5 / 15.0, 3.7 / 18.1, 3.5 / 15.4, 3.6 / 15.8 |
| All behind gateways and squid, Cubic | 5 / 27 | 4.0 / 20.5, 3.8 / 17.3, 3.8 / 17.4, 4.1 / 16.8 |
| Their least budget | 300 Mbit/s | 1,000 in all four |
| The same with 1% loss on the leg | | 4.9 / 36.7, 5.8 / 36.9, and every budget at 1,000 |
| All on TCP, BBR | 12 / 60 | 6.1 / 37.8, 6.5 / 28.7, 5.5 / 44.0, 8.2 / 43.6 |
| Two behind squid, Cubic | 25 / 110, and 6 for the others | 17.7 / 55.7 and 4.9; **27.1** / 63.9 and **6.2**; 23.0 / 70.5 and 4.8 |
| Three behind squid, which is t+1 | | 28.2 / 409. The last first link took 10.1 |
| All on TCP, Cubic | It ends | 18.1 / 575, against a goal of 400 in total |
| The last first link without UDP | 10 | 8.2 with doors, and 8.5 with a relay |
| Data through two lying doors, on loopback | 30 | 20 to 23, whether they drop, corrupt or trickle |

Two of the five nights on UDP miss their figure, and so does one of three behind proxies. [On an idle machine](#on-an-idle-machine) none does. On UDP the budgets fell to about 200 Mbit/s, probably since the imitated WAN's lateness is a real queue to them. Behind gateways they did not, because a busy machine makes the legs late too, and those readings are ignored.

In the lab, 16 banks with 50,000 cells took 27.3, 27.0 and 18.9 s behind gateways, and 19.4, 20.1 and 26.3 s on UDP, alternately. The load hides any difference. The tunnels' thread took 0.69 s of CPU for the 175 MiB that a node sent and about as much that it received, beside 1.0 s for the network's thread. Version 0.5.0 took 18.1 s, and sent the same bytes.

## On an idle machine

Release builds of 0.5.0 (866a187b) and of 40214b19 ran in turn, three times, on a machine of 32 cores that ran nothing else. Both used the newer `night.py`. The nights on UDP ran alone, and the next four set-ups side by side, each in its own namespaces.
At most 0.2% of packets were late. Every night is listed, and every one was exact.

| Set-up | Required | After the cut-off, s | In total, s |
| --- | --- | --- | --- |
| UDP, version 0.5.0 | | 3.4, 3.3, 3.4, 3.4, 3.3, 3.4, 3.4, 3.4, 3.4 | 13.2, 12.5, 12.8, 13.3, 12.6, 12.5, 12.9, 12.6, 12.6 |
| UDP, with doors open. No link was tunnelled | 3.6 / 18 | 2.7, 2.8, 2.8, 2.7, 2.7, 2.7, 2.8, 2.7, 2.7 | 12.1, 12.0, 12.3, 13.6, 11.9, 11.9, 12.5, 11.9, 11.9 |
| All behind gateways and squid, Cubic | 5 / 27 | 2.9 eight times, 3.0 | 13.4, 12.4, 12.4, 12.9, 12.8, 12.8, 13.0, 12.9, 12.6 |
| The same with 1% loss on the leg | | 3.9, 4.2, 4.0, 4.2, 4.3, 4.3 | 35.8, 33.8, 33.7, 35.3, 33.5, 32.1 |
| All on TCP, BBR | 12 / 60 | 5.4, 5.0, 5.5, 7.0, 5.6, 4.9 | 31.4, 40.7, 44.3, 34.6, 37.1, 40.0 |
| Two behind squid, Cubic | 25 / 110 | 22.7, 22.0, 19.3, 22.6, 20.6, 21.2 | 65.5, 76.0, 68.9, 64.2, 51.3, 59.4 |
| The other five in those nights | 6 | 3.9, 3.8, 4.5, 3.9, 3.8, 3.7 | |

Every budget was at 1,000 Mbit/s after every night, where 300 is required behind gateways. So the earlier misses, and the fall of budgets on UDP, did not come back.
On UDP the median night takes 12.0 s, against 12.6 with 0.5.0. One night of the nine took 13.6 s, which is 0.3 s more than the worst with 0.5.0. Three more with a10efed9 took 11.9 to 12.5 s, in turn with 12.9 to 13.2.

Two rows mostly wait, and ran on the busy machine, at a load of about 200 or more. With all on TCP and Cubic, three nights in a release build took 27.4 / 386, 22.2 / 361 and 27.2 / 394.
Data got through two lying doors in 10.2 to 23.2 s in nine runs, where 30 is required. The test prints that time, and does not assert it.

The goals are missed in three rows. With BBR, four of six nights take over 35 s. Behind proxies every night takes about twice the goal of 10 s after the cut-off. And the last first link without UDP nearly always takes over 6 s.

### The first link without UDP

The last first link must come in 10 s. With doors it took 8.0, 7.9 and 8.0 s, but behind proxies **10.0, 8.1 and 10.7 s**.

I first suspected the relay alone. But in six logs from the busy machine, the last link was the relayed one three times, and a far direct one three times. The farthest pair waits 3 s for UDP, and then takes seven round trips of 0.74 s. In one log, a single retransmission came with a link that was 2.5 s late.
With doors on both sides both ends call, which probably hides a loss. Behind a proxy only one can.

| Option | Verdict |
| --- | --- |
| Call each door twice at once | Not built. It doubles every door's handshakes, to hide a rare loss |
| Wait less for UDP everywhere | Not built. One lost UDP handshake would then have a door called although UDP is open |
| **Wait 1.5 s where UDP links the node to nobody** | Chosen. A loss can explain one member's silence, but not that of all |

With a10efed9 on the idle machine, twelve foundings behind proxies took 7.7, 6.4, 6.1, 6.7, 6.0, 6.6, 7.0, 6.3, 7.7, 8.6, 7.2 and 7.1 s. Three with doors took 6.2, 6.9 and 7.9 s.
Two losses in one handshake can still take it over 10 s (calculated). So can a busy machine: at a load of over 300, one founding of six took 10.4 s.

## The tests of each promise

A name with no file is in `crates/net/tests/links/tunnels.rs` or `crates/net/src/tunnel/tests.rs`. One that begins with `test_` is in `tests/networks/test_networks.py`, unless another file is named.

| Promise or trap | Test |
| --- | --- |
| Each set-up of the table, in small | `test_each_bank_finds_its_path_and_the_night_is_exact` |
| Seven banks with no UDP and no open port do all that a consortium does | `test_seven_banks_with_no_udp_and_no_open_port_do_all_that_a_consortium_does` |
| With UDP open, nothing is tunnelled | `with_udp_open_no_door_is_called` |
| The first link's wait | `a_node_that_udp_links_to_nobody_turns_to_tunnels_sooner` |
| Budgets behind gateways | `a_slow_way_to_the_gateway_does_not_cut_the_budget` |
| Runs of losses, and bad spells | `runs_of_losses_are_not_taken_for_a_narrow_path_and_cost_few_round_trips` and `new_work_finds_at_once_whether_a_bad_spell_has_ended` in `rates.rs`, and a whole night in `tests/lab/nights.rs` |
| A wrong address, proxy or credential is named | `a_wrong_address_or_proxy_is_named`, `a_wrong_credential_is_named_and_a_changed_one_is_fetched`, `a_gateway_that_is_wrong_is_named_and_one_that_restarts_is_used_again`, and `tests/processes/test_outsiders_proxy.py` |
| What `doctor` says | The four tests that begin with `test_doctor_` |
| The door's parser | `fuzz/fuzz_targets/door.rs` |
| Tunnelled peers vote the uplink down | `stalling_tunnels_to_more_than_t_peers_leave_the_budget_alone` |
| A retransmission outlasts 6 s | `a_proxy_that_ends_or_freezes_tunnels_breaks_no_link` |
| A second connection is taken for a twin | `a_link_moves_to_tcp_and_back_and_shows_no_twin`, `a_twin_behind_a_proxy_is_named` |
| A firewall passes only real QUIC | `behind_a_firewall_that_passes_only_real_quic_the_link_stays_on_tcp` |
| A relay passes pings and starves data | The three in `tunnel/lying_doors.rs`, and `a_relay_that_trickles_is_given_up` |
| A door replays a challenge, or forges a call | `a_hello_counts_only_at_its_door_for_its_challenge_and_its_request`, `a_member_cannot_put_a_tunnel_in_anothers_place` |
| A stranger, a bank that has left, or a peer that asks for UDP | `a_door_serves_members_and_lets_a_former_one_only_call_its_owner`, `a_gateway_sends_only_for_its_owner_and_only_to_members_or_in_answer` |
| A proxy ends old tunnels | `test_a_squid_that_ends_old_connections_breaks_no_link` |
| A tunnel is never read | `a_tunnel_that_is_never_read_stops_its_sender`. The door held under 60 kB, of the 256 that it may |

The tests of lying doors and of the move to UDP carry data over links, and run no whole night. Decided addresses were not built, so their trap has no test.

## Among 100 machines

One machine cannot answer these questions, as a node of 100 sends 940 MB in 25 s. Does a gateway's one host carry 99 links at that rate, with the night at most one and a half times as long as on UDP? And have tunnels and the new rate control made plain UDP slower than version 0.5.0?

Each row is one run of four nights of 200,000 cells, with `--timed` on the standard WAN, at c4b1b731. The runs followed each other on the same 100 four-core machines. Each gateway ran in the lab's process, on its node's machine and cores. Every night was exact.

| Run | After the cut-off, s | In total, s | Sent, MB | CPU, s |
| --- | --- | --- | --- | --- |
| Every bank behind a gateway | 3.88, 6.53, 4.27, 4.52 | 39.2, 37.2, 36.1, 50.5 | 966 to 1,001 | 26.5 to 29.1 |
| UDP | 3.56, 4.07, 3.76, 3.93 | 32.7, 36.2, 36.7, 29.7 | 938 to 1,009 | 24.5 to 25.4 |
| UDP, version 0.5.0 | 3.77, 3.74, 4.00, 4.02 | 30.2, 35.5, 30.8, 36.4 | 934 to 970 | 23.4 to 25.5 |

Plain UDP is as fast as it was. Behind gateways the median night takes 1.14 times as long after the cut-off, and 1.11 times in all. **One night of the four misses the aim,** with 1.6 times UDP's worst after the cut-off. One bank took 6.53 s and all others 4.07 s. That bank also had the night's slowest receipt, and the cause was not found.
The night of 50 s waited for one bank's receipt, which took 31 s. The node's thread for tunnels takes 4.6 s of CPU, and the gateway's own is not in the table.

## Where the build differs from its design

| Design | Built | Why |
| --- | --- | --- |
| A relay is asked for a name | It is asked for a key | A bank that moves to a new folder keeps its name, and its old node could park under it. Only the door's owner and the callee are named, in what is signed |
| The node sends the gateway a list of addresses | Each run of datagrams says whether its address is a member's | The node is the authority either way. A list on one leg races the first packet on another, and must be sent again after each restart |
| The gateway answers a stranger with at most three times its bytes | It answers only an address heard in the last minute | QUIC at the node already keeps to three times, and a second count would have starved notices |
| UDP takes over once the link has been idle for 2 s | It takes over at once | The log is never idle, and a link that is behind gains most. A broken link costs only what was in flight |
| After a UDP link carries no long frame, the tunnel is preferred for 10 minutes | While a tunnel is open, a UDP connection must carry a long frame each way before it is picked | One rule serves the way back and a firewall that passes only real QUIC, with no timer and no flapping |
| A member without a door always parks | It parks while some link needs a tunnel | No door is the default, and with UDP open a node should dial no TCP |
| Notices also go through relays | They use only a member's own door, or a tunnel that is open | One of t+1 doors is honest, and any honest member has the notice |

## What went wrong on the way

- A caller accepts any key at a member's own door, since a member that was left behind does not know the new ones. At first sight that lets a liar forward a call meant for itself to a third member, and sit in a tunnel that both take for direct. So both ends sign the callee's name and the relay's.
- The rate that a link tells its peer was first measured whenever data was overdue or lost. One loss on an idle tunnel then gave 8 kB/s for two minutes. It is now measured only while TCP holds data back, and the wider measure only judges relays.
- A member that called without end could take nearly every tunnel that another parked. A door now serves first the caller that it has served least.
- A liar can stall a call for 10 s, or starve the link for 10 s, or do nearly both. So t liars could cost up to 20t seconds, where 15t was asked. What a call takes beyond 4 s now comes off the relay's 10, which makes 14t. One liar can add 10 s once, by bringing the link up late and then starving it (both calculated).
  A fixed deadline of 15 s for each relay lost. A far pair's honest relay may still be gathering speed then, and the pair would go through every door before its patience doubled.

## Filers through the gateway

A member's listener was a port on its node's host. So a bank that opened none could carry no filer, and a consortium of such banks could have none.

| Option | Verdict |
| --- | --- |
| The gateway dials the listener | It is still an inbound flow from the DMZ |
| The listener runs in the gateway | The gateway would hold a key, the register and the packets |
| Many callers in one tunnel | It needs flow control for each caller, or one slow filer stops the rest |
| **The node parks tunnels, and the gateway copies each caller's bytes into one** | Chosen. Parking was there already, and the filer's TLS ends at the node |

Each caller costs the node a new tunnel, so it takes at most 400 a second (calculated). The gateway serves waiting callers by turns, one for each address. Seven banks with no open port on their nodes' hosts then counted a filer that came through squid.
No flood was tried, and no rush.
