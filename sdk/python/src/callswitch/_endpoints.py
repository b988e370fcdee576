import random
import re
from collections.abc import Sequence

_URL = re.compile(r"https?://[^\s/?#@,]+(/[^\s?#,]*)?")


class Endpoints:
    """Interchangeable nodes. Uses one, chosen at random, until it fails or one of the client's site is serving."""

    def __init__(self, urls: Sequence[str]) -> None:
        if isinstance(urls, str) or not urls or not all(_URL.fullmatch(url.strip()) for url in urls):
            raise ValueError(f"Expected a list of at least one URL, each http:// or https://, but got {urls!r}")
        self.urls = [url.strip().rstrip("/") for url in urls]
        self.current_url = random.choice(self.urls)
        self.local_urls: set[str] = set()
        """The URLs in the client's site."""
        self.serving_urls: set[str] = set()
        """The local URLs that were serving at their last check, and have not failed since."""

    def should_leave(self, url: str) -> bool:
        """Returns whether `url` is in another site, while a node of the client's site is serving."""
        return bool(self.serving_urls) and url not in self.local_urls

    def select_replacement(self, previous_url: str, suggested_url: str) -> str:
        """Returns `suggested_url` only if it is configured, because the token must go nowhere else."""
        other_urls = [url for url in self.serving_urls or self.urls if url != previous_url]
        return suggested_url if suggested_url in other_urls else random.choice(other_urls or [previous_url])

    def report_location(self, url: str, is_local: bool, is_serving: bool) -> None:
        (self.local_urls.add if is_local else self.local_urls.discard)(url)
        (self.serving_urls.add if is_serving else self.serving_urls.discard)(url)
        if self.should_leave(self.current_url):
            self.current_url = random.choice(list(self.serving_urls))

    def report_failure(self, url: str) -> None:
        """Concurrent failures of one node advance the selection only once."""
        self.serving_urls.discard(url)
        if url == self.current_url:
            next_url = self.urls[(self.urls.index(url) + 1) % len(self.urls)]
            self.current_url = random.choice(list(self.serving_urls) or [next_url])
