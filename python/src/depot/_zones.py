"""The day that a timestamp has in a time zone, as for `--time-zone`."""

import datetime
import re
import zoneinfo

_TIME = re.compile(r"[T ](\d\d)(?::?(\d\d))?(?::?\d\d)?(?:[.,]\d+)? *(?:([AaPp])[Mm]\b *)?(.*)")
_OFFSET = re.compile(r"([+-])(\d\d)(?::?(\d\d))?")


def named(name: str) -> datetime.tzinfo:
    if name in ("Z", "UTC", "GMT"):
        return datetime.timezone.utc
    if offset := _OFFSET.fullmatch(name):
        size = datetime.timedelta(hours=int(offset[2]), minutes=int(offset[3] or 0))
        return datetime.timezone(-size if offset[1] == "-" else size)
    # An abbreviation such as IST has several meanings.
    if "/" in name:
        try:
            return zoneinfo.ZoneInfo(name)
        except zoneinfo.ZoneInfoNotFoundError:
            pass
    raise ValueError(f"a time zone is a name such as America/Chicago or UTC, or an offset such as -05:00; not {name!r}")


def date_in(zone: datetime.tzinfo, date: str, time: str) -> str:
    """A time with no zone of its own is local, and keeps its date."""
    parts = _TIME.fullmatch(time)
    if not parts or not parts[4]:
        return date
    hour = int(parts[1]) % 12 + 12 * (parts[3] in "Pp") if parts[3] else int(parts[1])
    clock = datetime.time(hour, int(parts[2] or 0), tzinfo=named(parts[4]))
    return datetime.datetime.combine(datetime.date.fromisoformat(date), clock).astimezone(zone).date().isoformat()
