# A second reading of tunnels, proxies and runs of losses

The reader was a model that wrote none of this code. It first followed the manual on real processes, in network namespaces with Debian's squid and haproxy, and then read the code against the design's traps. The machine was heavily loaded, and the build was partly unoptimised.

## What held on real processes

- Seven banks without UDP, four behind gateways and three behind proxies, founded a consortium and counted a filer that came through squid and haproxy. They restored two empty disks and changed a member. Every night's nets equalled the books' sums. The filer's listener was a port on one node's host, open to that bank's DMZ.
- All gateways and proxies were stopped for 10 s, once while books were filed and once after the cut-off. All links were up within 3 s of their return.
- With UDP open, no node sent a TCP segment. UDP was closed in one night and opened in the next, and the links moved both ways with no report of a twin.
- Each wrong address, card, proxy and password was named by `doctor` or by the command. One password was quoted, as the next table says.

## What was found and fixed

| Find | Fix |
| --- | --- |
| An honest door relayed evenly among tunnels, and charged a message before its turn. At 100 members, 33 liars with two tunnels a pair could make each honest message wait 13 s (calculated), which is longer than a relay is given. So an honest relay was not enough | Turns go to members, 16 kB at a time |
| With four of seven banks at `--address none` and the rest on the defaults, nothing was founded. `doctor` at the banks with UDP gave no cause, and `doctor --firewall` called the only flows that could help optional | Both ask for doors, and so does the manual. The list also has the flow from a balancer to its listener |
| The security review said that a hostile proxy can only watch and cut off. But only the greeting is signed, so whoever intercepts the way to the gateway can take a tunnel over, and have the gateway send UDP anywhere | It was known issue 158, and is fixed: see [below](#tags-on-the-way-to-the-gateway) |
| A datagram in the inbox kept its whole message of up to 96 kB in memory, and took room only for itself. A stalled network thread could so hold 195 MB for a tunnel (calculated), in place of 256 kB | The inbox holds copies. The type ensures it, and it has no test |
| A syntax error in `node.toml` quoted its line, with any proxy's password in it, in the log and in `doctor` | The error gives the line's number |
| A `proxy_credentials_command` that hung was blamed on the peer's address, and was started again by each attempt | It is named, and runs once at a time |

## Verdicts on the code

| Code | Verdict |
| --- | --- |
| `net/src/tunnel`: trust | Sound. Both members sign who is called and through which relay, and a greeting is bound to its challenge, door and request |
| Strangers | Sound. A port holds at most 512 for 20 s each, and the address with the most loses first. Behind a balancer all callers share one address, so a flood there can push out members' greetings |
| Dialling | A door never dials. A node and its gateway dial whatever a member's host name resolves to, at the port on its card. The security review now says so |
| What a liar can make a door hold | Bounded, but by the square of the liars: two joined tunnels for each ordered pair, with a message in each direction. For 33 liars that is 4,224 sockets and over 400 MB (calculated) |
| `client/src/proxy.rs` | Sound. No error quotes the URL, and a password with a bare `/` or `#` is refused before it can pass for a host |
| `listener/balancers.rs` | Sound. Only a listed address is believed, and a header is bounded in length and time. Both versions worked with haproxy, and a missing header was named in the log |
| Runs of losses (f53effe1): a lying report | It can excuse only its own link's losses, which it could already hide. It can claim runs, and then gets parity of at most a quarter of the budget divided by the peers, plus a second's lead. So t liars take about a twelfth. The reported length is capped at 48, and no report starts the uplink afresh |
| The same: a healthy night | It sends no more. Seven banks with 5,000 cells on the standard WAN sent 25.78 to 25.83 MB each, against 25.78 to 25.89 for 0.5.0, in three nights each. They took 12.9 to 13.4 s, against 12.6 to 12.9 for 0.5.0's release build. With runs that took a sixth of all packets, they took 18.5 to 21.4 s and sent 48 MB |

## Left as it is

- A node without a gateway logs nothing when its proxy refuses the password. `status` and `doctor` name it.
- When a bank's own gateway is down, `doctor` names the gateway, but also lists each peer as unreachable over UDP.
- Nothing was tried with IPv6, a proxy that inspects TLS, nginx, or more than eight banks.

## Tags on the way to the gateway

The node now signs an X25519 exchange with its gateway, and ends each message with a keyed BLAKE3 hash of its bytes and its number. That costs 32 bytes a message, and no round trip, as the gateway's share follows its reply.

| Option | Verdict |
| --- | --- |
| Bind the greeting to the TLS session | It shuts out proxies that inspect TLS, which banks have |
| Take the key from the link key itself, with the challenge as the gateway's share | It saves one message, but uses one key both to sign and to agree |
| Tag both directions | A gateway has no key, so the node cannot tell it from a proxy. The tags would prove nothing |
| Tag the node's messages | Chosen |

Tags alone were our first guess, and were not enough. A proxy can still forge what the gateway seems to say. It could pass on a member's handshake as if it came from a host of its choice, and the node would then itself name that host as a member's, under a true tag. So the node now says whether it dials an address or was only called from it, and the gateway sends to the second kind only if it has itself heard from it.
