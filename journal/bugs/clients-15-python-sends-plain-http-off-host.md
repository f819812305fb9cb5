# The Python client sent the token and the book in clear to another host

- **Found by** a model acting as a tester, with a mock server in a network namespace of its own.
- **How it showed.** `Client("http://HOST", token).submit(...)` sent both, where the command refuses the address.
- **Cause.** The client checked only that the address had a scheme and a host.
- **Fix.** `http` is refused unless the host is `localhost` or a loopback address. An address with a user's name is refused too, since the check and the connection would read its host differently. The refusal no longer quotes the address, which may hold a password.
- **Tests.** `test_plain_http_is_refused_beyond_loopback` and `test_plain_http_is_for_loopback_however_it_is_spelt`. They only make clients, and send nothing.
- **Cost.** A script that used plain HTTP across a network must move to `https`.
