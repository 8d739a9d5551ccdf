#!/usr/bin/env python3
"""A reindex with a switch falls ever further behind a hundred clients that each send one bulk after another.

Promised: a mapping can be changed while sellers edit (docs/following-changes.md). The task fails once its changes have expired twice.
Cause: it can delay each batch by a second at most, and these clients keep more in flight than it follows in that time (crates/jobs/src/live/brake.rs).
Control: switch_never_ends_under_heavy_edits.py, which has 24 clients.
"""
import os

os.environ.setdefault("WRITERS", "100")
import switch_never_ends_under_heavy_edits
