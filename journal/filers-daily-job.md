# How a filer's job finds its night and its listeners

> **Since then.** The job [knows its night](jobs-across-midnight.md), and shares its folder's code with the bank's.

## The problem

A filer had to build each night's name, know the holidays and give t+1 addresses: 34 among 100 members. A trial as a new user counted that as the main friction for 2,000 firms. An earlier release had guessed the night from one listener's offer, and that was removed, since a liar could put today's book into tomorrow's night.

## Options for the name

| Option | Why it lost |
| --- | --- |
| Take the open night that a listener offers | Two nights can be open at once, and a liar chooses which to show. A retry after the cut-off would move on to tomorrow's |
| Use the date of the filer's own host | A container in UTC that files at 20:00 in New York gets tomorrow's date. A `--zone` option would only make that default unsafe |
| Ask t+1 listeners, as a bank asks its node | It was my first plan. It takes 34 connections, and it cannot work in a consortium in which only three members have listeners and one is down |
| Put the timetable and the listeners in the ledger | It changes the rules for something that no rule reads |
| **Signed bulletins, passed on by any listener** | Chosen |

Every member signs its listener's URL and the nights of yesterday, today and tomorrow in each standing order, with each day's first second. It sends that to its peers when it changes, when a link comes up, and every three minutes. So one honest listener gives a filer the word of all members, also of those without a listener, in one request. The filer needs no database of zones.

- The filer takes the name that more than t fresh bulletins give. If two camps have that many, it waits.
- A bulletin counts for ten minutes by the filer's clock. So a liar cannot replay an earlier timetable, and a member whose clock was far ahead cannot pin an old address.
- Nodes save no bulletin, so no restore or migration has to know of them.
- A series appears under a hash of its prefix, since a bulletin goes to every outsider.

## A liar with two addresses

Exit 4 may rest on the refusals of t+1 listeners. With discovery, a liar could be there twice: at an address that the user gave, and at another that it announces. I first merged the two lists, which would have let t liars refuse 2t times. Now a given address that no member announces is a *spare*. It is asked like any other, but its refusal counts only if all refuse.

A liar can announce any host. So an announced URL must be a bare `https://host:port`, and nothing but a TLS greeting reaches a host that has no trusted certificate. Plain HTTP is taken only for loopback, and only if the user gave such an address.

## Waiting for the result

`filer report --wait` asks every listener every four seconds. With 100 listeners, 2,000 filers and twelve hours that would be 1,000 requests a second at each listener (calculated). The job asks one listener at a time, after a tenth of its wait so far and at most 30 s. That listener's word only makes the job repeat its filing, whose verdict is signed.

## What the first test found

- A job that was waiting when its host's clock was set exited 2, since a process doubts a jump for 30 s and listeners refuse its requests meanwhile. Once it has a receipt, the job now waits that out.
- Listeners were remembered only if the command succeeded, so a first run that was told to give `--session` forgot them. They are now remembered once one has answered.

## The proxy

`ureq` makes the tunnel. Its own reading of the environment was not used: it prefers `ALL_PROXY`, ignores a malformed URL, and takes neither subdomains nor ranges in `NO_PROXY`, unlike curl. A proxy's 407 or 403 is not counted as a listener's refusal, because beside one liar that would make "all refuse", and a false exit 4. If every listener is barred so, the command ends at once, since retries can lock an account.
