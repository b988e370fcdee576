"""JSON in which a number that a float would round is a Decimal."""

import json
import re
import secrets
from decimal import Decimal

_DECIMAL_PREFIX = secrets.token_hex()
_QUOTED_DECIMAL = re.compile(f'"{_DECIMAL_PREFIX}([^"]+)"')


def _parse_number(text: str) -> float | Decimal:
    number = float(text)
    return number if Decimal(repr(number)) == Decimal(text) else Decimal(text)


def _quote_decimal(value: object) -> str:
    if isinstance(value, Decimal) and value.is_finite():
        return f"{_DECIMAL_PREFIX}{value}"
    raise TypeError(f"{value!r} is not a JSON value")


parse_json = json.JSONDecoder(parse_float=_parse_number).decode


def format_json(value: object) -> str:
    text = json.dumps(value, default=_quote_decimal, allow_nan=False, ensure_ascii=False, separators=(",", ":"))
    return _QUOTED_DECIMAL.sub(r"\1", text)
