import asyncio

from callswitch._endpoints import Endpoints
from callswitch._requests import Requests

_CHECK_INTERVAL_SECONDS = 1
# A site whose links flap must not get its streams back in each interval in which it is connected.
_CHECKS_PER_RETURN = 4
# An operator can move a node to another site.
_CHECKS_PER_REFRESH = 30


async def watch_location(requests: Requests, endpoints: Endpoints, url: str, site: str) -> None:
    """Tells `endpoints` whether `url` is in `site` and serving, until it is canceled."""
    node_site = None
    success_count = _CHECKS_PER_RETURN
    check_count = 0
    while True:
        if node_site is None or check_count % _CHECKS_PER_REFRESH == 0:
            health = await requests.probe_node(url, "/healthz")
            node_site = node_site if health is None else health.get("site", "")
        if check_count > 0 and success_count >= _CHECKS_PER_RETURN and url not in endpoints.serving_urls:
            success_count = 0
        is_serving = node_site == site and await requests.probe_node(url, "/servingz") is not None
        success_count = success_count + 1 if is_serving else 0
        endpoints.report_location(url, node_site == site, success_count >= _CHECKS_PER_RETURN)
        check_count += 1
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
