# The owner has no secret, and a token needs the ledger

## The problem

Tests on real processes showed three faults of version 0.3.0.

| Fault | Cause |
| --- | --- |
| A restored folder revived its own `token` | That token had to work without a quorum, so nothing could be held against it |
| `token revoke` exited 0 without a quorum, and a restore then undid it | The command waited 10 s for the log, and then gave up in silence |
| Another user took a stopped node's port, and a browser, `curl` or Prometheus sent it the token | The default port was plain HTTP |

The mechanisms that half solved these had faults of their own. The tokens' stamps ended *all* named tokens after a restore, and needed four repairs. The clients' look at a
port's user took 290 lines, and hung for 30 s behind address translation, where the accepted socket has another address than the one dialled.

## Options

Only the last of each table was built. The others lost on paper.

| For the owner | Why not |
| --- | --- |
| Hold the file `token` against the log too | A node without a quorum could then not be read or managed at all |
| Remove the file `token` | Every script with `--url` or `curl` would stop |
| **The owner is the peer of a socket, and `token` is an ordinary token** | There is no secret to revive. A second socket takes only tokens, or a proxy would make every caller the owner |

| For the port | Why not |
| --- | --- |
| systemd holds it | It covers only the package, and a call would start a node that was stopped for a restore |
| A random port | A stranger reads it in `/proc/net/tcp` |
| TLS for the page too | A browser needs a certificate that it trusts, and users learn to click through |
| **No port by default, TLS with a certificate that the node makes, and `tidewater page`** | A pinned certificate fails before the token is sent. The page's secret ends with the process that holds its port |

| For a bank that has left, and so has no ledger | Why not |
| --- | --- |
| Go by its disk | A backup then revives tokens that read every result of its time |
| End its tokens at once | The change follows a night within seconds, and that night's job has yet to fetch the result |
| **Keep the last decisions in memory** | Only this node changes them, so they hold until the process ends. After a restart only the owner reads. The same copy spares tokens a gap at each switch of rosters |

## What the order of steps had to be

- The first plan saved a new token and then posted it, as for an order's document. That kept two entries for one name, or ended the old token before a refusal as `taken`. The file is now
  drafted, the engine judges the revision, and only then does the draft take the file's name.
- The command makes the secret up, since a secret that the node makes cannot be sent again. With `--out`, a job that runs again offers the saved secret once its fresh one is `taken`, and so is a repeat.
- To revoke a name that nobody knows ends its revision 1, in case a lost disk's grant is still on its way. It still fails as `not-found`, or a mistyped name would pass for a revocation.

## A proxy's answers

Both clients took any 2xx for success, so a maintenance page "revoked" a token. A header of the node's own would have been the shortest test, but a gateway that passes only known headers
would then break every request. So each request has the status, the media type or the field that the API describes. A test holds Python's table against the OpenAPI description.

## Tests that passed without their rule

Each rule was taken out once. Two tests then passed all the same, and were made stricter.

- A restored node's refusal was tried on `GET /v1/results`, which a node that is catching up refuses to anyone. It now asks for the audit log.
- Revocations one after another seldom fell between the commit that closes an epoch and the switch. With four at a time, five runs of seven failed without that rule.

## What is left

- The other members see the tokens' names, and a digest with which they could test guesses at a weak secret. A salt would have to be on the disk, and the file `token` has no place for one.
