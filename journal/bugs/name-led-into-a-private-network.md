# A member could point its host name into another bank's network

**Found by** a model that read the manual and the journal of 0.6.0.

**How it showed.** It was described as a limit. A node, its gateway or a filer sent handshakes to any address that a member's name led to.

**Cause.** Nothing looked at what a name resolved to.

**Fix.** `dialable` leaves out loopback, link-local and private addresses, unless the caller's own address is in such a network. A node trusts its own settings and the IP addresses on approved cards. One that only dials out has no address to go by. At first it was refused every private name, which shut it out of a consortium on a private network. It now goes by the addresses of more than t members. An outsider trusts what its user gave. A proxy looks names up itself, so only its rules can guard those.

**Tests.** `a_members_name_is_followed_to_loopback_only_if_the_settings_or_the_own_address_allow_it` and `an_inner_address_is_dialled_only_from_such_a_network`.

**Cost.** A bank with a public address, whose peers have names in a private network, must list them under `[addresses]`.

**A fault of the fix.** A tester found that nobody linked if the roster's only address was such a name. It is now enough that all the roster's addresses lead to one kind of network.
