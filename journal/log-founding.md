# Founding the coin key

## The problem

The coin needs a threshold key with no dealer. Founding must take seconds for 100 nodes on one machine, survive
restarts at any step, and give a party its share back after it loses its whole disk.

## Options

- **An asynchronous key generation** that tolerates absentees needs agreement before there is a coin. I did not build
  it. A consortium is founded once, by members that have just exchanged keys, so all can be asked to attend. That also
  removes complaints: a bad dealing stalls the founding with its dealer named.
- **Checking each Feldman dealing** means 3,400 subgroup checks and 100 multi-exponentiations in G2 at every node.
  Instead a party adds all dealings and checks the sum once. It checks them singly only to name a culprit.
- **Keeping all n dealings** for recovery is about 1 MB at n = 100. Shares are encrypted by *adding* a pad, so the
  ciphertexts add up too. The charter keeps one sum per party and each dealer's Diffie-Hellman key: about 20 KB with
  the signatures.

Founding took 45 to 103 ms of CPU per node at n = 100, depending on other load, and 6 to 12 ms at n = 16.

## Why the sum is enough

A last dealer might pick commitments that cancel the honest ones. It must then also cancel the honest shares at every
honest party, and those lie under pads that it does not know. The pads hash the dealer's name, so copying an honest
Diffie-Hellman key does not help. The last dealer can bias the public key, but does not learn the secret key.

A dealing follows from the party's secrets, so a wiped party deals the same again and needs no saved state. Only the
sum that it signed is saved, so that a dealer with two dealings cannot get two charters signed.
