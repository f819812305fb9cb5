# On a thin link, or with a rotten packet, `filer submit` failed however often it was run

**Found by** a model acting as a tester, with terms of 2.3 MB at 16 kB/s, and with one flipped bit in a saved packet.

**Cause.** The terms had two minutes in all. And the newest packet was sent again unchecked.

**Fix.** A carrier whose two minutes ran out is asked again after the others, with four times as long, up to `--timeout`. So a slow liar still costs only two minutes if another carrier is
faster. A saved packet is checked against its docket before it is sent, and dealt anew if it fails. If the damaged one must go with a correction, the error names its folder.

**Tests.** `terms_that_take_long_on_every_link_still_arrive` and `a_packet_that_has_rotted_is_dealt_anew`.

**Cost.** A download that ran out of time begins again. A repeat hashes its packet once.
