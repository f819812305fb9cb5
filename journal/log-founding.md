# Founding the coin key

> **Since then.** Before a change of roster the founding is only a rehearsal, and [the old ledger takes its key](coin-in-the-lasting-state.md).

The founding before a change of roster is now [only a rehearsal](bugs/rosters-two-charters.md).

## The problem

The coin needs a threshold key with no dealer. The first design added the dealings of all n members and needed all n
signatures on the sum. That looked fair for one supervised day, but every key rotation is a founding too. A stress run
showed the result: one member died after a rotation was approved, and the other six stayed at `founding` for good. A
member that sent two valid dealings also stalled it, and each honest member then named other honest ones.

So founding must need only n−t members, with the same commands, and the absent must be able to join later from an
empty disk.

## Options

| Option | Why not, or why |
| --- | --- |
| An asynchronous key generation | It needs agreement before there is a coin, so a second consensus to maintain. Not built. |
| Publicly verifiable dealings, put under the roster's fingerprint | No agreement is needed at all. But it adds an exchange of files and a key to each card, and a toss was measured at 24 ms against 2.8. Not built. |
| Let a member with a wrong share go without one | The coin needs t+1 shares in one round's blocks. Cheats that wrong different members leave too few. Rejected on paper. |
| **A throwaway log with hashed leaders orders the dealings** | Agreement never rested on the coin, so it is safe under any schedule, and it ends once the network is timely. It reuses the log. |

## Choices within it

- **Only the first 2t+1 dealings count.** They include t+1 honest ones, and each costs every member t+1 subgroup checks.
- **Signatures are votes.** That costs a third trip through the log, and saves a message type with its resending.
- **The charter names its dealings by digest.** At n = 256 they are 2.1 MB (calculated), more than a message. A
  latecomer fetches them from one peer at a time. A sum alone would be 25 KB, but mending a share needs the single
  dealings, and they would be lost as members were wiped in turn.
- **A share is checked by Horner's rule**, since a party's point has at most nine bits. The multi-exponentiation with
  full powers that it replaces would now run for 2t+1 dealings, not once. I did not time the two against each other.
- **The throwaway log ends with the charter.** Kept running, it would give liars a second log to fill for ever. Its
  disk is kept until then even if the plan is dropped, or a second attempt could make a second key.
- **Dealings come from fresh entropy.** They used to follow from the long-term keys, so retired keys gave the coin away,
  and a second founding made the old log's blocks valid again.

The ephemeral key carries a proof of knowledge. Without it a cheat could copy the key of an honest dealing, of the coin
or of a book, and have a complaint open that.
