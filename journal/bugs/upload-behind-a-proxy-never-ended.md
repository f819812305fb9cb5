# Behind a proxy, a filer on a thin line starved its own upload

**Found by** two testers of 0.6.0, which were models, on real processes.

**How it showed.** A packet of 5.5 MB at 1 Mbit/s had no receipt after 200 s through a proxy nearby, and took 71 s without one.

**Cause.** An upload's progress was what the kernel had taken. Towards a proxy that is megabytes at once, and then nothing for many seconds. So the filer began rival uploads and left the first. All that it had left still drained over the line.

**Fix.** The outsider's socket takes only 64 kB beyond what has left, and a request that is broken off is reset. That alone gave a receipt after 122 s, with eight rivals, since the proxy's own buffers take up to 1.8 MB of each. So the leader now first moves eight times what a rival has left in buffers, or runs for a minute, and its pace is then read over 15 s.

To ask the listener what it has received would be exact. But listeners of 0.6.0 share the roster and cannot say, so the client needs this rule anyway.

**Tests.** `behind_a_proxy_rivals_add_less_than_half_to_a_thin_links_time`.

**Cost.** A dishonest listener that takes a burst and then dawdles can put the next rival off by up to a minute.
