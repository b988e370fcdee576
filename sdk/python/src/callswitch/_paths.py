from collections.abc import Mapping
from datetime import datetime
from typing import Literal, cast
from urllib.parse import quote, urlencode

from callswitch._json import format_json
from callswitch.types import Filter


def format_path(collection: Literal["calls", "legs", "subscriptions"], resource_id: str) -> str:
    # A proxy resolves dot segments, which would address another resource.
    if resource_id in ("", ".", ".."):
        raise ValueError(f"{resource_id!r} is not a valid id in /v1/{collection}")
    return f"/v1/{collection}/{quote(resource_id, safe='')}"


def append_query(path: str, parameters: Mapping[str, object]) -> str:
    """Appends the `parameters` that are not None to `path`, which may have a query already."""
    texts = {name: _format_value(value) for name, value in parameters.items() if value is not None}
    return f"{path}{'&' if '?' in path else '?'}{urlencode(texts, quote_via=quote)}" if texts else path


def append_filter(path: str, event_filter: Filter) -> str:
    """Refuses a filter that a gateway would read as another one."""
    values_by_field = cast(Mapping[str, list[str]], event_filter)
    for field, values in values_by_field.items():
        if field not in Filter.__annotations__:
            raise ValueError(f"filter has the unknown field {field!r}. Use {', '.join(Filter.__annotations__)}")
        if isinstance(values, str):
            raise TypeError(f"filter[{field!r}] must be a list, not the string {values!r}")
    # A gateway splits a field's own parameter at commas.
    if any("," in value for values in values_by_field.values() for value in values):
        return append_query(path, {"filter": format_json(values_by_field)})
    return append_query(path, {field: ",".join(values) for field, values in values_by_field.items() if values})


def _format_value(value: object) -> str:
    if isinstance(value, datetime):
        return value.astimezone().isoformat()
    return str(value).lower() if isinstance(value, bool) else str(value)
