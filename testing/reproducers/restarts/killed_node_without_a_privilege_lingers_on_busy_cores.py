#!/usr/bin/env python3
"""A node that may not raise a thread's priority, and is killed during a merge on busy cores, takes many seconds to end. Its successor waits.

Trigger: other programs of its scheduling group want its cores, and it has neither `CAP_SYS_NICE` nor `RLIMIT_NICE`.
Cause: the merge's thread has the policy `SCHED_IDLE`. It ends last, and so has to free all of the memory, at that priority.
Control (CONTROL=1): no merge is under way.
"""
import ctypes
import resource

from review_common import *

PR_CAPBSET_DROP, CAP_SYS_NICE = 24, 23
LIMIT = 5


def body():
    ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_SYS_NICE, 0, 0, 0)
    resource.setrlimit(resource.RLIMIT_NICE, (0, 0))
    with server() as c, signalled_on_busy_cores(c, signal.SIGKILL, "CONTROL" not in os.environ):
        return not until(lambda: c.process.poll() is not None, LIMIT, 0.02) and f"the node had not ended {LIMIT} s after a SIGKILL"


judge(body)
