# A filer repeated a refused proxy password

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** With one listener in `NO_PROXY`, a filer sent a wrong password 34 times in a minute, and printed only the other listener's error.

**Cause.** It stopped only if every listener's last word was the proxy's refusal.

**Fix.** All of a command's connections share one memory of refusals. Each listener that the user gave gets one try. Announced ones get three together until the password has passed, since liars could announce addresses that the proxy refuses alike.

**Tests.** `a_wrong_password_is_sent_a_few_times_and_forbidden_addresses_bar_no_other`.
