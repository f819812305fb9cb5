"""Times the status page in headless Chromium, from each action until its rows show."""

import json
import os
import re
import socket
import subprocess
import time
import urllib.request
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any

from consortium import Node, soon
from watch import StepError, Watch

IS_DRAWN = "return $('findings').ariaBusy === 'false' && $('findings').innerText !== ''"


class Browser:
    def __init__(self, profile: Path, stack: ExitStack) -> None:
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        driver = subprocess.Popen(["chromedriver", f"--port={port}"], stdout=subprocess.DEVNULL)
        stack.callback(driver.terminate)
        self.url = f"http://127.0.0.1:{port}"
        soon(self.has_started, 30)
        flags = ["--headless", "--disable-gpu", f"--user-data-dir={profile}"]
        flags += ["--disable-background-networking", "--disable-component-update"]
        flags += ["--no-sandbox"] * (os.getuid() == 0)
        chrome = {"args": flags, "prefs": {"download.default_directory": str(profile)}}
        options = {"capabilities": {"alwaysMatch": {"goog:chromeOptions": chrome}}}
        self.url += f"/session/{self.ask('/session', options)['sessionId']}"
        stack.callback(self.ask, "", method="DELETE")

    def has_started(self) -> bool:
        with suppress(OSError):
            return bool(self.ask("/status"))
        return False

    def ask(self, path: str, body: object = None, method: str | None = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, method=method)
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
            return json.load(answer)["value"]

    def script(self, text: str) -> Any:
        text = "const $ = (id) => document.getElementById(id); " + text
        return self.ask("/execute/sync", {"script": text, "args": []})

    def until_drawn(self) -> None:
        if not soon(lambda: self.script(IS_DRAWN), 120, 0.02):
            raise StepError(self.script("return $('summary').innerText"))

    def choose(self, control: str, value: object) -> None:
        event = "input" if control == "search" else "change"
        self.script(
            f"$('findings').ariaBusy = 'true'; $('{control}').value = {json.dumps(value)}; "
            f"$('{control}').dispatchEvent(new Event('{event}'))"
        )
        self.until_drawn()

    def type(self, text: str) -> None:
        """Searches with five keys a second, until the rows of the whole text show."""
        self.script(
            "const ask = fetch; fetch = (url, how) => "
            "{ window.last = url.includes('report') ? url : window.last; return ask(url, how); }"
        )
        for end in range(1, len(text) + 1):
            self.script(
                f"$('search').value = {json.dumps(text[:end])}; "
                "$('search').dispatchEvent(new Event('input'))"
            )
            time.sleep(0.2)
        soon(lambda: f"search={text}&" in self.script("return decodeURIComponent(last)"), 120, 0.02)
        self.until_drawn()


def time_page(watch: Watch, node: Node, profile: Path, group: str) -> None:
    with ExitStack() as stack:
        command = subprocess.Popen(node.command("page"), stdout=subprocess.PIPE, text=True)
        stack.callback(command.terminate)
        addresses = (re.search(r"http://\S+/", line) for line in command.stdout or ())
        url = next(found[0] for found in addresses if found)
        browser = Browser(profile, stack)

        def download() -> None:
            browser.script("$('workbook').click()")
            refusal = lambda: browser.script("return $('download').innerText")  # noqa: E731
            if not soon(lambda: any(profile.glob("*.xlsx")) or refusal(), 600) or refusal():
                raise StepError(refusal())

        watch.time("page: open", lambda: (browser.ask("/url", {"url": url}), browser.until_drawn()))
        watch.time("page: every group", lambda: browser.choose("show", "groups"))
        watch.time("page: the next", lambda: browser.choose("page", 2))
        watch.time("page: by name", lambda: browser.choose("sort", "name"))
        watch.time("page: by use", lambda: browser.choose("sort", "use"))
        watch.time("page: the last", lambda: browser.choose("page", 10**9))
        watch.time("page: search for a letter", lambda: browser.choose("search", group[0]))
        watch.time("page: search for a group", lambda: browser.choose("search", group))
        watch.time("page: type a group's name", partial(browser.type, group))
        watch.time("page: the workbook", download)
