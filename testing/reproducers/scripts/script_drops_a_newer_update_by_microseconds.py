#!/usr/bin/env python3
"""A script that applies only newer events drops one that is newer by under a millisecond, and stores shortened times.

Promised: the listed parts of Painless work, among them `ZonedDateTime.parse` and `isAfter` (promise 235,
docs/scripts.md), and nothing that could change an answer is silently ignored (promise 43).

What happens: Python and PostgreSQL write times with microseconds. A script's dates have only milliseconds, so the usual
guard against events that come out of order answers `noop` for the newer event, and the old state stays. A time that is
parsed and printed again loses its digits, and gains ".000" if it had none.

Cause: `parse` and `printed` in crates/script/src/dates.rs, and `Value::Date`, which holds milliseconds.

A refusal is accepted. The control's event is newer by a whole millisecond.
"""
from writes_and_tasks import *


def event(old, at):
    guard = ("if (ZonedDateTime.parse(params.at).isAfter(ZonedDateTime.parse(ctx._source.at))) { ctx._source.putAll(params) }"
             " else { ctx.op = 'none' }")
    return {"state": "ordered", "at": old}, {"source": guard, "params": {"state": "paid", "at": at}}, {"state": "paid", "at": at}


def due(at, expected):
    return {"at": at}, "ctx._source.at = Instant.parse(ctx._source.at).plusSeconds(60).toString()", {"at": expected}


CONTROLS = [event("2030-01-01T10:00:00.001Z", "2030-01-01T10:00:00.002Z"),
            due("2030-01-01T10:00:00.123Z", "2030-01-01T10:01:00.123Z")]
CASES = [event("2030-01-01T10:00:00.000100Z", "2030-01-01T10:00:00.000900Z"),
         due("2030-01-01T10:00:00.123456Z", "2030-01-01T10:01:00.123456Z"),
         due("2030-01-01T10:00:00Z", "2030-01-01T10:01:00Z")]

Cluster(12100, "--memory", "1G").attack(lambda cluster: compare(cluster, CONTROLS, CASES))
