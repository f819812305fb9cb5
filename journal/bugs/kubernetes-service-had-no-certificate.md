# No client could use the Kubernetes Service for the API

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** All eight names of the Service failed against `api.crt`.

**Cause.** The certificate has the host's name, which in a pod is the short one.

**Fix.** The manifest gives the pod its full name as its host name.

**Tests.** `test_the_pods_certificate_is_for_the_name_that_its_service_gives_it`, which fails on 0.6.0. Kubernetes was not run.
